#pragma once

#include "shard/recent/layer.h"
#include "shard/timeline/row_feed.h"

namespace th::recent {

// Of the series of a sheet with this many rows. The layout may be null.
std::uint32_t shortest_step(const Sizes& sizes, const sums::TopLayout* layout, std::uint32_t rows);

struct SeriesWish {
  timeline::RowFeed& feed;
  const ScanSpec& input;
  const rows::TableVersion* table;
  const Sheet::Shared& sheet;
  const Sizes& sizes;
  const abi::Stage& stage;
  const sums::TopLayout* layout;  // May be null.
  std::uint64_t family;
};

// In memory. It fails if the records would cost more than the rows.
Result<sums::Series> make_series(const SeriesWish& wish);

}  // namespace th::recent
