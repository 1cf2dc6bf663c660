#include "ingest/formats/json_fields.h"

#include <simdjson.h>

#include <algorithm>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/csv_records.h"

namespace th {
namespace {

namespace json = simdjson::ondemand;

bool is_digit(char c) { return c >= '0' && c <= '9'; }

bool looks_like_number(std::string_view token) {
  return !token.empty() && is_digit(token.back()) && (token[0] == '-' || is_digit(token[0])) &&
         std::ranges::all_of(token, [](char c) { return is_digit(c) || std::string_view("-+.eE").contains(c); });
}

// False if the value is no JSON.
bool read_value(json::value value, JsonField& field) {
  using enum JsonField::Kind;
  std::string_view& text = field.text = value.raw_json_token();
  while (!text.empty() && static_cast<unsigned char>(text.back()) <= ' ') text.remove_suffix(1);
  if (text.starts_with('"')) {
    field.kind = string;
    text = value.get_string();
  } else if (looks_like_number(text)) {
    field.kind = number;
  } else if (text == "true" || text == "false") {
    field.kind = boolean;
  } else if (text == "{" || text == "[") {
    field.kind = nested;
  }
  return field.kind != null || text == "null";
}

}  // namespace

struct JsonFields::Parser : json::parser {};

JsonFields::JsonFields() : parser_(std::make_unique<Parser>()) {}
JsonFields::~JsonFields() = default;

Result<std::span<const JsonField>> JsonFields::parse(std::string_view object, std::uint64_t line) {
  fields_.clear();
  padded_.assign(object).append(simdjson::SIMDJSON_PADDING, ' ');
  const auto here = [&](std::unexpected<Error> error) {
    if (fields_.empty()) return at_place(line, "", std::move(error));
    return at_place(line + count_line_ends(object.substr(0, fields_.back().offset)), quoted_text(fields_.back().name),
                    std::move(error));
  };
  try {
    json::document document = parser_->iterate(padded_.data(), object.size(), padded_.size());
    for (json::field member : document.get_object()) {
      JsonField& field = fields_.emplace_back(JsonField{.name = member.unescaped_key()});
      field.offset = static_cast<std::size_t>(member.value().raw_json_token().data() - padded_.data());
      if (!read_value(member.value(), field)) return here(bad_value("{} is not a JSON value", quoted_text(field.text)));
    }
  } catch (const simdjson::simdjson_error& error) {
    return here(bad_value("the JSON is malformed here or just after: {}", error.what()));
  }
  return fields_;
}

}  // namespace th
