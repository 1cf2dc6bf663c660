#include "rows/scan/portion.h"

#include "base/check.h"
#include "rows/block/block_cache.h"

namespace th::rows {
namespace {

bool suits_groups(const Portion& portion) {
  return portion.window.contains(Range::all()) && groups_of(portion.rows).size() <= kMostGroupsOfAnEdge;
}

std::uint64_t name_of(const Portion& portion) {
  return mix_key(portion.block->summary().sum, groups_of(portion.rows).begin);
}

// False if its rows are to be read from the file, and dropped.
Result<bool> fetch_groups(Portion& portion, std::span<const std::uint32_t> positions, Misses& misses) {
  const Block& block = *portion.block;
  const auto is_stored = [&](std::uint32_t position) { return position < block.summary().columns; };
  if (!suits_groups(portion) || positions.empty() || !std::ranges::all_of(positions, is_stored)) return false;
  absl::InlinedVector<PartId, 16> ids;
  for (auto [group, end] = groups_of(portion.rows); group < end; ++group) {
    for (const std::uint32_t position : positions) ids.push_back({PartKind::group, position, group});
  }
  portion.groups.resize(ids.size());
  if (block.find_all(ids, portion.groups)) return true;
  if (!block.cache().was_wanted(name_of(portion))) {
    portion.groups.clear();
    return false;
  }
  TH_TRY(load_groups(block, ids, portion.groups, misses));
  return true;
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

Result<> Portion::fetch(std::span<const std::uint32_t> positions, Misses& misses) {
  if (block == nullptr) return {};
  if (!whole) {
    if (TH_TRY(fetch_groups(*this, positions, misses))) return {};
    pages = std::make_unique<PageWalk>();
    return unless_missed(pages->fetch(*block, rows, window, positions, misses));
  }
  if (const auto order = block->shape().order; order && !window.contains(block->summary().order))
    TH_TRY(unless_missed(whole->column(*order, misses)));
  for (const std::uint32_t position : positions) TH_TRY(unless_missed(whole->column(position, misses)));
  return {};
}

std::optional<std::uint64_t> Portion::uncached_name() const {
  return pages && suits_groups(*this) ? std::optional(name_of(*this)) : std::nullopt;
}

}  // namespace th::rows
