#include "base/contains.h"
#include "partition/contents.h"
#include "partition/partition.h"

namespace th {

void PartitionVersion::renew_groups(const Contents& contents) {
  absl::InlinedVector<std::uint32_t, 4> due;
  for (const TableId table : contents.tables.touched()) {
    if (due.empty() || due.back() != TableGroup::number_of(table)) due.push_back(TableGroup::number_of(table));
  }
  for (const auto& [number, group] : groups_) {
    if (group->lacks_feeds) due.push_back(number);
  }
  for (const std::uint32_t number : due) {
    auto at = std::ranges::lower_bound(groups_, number, {}, &NumberedGroup::first);
    if (at == groups_.end() || at->first != number) at = groups_.emplace(at, number, nullptr);
    at->second = std::make_shared<const TableGroup>(contents, number);
    if (at->second->schema_versions.empty()) groups_.erase(at);
  }
}

const TableGroup* PartitionVersion::group_of(TableId table) const {
  const std::uint32_t number = TableGroup::number_of(table);
  const auto found = std::ranges::lower_bound(groups_, number, {}, &NumberedGroup::first);
  return found != groups_.end() && found->first == number ? found->second.get() : nullptr;
}

const rows::TableVersion* PartitionVersion::find(TableId table) const {
  const TableGroup* const group = group_of(table);
  return group != nullptr ? group->find(table) : nullptr;
}

Result<const rows::TableVersion*> PartitionVersion::require(TableId table) const {
  if (const rows::TableVersion* const found = find(table)) return found;
  return missing_table(*dropped_, table);
}

Result<> PartitionVersion::check_whole(TableId table) const {
  if (step_count::is_filling(restored_steps_))
    return fail(Code::unavailable, "restoring", "this standby is being filled from its archive");
  const TableGroup* const group = group_of(table);
  if (group == nullptr || !contains(group->half_copied, table)) return {};
  return fail(Code::unavailable, "table_copying",
              "a follower has stored only a part of a large transaction or of a copy; see tallyhost status. Let it "
              "finish, or end its source to use the rows that are there");
}

const rows::Shape* PartitionVersion::changed_shape(TableId table) const {
  const TableGroup* const group = group_of(table);
  const rows::TableVersion* const found = group != nullptr && group->has_changed_columns ? group->find(table) : nullptr;
  return found != nullptr && found->layout->shape->last_change != 0 ? found->layout->shape.get() : nullptr;
}

std::uint64_t PartitionVersion::stored_rows() const {
  std::uint64_t total = 0;
  for (const auto& [id, table] : used_tables()) total += table.live_rows();
  return total;
}

std::uint64_t PartitionVersion::stored_bytes() const {
  std::uint64_t total = write_id_bytes_;
  for (const auto& [id, table] : used_tables()) total += table.layout->size_bytes;
  return total;
}

std::map<TableId, std::uint64_t> PartitionVersion::table_versions() const {
  std::map<TableId, std::uint64_t> versions;
  for (const auto& [number, group] : groups_)
    versions.insert(group->schema_versions.begin(), group->schema_versions.end());
  return versions;
}

TableId PartitionVersion::successor_of(TableId table, TableId first_generation) const {
  if (!dropped_->contains(table)) return {};
  for (const auto& [number, group] : groups_) {
    for (const auto& [successor, first] : group->swapped_in) {
      if (first == first_generation) return successor;
    }
  }
  return {};
}

TableId PartitionVersion::first_generation_of(TableId table) const {
  const TableGroup* const group = group_of(table);
  if (group == nullptr) return table;
  const auto swapped = std::ranges::find(group->swapped_in, table, &std::pair<TableId, TableId>::first);
  return swapped == group->swapped_in.end() ? table : swapped->second;
}

PartitionVersion::Feeds PartitionVersion::feeds_of(TableId table) const {
  const TableGroup* const group = group_of(table);
  return group != nullptr && group->feeds.contains(table) ? group->feeds.at(table) : nullptr;
}

}  // namespace th
