#include "sandbox/literals.h"

#include <algorithm>

#include "sandbox/guest_log.h"

namespace th {

std::vector<std::string> find_literals(std::string_view memory) {
  constexpr std::size_t kMostLiterals = 256;  // The SDK has about 60 of its own.
  std::vector<std::string> literals;
  while (literals.size() < kMostLiterals) {
    memory.remove_prefix(std::min(memory.find_first_not_of('\0'), memory.size()));
    const std::string_view text = memory.substr(0, memory.find('\0'));
    if (text.empty()) break;
    memory.remove_prefix(text.size());
    if (text.size() <= kMaxLiteralBytes && printable_guest_text(text) == text &&
        std::ranges::count(literals, text) == 0) {
      literals.emplace_back(text);
    }
  }
  return literals;
}

}  // namespace th
