#pragma once

#include <optional>
#include <string>
#include <string_view>

// Numbers as to_char prints them, by patterns such as FM$999,990.00.
namespace th::query {

// Nothing unless the pattern is known.
std::optional<int> digits_after_the_point(std::string_view pattern);
// The number is a decimal with just so many. False if either is malformed.
bool append_by_pattern(std::string& out, std::string_view number, std::string_view pattern);

}  // namespace th::query
