#include "api/json.h"

#include "base/contains.h"
#include "ingest/formats/strict_json.h"

namespace th {

HttpResponse json_text_response(std::string text, unsigned status) {
  // A change is answered with {}, so only the second header tells that from a gateway's own answer.
  return {status, {{"Content-Type", "application/json"}, {"Tallyhost-Api", "1"}}, std::move(text) + '\n'};
}

HttpResponse json_response(const Json& body, unsigned status) {
  return json_text_response(body.dump(-1, ' ', false, Json::error_handler_t::replace), status);
}

Result<Json> parse_object(std::string_view body, std::initializer_list<std::string_view> fields) {
  constexpr int kDeepest = 16;
  Result<Json> parsed = parse_strict_json(body.empty() ? "{}" : body, kDeepest);
  if (!parsed) return fail(Code::bad_request, "bad_json", "the body {}", parsed.error().detail);
  Json object = *std::move(parsed);
  if (!object.is_object()) return fail(Code::bad_request, "bad_json", "the body must be a JSON object");
  for (const auto& field : object.items()) {
    if (!contains(fields, field.key()))
      return fail(Code::bad_request, "unknown_field", "unknown field {}", field.key());
  }
  return object;
}

Result<std::uint32_t> count_field(const Json& object, const char* name, std::optional<std::uint32_t> fallback) {
  const auto field = object.find(name);
  if (field == object.end() && fallback) return *fallback;
  if (field == object.end() || !field->is_number_unsigned() || field->get<std::uint64_t>() > UINT32_MAX) {
    return fail(Code::bad_request, "bad_field", "{} must be a whole number", name);
  }
  return field->get<std::uint32_t>();
}

Result<std::string> text_field(const Json& object, const char* name) {
  const auto field = object.find(name);
  if (field == object.end() || !field->is_string())
    return fail(Code::bad_request, "bad_field", "{} must be a string", name);
  return field->get<std::string>();
}

}  // namespace th
