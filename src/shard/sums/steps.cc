#include "shard/sums/steps.h"

namespace th::sums {
namespace {

// Steps in a block of Limits::block_rows. An edge has a quarter of a step on average, and a top's records are large.
// The function gets every row of an edge without a filter, and about half of all calls have none.
constexpr std::uint32_t kSteps = 64;
constexpr std::uint32_t kStepsOfAFilteredTop = 16;
constexpr std::uint32_t kStepsWithoutAFilter = 128;
constexpr std::uint32_t kLeastSteps = 8;         // The newest blocks are small, and nearly every window cuts them.
constexpr std::uint32_t kShorterUnlessFull = 4;  // Such blocks are few, and have the corrections of all times.
constexpr std::uint32_t kUsualBlockRows = 131072;
constexpr std::uint32_t kLeastStepRows = 2;
// So that a series takes about a byte a row at most.
constexpr std::size_t kRowsOfACell = 4;
constexpr std::size_t kRowsOfAFilteredTopCell = 3;  // It matters from a k of about 50.

}  // namespace

bool is_subset(const RowMask& part, const RowMask& whole) {
  return std::ranges::equal(part, whole, [](std::uint64_t some, std::uint64_t all) { return (some & ~all) == 0; });
}

// The blocks of a coarse family keep no series, unless they are refined.
TopExtract::Allowed extract_for(const Limits& limits, const Recipe& recipe, std::uint32_t matched_rows,
                                std::uint32_t block_rows) {
  if (recipe.is_coarse()) return TopExtract::Allowed::none();
  return TopExtract::Allowed::in(matched_rows, block_rows, recipe.job().partitions, limits);
}

std::uint8_t step_shift_for(const Limits& limits, const Recipe& recipe, std::uint32_t block_rows, std::size_t cells) {
  const std::size_t top_cells = recipe.layout != nullptr ? recipe.layout->cells() : 0;
  const bool is_filtered = !recipe.job().inputs[0].filters.empty();
  const std::uint32_t steps = !is_filtered ? kStepsWithoutAFilter : top_cells > 0 ? kStepsOfAFilteredTop : kSteps;
  const std::uint32_t shrinking = !is_filtered && block_rows <= limits.block_rows / 2 ? kShorterUnlessFull : 1;
  const std::size_t usual =
      recipe.is_coarse() ? block_rows : std::min(limits.block_rows / steps, block_rows / kLeastSteps) / shrinking;
  // A small `block_rows` scales all sizes down.
  const std::size_t for_cells = (cells * kRowsOfACell + top_cells * (is_filtered ? kRowsOfAFilteredTopCell : 1)) /
                                shrinking * std::min(limits.block_rows, kUsualBlockRows) / kUsualBlockRows;
  const std::size_t rows = std::min<std::size_t>(std::max(usual, for_cells), block_rows);
  return std::bit_width(std::max<std::size_t>(rows, kLeastStepRows) - 1);
}

}  // namespace th::sums
