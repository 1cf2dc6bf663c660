#pragma once

#include <absl/container/inlined_vector.h>

#include "partition/source_record.h"
#include "rows/version/table_version.h"

namespace th {

struct Contents;

// Those of a partition's tables that have neighbouring ids, at one moment. A write makes its own group again, and the
// partition's versions share the others. Immutable, and all lists ascend by id.
struct TableGroup {
  // Ids are random, so this makes two groups of tables, and two of those that have been replaced.
  static constexpr std::uint32_t kIds = 1U << 30U;
  static std::uint32_t number_of(TableId table) { return table.value / kIds; }

  TableGroup(const Contents& contents, std::uint32_t number);

  // Null for a table that it lacks.
  const rows::TableVersion* find(TableId table) const;

  absl::InlinedVector<std::pair<TableId, rows::TableVersion>, 1> used;
  std::vector<TableId> half_copied;
  bool has_changed_columns = false;  // Some table has a last_change().
  std::vector<std::pair<TableId, std::shared_ptr<const rows::TableVersion>>> unused;
  absl::InlinedVector<std::pair<TableId, std::uint64_t>, 1> schema_versions;  // Of all its tables.
  std::map<TableId, std::shared_ptr<const FeedStates>> feeds;
  std::vector<std::pair<TableId, TableId>> swapped_in;  // Each with its first generation.
  bool lacks_feeds = false;                             // They could not be read, so the next version tries again.
};

}  // namespace th
