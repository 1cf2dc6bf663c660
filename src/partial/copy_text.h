#pragma once

#include <cstring>
#include <string_view>

namespace th {

// Returns the end of the copy. Most ids have 8 to 32 bytes, and a call would take longer than copying those.
inline char* copy_text(std::string_view text, char* to) {
  const auto copy_ends = [=](std::size_t bytes) {
    std::memcpy(to, text.data(), bytes);
    std::memcpy(to + text.size() - bytes, text.data() + text.size() - bytes, bytes);
  };
  if (text.size() < 8 || text.size() > 32) return to + text.copy(to, text.size());
  text.size() < 16 ? copy_ends(8) : copy_ends(16);
  return to + text.size();
}

}  // namespace th
