#pragma once

#include "base/limits.h"
#include "shard/sums/family.h"
#include "shard/sums/series.h"

// What the passes over a block share.
namespace th::sums {

// A bit for each row of a block.
using RowMask = std::vector<std::uint64_t>;

// The sums that a block's stretch has stored for it under a narrower filter.
struct StoredBase {
  const Recipe* recipe = nullptr;
  const Series* series = nullptr;
  std::uint32_t member = 0;
  const RowMask* mask = nullptr;
  std::uint32_t rows = 0;  // In the mask.
};

// A family that a pass is to make.
struct Wanted {
  std::uint32_t unsummed_rows() const { return rows - base.rows; }

  Recipe recipe;
  const RowMask* mask = nullptr;  // Of its filters.
  std::uint32_t rows = 0;         // In the mask.
  std::uint64_t seed = 0;
  StoredBase base;  // If it has a mask, the family is coarse and passes all those rows.
};

// A filter that passes all the rows of one of so many narrower ones starts from the sums of that one.
inline constexpr std::size_t kMostBases = 32;
bool is_subset(const RowMask& part, const RowMask& whole);

TopExtract::Allowed extract_for(const Limits& limits, const Recipe& recipe, std::uint32_t matched_rows,
                                std::uint32_t block_rows);

// A step of its series in a block has 2 ^ this rows. `cells` are those of its whole tallies.
std::uint8_t step_shift_for(const Limits& limits, const Recipe& recipe, std::uint32_t block_rows, std::size_t cells);

}  // namespace th::sums
