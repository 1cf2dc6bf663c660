#pragma once

#include <string>
#include <string_view>

namespace th {

// A field of a file names a column if the two are the same in this form: in lower case, and without spaces, - and _.
// Partitions judge the entries of their logs by it, so it is fixed for ever.
inline std::string loose_name(std::string_view name) {
  constexpr std::size_t kMostBytes = 1024;
  std::string loose;
  for (const char c : name.substr(0, kMostBytes)) {
    if (!std::string_view(" \t-_").contains(c)) loose += c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  }
  return loose;
}

}  // namespace th
