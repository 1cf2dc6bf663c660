#include "shard/sums/stretches.h"

#include <absl/container/flat_hash_set.h>

#include "rows/version/merge_policy.h"

namespace th::sums {
namespace {

// A block stays apart if more than this many others start inside it.
constexpr std::ptrdiff_t kMostOverlapped = 4;

// Of a stretch. A small `block_rows` scales it down.
std::size_t most_blocks(std::uint32_t block_rows) { return std::clamp(block_rows / 1024, 4U, 32U); }

std::int64_t start_of(const rows::Segment* block) { return block->order.min; }

void halve(std::span<const rows::Segment* const> blocks, std::size_t most, Stretches& out) {
  if (blocks.size() == 1) return out.apart.push_back(blocks[0]);
  if (blocks.size() <= most) return void(out.stretches.emplace_back(blocks.begin(), blocks.end()));
  const auto first = static_cast<std::uint64_t>(start_of(blocks.front()));
  const std::uint64_t bit = std::bit_floor(first ^ static_cast<std::uint64_t>(start_of(blocks.back())));
  const auto is_low = [&](const rows::Segment* block) {
    return ((static_cast<std::uint64_t>(start_of(block)) ^ first) & bit) == 0;
  };
  // Without an order column, all start together.
  const std::size_t half = bit == 0 ? most : std::ranges::partition_point(blocks, is_low) - blocks.begin();
  halve(blocks.first(half), most, out);
  halve(blocks.subspan(half), most, out);
}

}  // namespace

Stretches::Stretches(const rows::Layout& layout, std::uint32_t least_rows, std::uint32_t block_rows) {
  const auto is_full = [&](const rows::Segment& block) { return rows::is_full(block, block_rows); };
  const auto sealed_end = std::find_if(layout.segments.rbegin(), layout.segments.rend(), is_full).base();
  Blocks sealed;
  absl::flat_hash_set<std::uint64_t> names;
  for (auto block = layout.segments.begin(); block != layout.segments.end(); ++block) {
    if ((block < sealed_end || block->rows >= least_rows) && names.insert(block->block->summary().sum).second)
      (block < sealed_end ? sealed : apart).push_back(&*block);
  }
  std::ranges::stable_sort(sealed, {}, start_of);
  Blocks narrow;
  for (const rows::Segment* block : sealed) {
    const auto inside = std::ranges::lower_bound(sealed, block->order.max, {}, start_of) -
                        std::ranges::upper_bound(sealed, block->order.min, {}, start_of);
    (inside > kMostOverlapped ? apart : narrow).push_back(block);
  }
  if (!narrow.empty()) halve(narrow, most_blocks(block_rows), *this);
  std::erase_if(apart, [least_rows](const rows::Segment* block) { return block->rows < least_rows; });
}

}  // namespace th::sums
