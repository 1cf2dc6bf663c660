#pragma once

#include "tallyhost/abi/partial.h"

namespace tallyhost::abi {

// A minimum of no values is 2^64, so that any value replaces it in a merge. Likewise a maximum of none is -2^64.
inline constexpr Wide kNoMinimum{0, 1};
inline constexpr Wide kNoMaximum{0, -1};

// What a key ranks by, given the cell of its first column. A key without a value ranks below all others.
inline Wide rank_of(Merge merge, Wide cell) { return merge == Merge::min && cell == kNoMinimum ? kNoMaximum : cell; }

}  // namespace tallyhost::abi
