#pragma once

#include "partial/tallies.h"

// The answers to a Probe or a Slice are partials that relays and other hosts merge on their way. Each ends with a tally
// that counts, for each tally asked about, the hosts whose rows are in it. So the coordinator sees that none is missing
// or in there twice.
namespace th {

// For one host, which has answered for the tallies at these positions.
inline void write_roll(TallyWriter& out, std::span<const std::uint32_t> positions) {
  out.tally({}, 1, positions.size(), [&](std::size_t i) { return std::int64_t{positions[i]}; }, {});
  out.column(abi::Merge::sum, positions.size(), [](std::size_t /*i*/) { return std::int64_t{1}; });
}

inline Int128 hosts_on_roll(std::span<const abi::TallyView> answer, std::uint32_t position) {
  if (answer.empty() || answer.back().columns.size() != 1 || answer.back().columns[0].header.sparse) return 0;
  const abi::TallyView& roll = answer.back();
  for (std::size_t row = 0; row < roll.size(); ++row) {
    if (roll.keys.narrow(row) == position) return roll.columns[0].values.wide(row).value();
  }
  return 0;
}

}  // namespace th
