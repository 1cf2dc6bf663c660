#pragma once

#include "rows/version/table_version.h"
#include "shard/sums/family.h"
#include "shard/sums/series.h"

namespace th::sums {

// Adds the large series of one stretch to the writer, from all the rows of its blocks, dead ones too. LargeSums suits
// the recipe. Returns the shift of the blocks in a step. It blocks, and runs the guest.
Result<std::uint8_t> make_large(const Limits& limits, std::span<const rows::Segment> blocks,
                                const std::shared_ptr<const rows::Shape>& shape, const Recipe& recipe,
                                std::uint64_t seed, SeriesWriter& writer);

}  // namespace th::sums
