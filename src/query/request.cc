#include <absl/strings/ascii.h>
#include <simdjson.h>

#include "query/round.h"

namespace th::query {
namespace {

using simdjson::ondemand::json_type;
using Json = simdjson::ondemand::value;

// A number keeps the digits that were written.
std::optional<Literal> literal_of(Json& value, json_type type) {
  std::string_view text;
  if (type == json_type::string && value.get(text) == simdjson::SUCCESS) return Literal{true, std::string(text)};
  if (type != json_type::number) return std::nullopt;
  text = value.raw_json_token();
  return Literal{false, std::string(absl::StripAsciiWhitespace({text.data(), text.size()}))};
}

// Calls `take(value, type)` for each item, until that gives false.
template <class Take>
bool read_array(Json& value, Take take) {
  simdjson::ondemand::array items;
  if (value.get(items) != simdjson::SUCCESS) return false;
  for (auto each : items) {
    Json item;
    json_type type{};
    if (each.get(item) != simdjson::SUCCESS || item.type().get(type) != simdjson::SUCCESS || !take(item, type))
      return false;
  }
  return true;
}

std::optional<Parameter> parameter_of(Json& value, json_type type) {
  if (bool truth = false; type == json_type::boolean && value.get(truth) == simdjson::SUCCESS) return truth;
  if (bool is_null = false; value.is_null().get(is_null) == simdjson::SUCCESS && is_null) return Parameter();
  if (type != json_type::array) return literal_of(value, type);
  std::vector<Literal> list;
  const auto take = [&](Json& item, json_type own) {
    std::optional<Literal> literal = literal_of(item, own);
    if (!literal) return false;
    list.push_back(*std::move(literal));
    return true;
  };
  return read_array(value, take) ? std::optional<Parameter>(std::move(list)) : std::nullopt;
}

bool read_body(const std::string& text, Question& question) {
  const simdjson::padded_string padded(text);
  simdjson::ondemand::parser parser;
  simdjson::ondemand::document document;
  simdjson::ondemand::object body;
  if (parser.iterate(padded).get(document) != simdjson::SUCCESS || document.get(body) != simdjson::SUCCESS)
    return false;
  const auto take = [&](Json& item, json_type type) {
    std::optional<Parameter> parameter = parameter_of(item, type);
    if (!parameter) return false;
    question.parameters.push_back(*std::move(parameter));
    return true;
  };
  std::set<std::string, std::less<>> seen;
  for (auto field : body) {
    std::string_view name;
    std::string_view sql;
    Json value;
    if (field.unescaped_key().get(name) != simdjson::SUCCESS || field.value().get(value) != simdjson::SUCCESS ||
        !seen.emplace(name).second)
      return false;
    if (name == "params" ? !read_array(value, take) : name != "sql" || value.get(sql) != simdjson::SUCCESS)
      return false;
    if (name == "sql") question.sql = sql;
  }
  return seen.contains("sql") && document.current_location().error() == simdjson::OUT_OF_BOUNDS;
}

}  // namespace

Result<Question> question_of(const abi::Request& request) {
  Question question{.readable = request.caller, .now_us = request.accepted_us};
  if (read_body(request.body, question)) return question;
  return fail(Code::bad_request, "bad_body",
              R"(the body must be {{"sql": "SELECT ..."}}, and may have "params": [...] of numbers, strings, )"
              "booleans, nulls, and lists of numbers or strings");
}

}  // namespace th::query
