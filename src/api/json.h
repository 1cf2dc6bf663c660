#pragma once

#include <nlohmann/json.hpp>

#include "api/exchange.h"

namespace th {

using Json = nlohmann::ordered_json;

// Bytes that are not UTF-8 become U+FFFD.
HttpResponse json_text_response(std::string text, unsigned status = 200);
HttpResponse json_response(const Json& body, unsigned status = 200);

// A request's body as an object that has no field but these.
Result<Json> parse_object(std::string_view body, std::initializer_list<std::string_view> fields);
Result<std::uint32_t> count_field(const Json& object, const char* name, std::optional<std::uint32_t> fallback = {});
Result<std::string> text_field(const Json& object, const char* name);

}  // namespace th
