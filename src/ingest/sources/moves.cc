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

std::vector<Move> find_moves(const Schema& schema, std::uint32_t partitions, std::span<const RowChange> changes,
                             const EncodedRows& rows, std::uint32_t from) {
  std::vector<Value> scratch;
  const auto key_at = [&](std::uint32_t at) {
    const std::span<const Value> row = rows.row(at, scratch);
    Key key{partition_of_key(row[position_of(schema, schema.partition_by)], partitions).value, {}};
    for (const ColumnId column : schema.primary_key) key.second.push_back(row[position_of(schema, column)]);
    return key;
  };
  std::vector<Move> moves;
  for (std::uint32_t at = from; at < changes.size(); ++at) {
    if (changes[at].kind != RowChange::Kind::leave) continue;
    moves.push_back({at, key_at(at)});
    if (at + 1 < changes.size() && completes(changes[at], changes[at + 1])) moves.back().to = key_at(at + 1);
  }
  return moves;
}

using Delays = std::map<std::uint32_t, std::uint32_t>;  // By partition, in rounds.

// Delays each partition that a row enters beyond the one that it leaves. It is false if that takes over `most` rounds.
bool delay_arrivals(std::span<const Move> moves, std::uint32_t most, Delays& delays) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const Move& move : moves) {
      if (!move.to) return false;
      const std::uint32_t left = move.from.first;
      const std::uint32_t entered = move.to->first;
      if (left == entered || delays[entered] > delays[left]) continue;
      if (delays[left] >= most) return false;
      delays[entered] = delays[left] + 1;
      has_changed = true;
    }
  }
  return true;
}

std::uint32_t end_of_transaction(std::span<const RowChange> changes, std::uint32_t from) {
  std::uint32_t end = from;
  while (end < changes.size() && changes[end].position.major == changes[from].position.major) ++end;
  return end;
}

}  // namespace

std::vector<bool> early_leaves(const Schema& schema, std::uint32_t partitions, std::span<const RowChange> changes,
                               const EncodedRows& rows, std::uint32_t from) {
  const std::vector<Move> moves = find_moves(schema, partitions, changes, rows, from);
  std::vector<bool> early(changes.size());
  absl::flat_hash_set<Key> left_early;  // By later changes.
  for (const auto& [leave, left, to] : moves | std::views::reverse) {
    early[leave] = !to || to->first != left.first || left_early.contains(*to);
    if (early[leave]) left_early.insert(left);
  }
  return early;
}

std::vector<ChangeRounds> plan_rounds(const Schema& schema, std::uint32_t partitions,
                                      std::span<const RowChange> changes, const EncodedRows& rows,
                                      bool has_transactions) {
  const auto all = static_cast<std::uint32_t>(changes.size());
  const std::size_t key = position_of(schema, schema.partition_by);
  std::vector<ChangeRounds> plan(all);
  std::vector<Value> scratch;
  Delays delays;
  std::uint32_t base = 0;  // The round after the last early leaves, from which the delays count.
  std::uint32_t used = 0;
  for (std::uint32_t at = 0; at < all;) {
    std::uint32_t end = has_transactions ? end_of_transaction(changes, at) : all;
    if (has_transactions &&
        delay_arrivals(find_moves(schema, partitions, changes.first(end), rows, at), kMostRounds - base, delays)) {
      for (; at < end; ++at) {
        plan[at].round =
            base + (delays.empty() ? 0 : delays[partition_of_key(rows.row(at, scratch)[key], partitions).value]);
        used = std::max(used, plan[at].round + 1);
      }
      continue;
    }
    base = used + 1;
    used = base + 1;
    delays.clear();
    if (base >= kMostRounds) end = all;
    const std::vector<bool> is_early = early_leaves(schema, partitions, changes.first(end), rows, at);
    for (; at < end; ++at) plan[at] = {base, is_early[at] ? std::optional(base - 1) : std::nullopt};
  }
  return plan;
}

}  // namespace th
