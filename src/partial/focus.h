#pragma once

#include "partial/protocol.h"

// A disclosure::Focus travels in a job's forecast.
namespace th {

// An empty one if the forecast has none, or is damaged.
disclosure::Focus focus_of(std::string_view forecast);
// Only for a cluster that has sent sketches, and so is at their level.
Bytes with_focus(std::string_view forecast, const disclosure::Focus& focus);
// For a plan that has passed a cap under this forecast: one that makes no reply larger, and never leads back to it.
Bytes withdrawn(std::string_view forecast);

// Null if the focus opens nothing of that tally.
const disclosure::Opening* opening_of(const disclosure::Focus& focus, std::uint32_t tally);
// For each of 2^bits buckets, whether it is open. `bits` is at least the opening's, which is untrusted.
Result<std::vector<std::uint8_t>> open_buckets(const disclosure::Opening& opening, std::uint32_t bits);

}  // namespace th
