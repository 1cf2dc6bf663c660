#pragma once

#include "partial/tallies.h"

// Adding a few rows to an encoded tally, without decoding the rest of it.
namespace th {

// The header that both share, if they are laid out alike. One without keys may have left out its ranking.
Result<abi::TallyHeader> common_header(const abi::TallyView& base, const abi::TallyView& further);

// Writes the sum of two tallies, quickly if `further` is the smaller. Only that may repeat a key.
Result<> write_sum(TallyWriter& out, const abi::TallyView& base, const abi::TallyView& further);

}  // namespace th
