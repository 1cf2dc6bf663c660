#include "rows/scan/portion.h"

#include "base/limits.h"
#include "rows/block/block_cache.h"

namespace th::rows {
namespace {

// The newest rows, the late ones and the corrections are in a few blocks that most windows cut.
bool is_read_whole(const Block& block, bool is_wide) {
  const std::uint32_t block_rows = block.home()->env.limits.block_rows;
  const std::uint32_t rows = block.summary().rows;
  return rows <= block_rows / 16 || ((is_wide || rows <= block_rows / 2) && block.cache().has_spare_room());
}

}  // namespace

Result<> Portion::fetch(std::span<const std::uint32_t> positions, Misses& misses) {
  if (block == nullptr) return {};
  if (!is_read_whole(*block, is_wide)) return unless_missed(pages.fetch(*block, rows, window, positions, misses));
  whole = block->pin();
  whole->mark_scanned();
  if (const auto order = block->shape().order; order && !window.contains(block->summary().order))
    TH_TRY(unless_missed(whole->column(*order, misses)));
  for (const std::uint32_t position : positions) TH_TRY(unless_missed(whole->column(position, misses)));
  return {};
}

}  // namespace th::rows
