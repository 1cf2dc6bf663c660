#pragma once

#include <string>
#include <string_view>

namespace th {

// A JSON string, with its quotes. Bytes that are not UTF-8 become U+FFFD.
std::string json_quoted(std::string_view text);

}  // namespace th
