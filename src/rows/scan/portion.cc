#include "rows/scan/portion.h"

#include "base/check.h"
#include "rows/block/block_cache.h"
#include "rows/block/part_hints.h"

namespace th::rows {
namespace {

using PartIds = absl::InlinedVector<PartId, 16>;

std::uint64_t name_of(const Portion& portion) {
  return mix_key(portion.block->summary().sum, groups_of(portion.rows).begin);
}

// None unless it can be read from groups.
PartIds group_ids(const Portion& portion, std::span<const std::uint32_t> positions) {
  PartIds ids;
  const auto is_stored = [&](std::uint32_t position) { return position < portion.block->summary().columns; };
  if (!portion.suits_groups() || !std::ranges::all_of(positions, is_stored)) return ids;
  for (auto [group, end] = groups_of(portion.rows); group < end; ++group) {
    for (const std::uint32_t position : positions) ids.push_back({PartKind::group, position, group});
  }
  return ids;
}

// False if its rows are to be read from the file, and dropped.
Result<bool> fetch_groups(Portion& portion, std::span<const PartId> ids, Misses& misses) {
  const Block& block = *portion.block;
  portion.groups.resize(ids.size());
  if (ids.empty()) return false;
  if (!block.find_all(ids, portion.groups)) {
    if (!block.cache().was_wanted(name_of(portion))) {
      portion.groups.clear();
      return false;
    }
    TH_TRY(load_groups(block, ids, portion.groups, misses));
    return true;
  }
  for (std::size_t at = 0; at < ids.size(); ++at) {
    const auto& column = *static_cast<const OwnedColumn*>(portion.groups[at].get());
    column.view().values.prefetch(rows_in_group(portion.rows, ids[at].index));
  }
  return true;
}

Result<> fetch_whole(const Portion& portion, std::span<const std::uint32_t> positions, Misses& misses) {
  const Block& block = *portion.block;
  if (const auto order = block.shape().order; order && !portion.window.contains(block.summary().order))
    TH_TRY(unless_missed(portion.whole->column(*order, misses)));
  for (const std::uint32_t position : positions) TH_TRY(unless_missed(portion.whole->column(position, misses)));
  return {};
}

Result<> fetch_pages(std::span<Portion* const> portions, std::span<const std::uint32_t> positions, Misses& misses) {
  absl::InlinedVector<ComingRead, 32> reads;
  for (const Portion* portion : portions) {
    for (const std::uint32_t position : positions) reads.push_back({portion->block, position, portion->rows});
  }
  prefetch_maps(reads);
  for (Portion* portion : portions) {
    portion->pages = std::make_unique<PageWalk>();
    TH_TRY(unless_missed(portion->pages->fetch(*portion->block, portion->rows, portion->window, positions, misses)));
  }
  return {};
}

}  // namespace

Result<> load_groups(const Block& block, std::span<const PartId> ids, std::span<std::shared_ptr<const void>> groups,
                     Misses& misses) {
  TH_PROBE("rows_group_loaded");
  BlockReader reader(block, Caching::on, &misses);
  StoredStrips stored;
  for (std::size_t at = 0; at < ids.size(); ++at) {
    // A column that is both read and filtered comes twice.
    if (!groups[at]) groups[at] = reader.find(ids[at]);
    if (groups[at]) continue;
    const Run rows = rows_of_group(block, ids[at].index);
    TH_TRY(unless_missed(reader.read_stored(ids[at].column, rows, stored)));
    if (stored.has(rows)) groups[at] = reader.keep(ids[at], TH_TRY(reader.decode(stored, rows)));
  }
  return {};
}

Result<> fetch_all(std::span<Portion* const> portions, std::span<const std::uint32_t> positions, Misses& misses) {
  PartHints hints;
  for (const Portion* portion : portions) {
    if (const PartIds ids = group_ids(*portion, positions); !ids.empty()) hints.add(*portion->block, ids);
  }
  hints.prefetch();
  absl::InlinedVector<Portion*, 16> uncached;
  for (Portion* portion : portions) {
    if (portion->apart != nullptr) {
      for (const std::uint32_t position : positions)
        portion->apart[position].values.prefetch(portion->rows.first(kStripRows));
    } else if (portion->memory != nullptr) {
      for (const std::uint32_t position : positions)
        portion->memory->column(position).values.prefetch(portion->rows.first(kStripRows));
    } else if (portion->whole) {
      TH_TRY(fetch_whole(*portion, positions, misses));
    } else if (!TH_TRY(fetch_groups(*portion, group_ids(*portion, positions), misses))) {
      uncached.push_back(portion);
    }
  }
  return fetch_pages(uncached, positions, misses);
}

bool Portion::suits_groups() const {
  return block != nullptr && window.contains(Range::all()) && groups_of(rows).size() <= kMostGroupsOfAnEdge;
}

std::optional<std::uint64_t> Portion::uncached_name() const {
  return pages && suits_groups() ? std::optional(name_of(*this)) : std::nullopt;
}

}  // namespace th::rows
