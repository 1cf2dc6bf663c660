#include "rows/column/shared_dictionary.h"

#include <algorithm>

#include "base/hash.h"

namespace th::rows {

std::optional<std::uint8_t> SharedDictionary::code_of(std::string_view text) {
  if (text.empty()) return 0;
  std::size_t slot = checksum(text) % slots_.size();
  const auto probe = [&] {
    for (;; slot = (slot + 1) % slots_.size()) {
      const std::uint8_t code = slots_[slot].load(std::memory_order_acquire);
      if (code == 0 || this->text(code) == text) return code;
    }
  };
  if (const std::uint8_t code = probe()) return code;

  const std::lock_guard lock(adding_);
  if (const std::uint8_t code = probe()) return code;
  const std::uint32_t code = codes();
  if (code == kMaxCodes || text.size() > kMaxBytes - bounds_[code]) return std::nullopt;
  std::ranges::copy(text, bytes_.begin() + bounds_[code]);
  bounds_[code + 1] = bounds_[code] + static_cast<std::uint32_t>(text.size());
  codes_.store(code + 1, std::memory_order_release);
  slots_[slot].store(static_cast<std::uint8_t>(code), std::memory_order_release);
  return static_cast<std::uint8_t>(code);
}

}  // namespace th::rows
