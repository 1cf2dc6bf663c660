#include "api/json.h"

#include "base/contains.h"

namespace th {

HttpResponse json_response(const Json& body, unsigned status) {
  return {
      status, {{"Content-Type", "application/json"}}, body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

Result<Json> parse_object(std::string_view body, std::initializer_list<std::string_view> fields) {
  constexpr int kDeepest = 16;
  bool too_deep = false;
  Json object = Json::parse(
      body.empty() ? "{}" : body,
      [&](int depth, Json::parse_event_t, Json&) {
        too_deep = too_deep || depth > kDeepest;
        return !too_deep;
      },
      false);
  if (too_deep || !object.is_object()) return fail(Code::bad_request, "bad_json", "the body must be a JSON object");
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
