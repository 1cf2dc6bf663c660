#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace th {

inline constexpr std::size_t kMaxLiteralBytes = 32;

// The first few hundred distinct strings in a guest's memory that look like a C string, and are short. All are UTF-8.
std::vector<std::string> find_literals(std::string_view memory);

}  // namespace th
