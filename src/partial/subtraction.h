#pragma once

#include "partial/tallies.h"

// Taking the tally of some rows away from that of all. The tallies are laid out alike, and none repeats a key.
namespace th {

// Whether the tally of the remaining rows is `base` with the sums of `removed` taken off. It is not if a removed row
// may have held a minimum or a maximum, or may have been the last of its key. `blank` is the tally of no rows, whose
// keys never go. If `base` is `abridged`, a key that it does not list needs only to stay within its bound,
// and so does one that is left without a value: the caller then lists only rows_with_values().
bool can_subtract(const abi::TallyView& base, bool abridged, const abi::TallyView& removed,
                  const abi::TallyView& blank);

// Those with a sum other than zero, or any other measure of some value.
TallyRows rows_with_values(const abi::TallyView& tally);

// Minimums and maximums stay as they are, and so change nothing when they meet the better ones of the base.
void write_with_sums_negated(TallyWriter& out, const abi::TallyView& tally);

}  // namespace th
