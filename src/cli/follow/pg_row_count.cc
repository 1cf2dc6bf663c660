#include "cli/follow/pg_row_count.h"

#include "base/contains.h"

namespace th::follow {

Lsn PgRowCounter::take(const pg::Message& message) {
  if (const auto* const begin = std::get_if<pg::Begin>(&message)) return commit_.emplace(begin->commit);
  if (const auto* const keepalive = std::get_if<pg::Keepalive>(&message)) return commit_ ? 0 : keepalive->sent;
  if (const auto* const commit = std::get_if<pg::Commit>(&message)) {
    if (rows_ && commit_ >= count_.through) count_ = {*rows_, commit->end};
    commit_.reset();
    rows_.reset();
    return commit->end;
  }
  const auto* const change = std::get_if<pg::Change>(&message);
  if (change != nullptr && change->relation == table_)
    rows_ = rows_.value_or(count_.rows) + (change->is_update ? 0 : change->after ? 1 : -1);
  const auto* const truncate = std::get_if<pg::Truncate>(&message);
  if (truncate != nullptr && contains(truncate->relations, table_)) rows_ = 0;
  return 0;
}

}  // namespace th::follow
