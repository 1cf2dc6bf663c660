#include "ingest/sources/moves.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "ingest/write/partition_key.h"

namespace th {
namespace {

using Key = std::pair<std::uint32_t, std::vector<Value>>;  // With its partition.

struct Move {
  std::uint32_t leave = 0;
  Key from;
  std::optional<Key> to;  // Nothing if the new row has been set aside.
};

// Both are of one record of the log.
bool completes(const RowChange& leave, const RowChange& next) {
  return next.kind <= RowChange::Kind::patch && next.lane == leave.lane &&
         next.position == FeedPosition{leave.position.major, leave.position.minor + 1};
}

}  // namespace

std::vector<bool> early_leaves(const Schema& schema, std::uint32_t partitions, std::span<const RowChange> changes,
                               const EncodedRows& rows) {
  std::vector<Value> scratch;
  const auto key_at = [&](std::uint32_t at) {
    const std::span<const Value> row = rows.row(at, scratch);
    Key key{partition_of_key(row[position_of(schema, schema.partition_by)], partitions).value, {}};
    for (const ColumnId column : schema.primary_key) key.second.push_back(row[position_of(schema, column)]);
    return key;
  };
  std::vector<Move> moves;
  for (std::uint32_t at = 0; at < changes.size(); ++at) {
    if (changes[at].kind != RowChange::Kind::leave) continue;
    moves.push_back({at, key_at(at)});
    if (at + 1 < changes.size() && completes(changes[at], changes[at + 1])) moves.back().to = key_at(at + 1);
  }
  std::vector<bool> early(changes.size());
  absl::flat_hash_set<Key> left_early;  // By later changes.
  for (const auto& [leave, from, to] : moves | std::views::reverse) {
    early[leave] = !to || to->first != from.first || left_early.contains(*to);
    if (early[leave]) left_early.insert(from);
  }
  return early;
}

}  // namespace th
