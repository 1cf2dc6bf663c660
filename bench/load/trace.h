#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tallybench {

// What the Server-Timing header of an answer says. See docs/monitoring.md.
struct Trace {
  static constexpr std::array<std::string_view, 16> kEntries = {
      "total",    "handle",    "scan",      "merge",      "reduce",     "publish",   "wave",      "hosts-50",
      "hosts-90", "hosts-100", "mean-work", "last-fence", "last-queue", "last-disk", "last-work", "last-hold"};

  // The entry must be one of those. Zero if the header lacked it.
  double ms(std::string_view entry) const;

  std::array<float, kEntries.size()> durations_ms{};
  uint32_t last_node = 0;
  uint32_t network_bytes = 0;
};

Trace parse_trace(std::string_view header);

}  // namespace tallybench
