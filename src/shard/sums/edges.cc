#include "shard/sums/edges.h"

#include "base/check.h"

namespace th::sums {
namespace {

// About 8 MiB of a ledger's columns.
constexpr std::uint64_t kMostFetchedRows = 1 << 20;
// In such a block a strip would be most of a window.
constexpr std::uint32_t kMostRowsCutExactly = 8 * rows::kStripRows;
// A block that covers this much of its table's range is cut by enough windows to be kept decoded.
constexpr std::uint64_t kWideOneIn = 4;
// Those of one partition: two edges in each of a few blocks, and the memory table.
constexpr std::size_t kUsualPortions = 8;

}  // namespace

Result<> Edges::enter(const rows::TableVersion& version) {
  const auto& shape = version.layout->shape;
  wide_spread_ = shape->order ? version.layout->orders.spread() / kWideOneIn : UINT64_MAX;
  if (scan_ && &scan_->shape() == shape.get()) return {};
  // Positions and shared codes are the same in all versions of a table, so any of the scans serves all rows.
  scan_ = TH_TRY(rows::TableScan::bind(input_, shape, 0));
  scan_->lend_texts();
  return {};
}

Result<std::optional<rows::Located>> Edges::locate(const rows::Block& block, rows::Range window) {
  rows::BlockReader reader(block, rows::Caching::on, &misses_);
  const auto exactly = [&]() -> Result<rows::Located> {
    const rows::Run within = TH_TRY(reader.rows_within(window));
    return rows::Located{within, within};
  };
  const bool is_small = block.summary().rows <= kMostRowsCutExactly;
  if (!is_small && !window.contains(block.summary().order)) reader.prefetch_maps(scan_->positions());
  const Result<rows::Located> located = is_small ? exactly() : reader.locate(window);
  TH_TRY(rows::unless_missed(located));
  if (!located) TH_TRY(reader.ask_for_maps(scan_->positions()));
  return located ? std::optional(*located) : std::nullopt;
}

void Edges::add(Tag tag, const rows::Block& block, rows::Run rows, rows::Range window, const rows::RowSet* dead) {
  TH_CHECK(rows.begin <= rows.end && rows.end <= block.summary().rows);
  const rows::Range orders = block.summary().order;
  if (rows.size() == 0 || !window.overlaps(orders)) return;
  add(tag, {.block = &block, .rows = rows, .window = window, .dead = dead, .is_wide = orders.spread() > wide_spread_});
}

void Edges::add_memory(Tag tag, const rows::TableVersion& version, rows::Range window) {
  if (!window.overlaps(version.memory_order)) return;
  add(tag, {.memory = version.memory.get(),
            .rows = {0, version.memory_rows},
            .window = window.contains(version.memory_order) ? rows::Range::all() : window,
            .dead = version.memory_dead.get()});
}

void Edges::add(Tag tag, rows::Portion portion) {
  TH_CHECK(scan_ != nullptr);
  if (tag >= groups_.size()) groups_.resize(tag + 1);
  listed_rows_ += portion.rows.size();
  portion.selected = counter_;
  groups_[tag].reserve(kUsualPortions);
  groups_[tag].push_back(std::move(portion));
}

Result<> Edges::fetch() {
  std::uint64_t fetched_rows = 0;
  for (Group& group : groups_) {
    for (rows::Portion& portion : group) {
      if (fetched_rows + portion.rows.size() > kMostFetchedRows) continue;
      fetched_rows += portion.rows.size();
      TH_TRY(portion.fetch(scan_->positions(), misses_));
    }
  }
  return {};
}

Result<bool> Edges::next_partition() {
  TH_CHECK(misses_.empty());
  while (next_tag_ < groups_.size() && groups_[next_tag_].empty()) ++next_tag_;
  if (next_tag_ == groups_.size()) return false;
  tag_ = next_tag_++;
  scan_->open(std::span(groups_[tag_]));
  return true;
}

Result<std::uint32_t> Edges::next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) {
  return scan_->next(buffer, [](std::uint32_t /*rows*/) { return false; });
}

void Edges::clear() {
  if (scan_) scan_->open(std::span<rows::Portion>());
  groups_.clear();
  listed_rows_ = 0;
  next_tag_ = 0;
}

}  // namespace th::sums
