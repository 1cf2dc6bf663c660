#pragma once

// For store_bench: what each single layout would cost on the scan that it does not suit. Both read amount and kind from
// the blocks, and leave out the memory table and the chunk's header, which favours them.

#include "base/check.h"
#include "rows/cached_block.h"
#include "rows/kernels.h"
#include "rows/predicate.h"
#include "rows/search.h"
#include "rows/table_version.h"

namespace th::rig::rival {

inline constexpr std::uint32_t kTime = 2, kAmount = 4, kKind = 5;

// Blocks sorted by time, with a list of rows for each key.
inline std::uint64_t key_in_time_order(const rows::TableVersion& table, std::int64_t key, rows::Range window,
                                       std::span<std::byte> buffer) {
  auto* amounts = reinterpret_cast<std::int64_t*>(buffer.data());
  auto* kinds = reinterpret_cast<std::uint16_t*>(amounts + abi::kChunkRows);
  std::uint64_t count = 0;
  for (const rows::Segment& segment : table.layout->segments) {
    if (!segment.order.overlaps(window)) continue;
    const auto cached = segment.block->pin();
    const rows::KeyIndex& index = *cached->key_index().value();
    const rows::Run places = index.find(key);
    if (places.size() == 0) continue;
    const auto column = [&](std::uint32_t position) {
      return cached->column(position, rows::RowOrder::stored).value()->values;
    };
    const rows::Run run = rows::narrow(column(kTime), {0, segment.rows}, segment.order, window);
    const auto listed = index.rows().subspan(places.begin, places.size());
    const rows::Packed amount = column(kAmount);
    const rows::Packed kind = column(kKind);
    TH_CHECK(kind.width == 1);
    for (auto row = std::ranges::lower_bound(listed, run.begin); row != listed.end() && *row < run.end;
         ++row, ++count) {
      amounts[count % abi::kChunkRows] = amount[*row];
      kinds[count % abi::kChunkRows] = kind.as<std::uint8_t>()[*row];
    }
  }
  return count;
}

// Blocks sorted by key, then time: the window is a filter on every row of each block that it touches.
inline std::uint64_t all_in_key_order(const rows::TableVersion& table, rows::Range window,
                                      std::span<std::byte> buffer) {
  std::uint64_t count = 0;
  rows::Mask mask;
  for (const rows::Segment& segment : table.layout->segments) {
    if (!segment.order.overlaps(window)) continue;
    const auto cached = segment.block->pin();
    const auto column = [&](std::uint32_t position) {
      return cached->column(position, rows::RowOrder::by_key).value()->values;
    };
    for (std::uint32_t begin = 0; begin < segment.rows; begin += rows::kMaskRows) {
      const rows::Run run = rows::Run{begin, segment.rows}.first(rows::kMaskRows);
      rows::fill_mask(run.size(), mask.data());
      if (!window.contains(segment.order)) rows::keep_inside(column(kTime), run, window, mask.data());
      rows::copy_values(column(kAmount), run, mask.data(), 8, buffer.data());
      rows::copy_values(column(kKind), run, mask.data(), 2, buffer.data() + 9 * abi::kChunkRows);
      count += rows::count_mask(run.size(), mask.data());
    }
  }
  return count;
}

}  // namespace th::rig::rival
