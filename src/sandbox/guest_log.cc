#include "sandbox/guest_log.h"

#include <atomic>
#include <cstdint>

#include "base/log.h"
#include "base/types.h"

namespace th {
namespace {

constexpr std::size_t kTextBytes = 1_KiB;
constexpr std::uint64_t kLinesPerSecond = 20;

// The length of the printable character that starts the text, or zero.
std::size_t character_bytes(std::string_view text) {
  const auto byte = [&](std::size_t at) { return at < text.size() ? static_cast<unsigned char>(text[at]) : 0U; };
  const unsigned lead = byte(0);
  if (lead < 0x80) return lead >= 0x20 && lead != 0x7f ? 1 : 0;
  if (lead < 0xc2 || lead > 0xf4) return 0;
  const std::size_t length = 2U + (lead >= 0xe0 ? 1U : 0U) + (lead >= 0xf0 ? 1U : 0U);
  std::uint32_t point = lead & (0x7fU >> length);
  for (std::size_t at = 1; at < length; ++at) {
    if ((byte(at) & 0xc0) != 0x80) return 0;
    point = point << 6 | (byte(at) & 0x3f);
  }
  const bool overlong = (length == 3 && point < 0x800) || (length == 4 && point < 0x10000);
  const bool surrogate = point >= 0xd800 && point < 0xe000;
  return overlong || surrogate || point < 0xa0 || point > 0x10ffff ? 0 : length;
}

}  // namespace

std::string printable_guest_text(std::string_view text) {
  std::string shown;
  while (!text.empty() && shown.size() < kTextBytes) {
    const std::size_t length = character_bytes(text);
    shown += length == 0 ? "?" : text.substr(0, length);
    text.remove_prefix(length == 0 ? 1 : length);
  }
  if (!text.empty()) shown += "...";
  return shown;
}

void write_guest_log(std::string_view line) {
  static std::atomic<std::int64_t> current_second{0};
  static std::atomic<std::uint64_t> lines{0};
  const std::int64_t second = std::chrono::steady_clock::now().time_since_epoch() / 1s;
  if (current_second.load() != second && current_second.exchange(second) != second) lines = 0;
  const std::uint64_t earlier = lines++;
  if (earlier < kLinesPerSecond) log::info("service: {}", printable_guest_text(line));
  if (earlier == kLinesPerSecond) log::warn("services log over {} lines a second; dropping the rest", kLinesPerSecond);
}

}  // namespace th
