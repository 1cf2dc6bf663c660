#include "cli/follow/pg_row_count.h"

#include "base/contains.h"
#include "base/hash.h"

namespace th::follow {

std::uint64_t hash_key(const pg::Tuple& row, std::span<const std::size_t> positions) {
  std::uint64_t hash = 0;
  for (const std::size_t position : positions) hash = checksum(position < row.size() ? row[position].text : "", hash);
  return hash;
}

PgKeyChanges::Steps PgKeyChanges::take(const pg::Message& message) {
  if (const auto* const relation = std::get_if<pg::Relation>(&message); relation != nullptr && relation->id == table_) {
    positions_.clear();
    for (const PgLook::Column& column : key_)
      positions_.push_back(std::ranges::find(relation->columns, column.name, &pg::Relation::Column::name) -
                           relation->columns.begin());
  }
  const auto* const change = std::get_if<pg::Change>(&message);
  if (change == nullptr || change->relation != table_ || (change->is_update && !change->before)) return {};
  Steps steps;
  if (change->before) steps.push_back({-1, hash_key(*change->before, positions_), &*change->before});
  if (change->after) steps.push_back({1, hash_key(*change->after, positions_), &*change->after});
  return steps.size() == 2 && steps[0].key_hash == steps[1].key_hash ? Steps() : steps;
}

bool PgKeyChanges::empties_the_table(const pg::Message& message) const {
  const auto* const truncate = std::get_if<pg::Truncate>(&message);
  return truncate != nullptr && contains(truncate->relations, table_);
}

Lsn PgRowCounter::take(const pg::Message& message) {
  if (const auto* const begin = std::get_if<pg::Begin>(&message)) return commit_.emplace(begin->commit);
  if (const auto* const keepalive = std::get_if<pg::Keepalive>(&message)) return commit_ ? 0 : keepalive->sent;
  if (const auto* const commit = std::get_if<pg::Commit>(&message)) {
    if (sum_ && commit_ >= count_.through) count_ = {*sum_, commit->end};
    commit_.reset();
    sum_.reset();
    return commit->end;
  }
  for (const PgKeyChanges::Step& step : changes_.take(message))
    (sum_ ? *sum_ : sum_.emplace(count_.sum)).add(step.sign, step.key_hash);
  if (changes_.empties_the_table(message)) sum_.emplace();
  return 0;
}

}  // namespace th::follow
