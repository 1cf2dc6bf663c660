#include "partition/table_group.h"

#include "partition/contents.h"

namespace th {

TableGroup::TableGroup(const Contents& contents, std::uint32_t number) {
  const auto& tables = contents.tables.all();
  for (auto entry = tables.lower_bound(TableId(number * kIds));
       entry != tables.end() && number_of(entry->first) == number; ++entry) {
    const auto& [id, table] = *entry;
    schema_versions.emplace_back(id, table.version);
    if (*table.first_generation) swapped_in.emplace_back(id, *table.first_generation);
    if (table.emptied->copying_feed != 0) half_copied.push_back(id);
    has_changed_columns = has_changed_columns || table.rows.shape().last_change != 0;
    auto states = table.sources ? table.sources->feeds() : nullptr;
    lacks_feeds = lacks_feeds || (table.sources && !states);
    if (states && !states->empty()) feeds[id] = std::move(states);
    if (table.rows.unused()) {
      unused.emplace_back(id, table.rows.unused());
    } else {
      used.emplace_back(id, table.rows.version());
    }
  }
}

const rows::TableVersion* TableGroup::find(TableId table) const {
  for (const auto& [id, version] : used) {
    if (id == table) return &version;
  }
  for (const auto& [id, version] : unused) {
    if (id == table) return version.get();
  }
  return nullptr;
}

}  // namespace th
