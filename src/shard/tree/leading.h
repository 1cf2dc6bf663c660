#pragma once

#include <span>

#include "partial/tallies.h"

namespace th::slices {

// Appends those of the keys that have the highest scores: at most `count`, and fewer if some within 2% of the last are
// left out. Returns a positive number that none of the other keys' scores is above. Keys are places in `scores`, all of
// which are below 2^62.
std::int64_t append_leading(std::span<const std::uint32_t> keys, std::span<const std::int64_t> scores,
                            std::uint32_t count, TallyRows& leading);

}  // namespace th::slices
