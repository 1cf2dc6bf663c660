#include "cli/follow/pg_history.h"

#include "base/contains.h"

namespace th::follow {

PgHistory::PgHistory(std::uint32_t table, PgWitness witness, Lsn position, Lsn slot_start)
    : table_(table),
      witness_(witness),
      position_(position),
      start_(std::max(slot_start, std::min(position, witness.commit))),
      awaits_witness_(witness.time_us != 0 && start_ <= witness.commit) {}

Result<bool> PgHistory::reach(Lsn lsn) const {
  if (awaits_witness_ && lsn > witness_.commit) return gone_back();
  return !awaits_witness_ && lsn >= position_;
}

Result<bool> PgHistory::take(const pg::Message& message) {
  if (const auto* const begin = std::get_if<pg::Begin>(&message)) {
    begin_ = *begin;
    is_in_transaction_ = true;
    if (witness_ == PgWitness{begin->commit, begin->time_us}) awaits_witness_ = false;
    return reach(begin->commit);
  }
  if (const auto* const commit = std::get_if<pg::Commit>(&message)) {
    is_in_transaction_ = false;
    return reach(commit->end);
  }
  if (const auto* const keepalive = std::get_if<pg::Keepalive>(&message))
    return is_in_transaction_ ? false : reach(keepalive->sent);
  const auto* const change = std::get_if<pg::Change>(&message);
  const auto* const truncate = std::get_if<pg::Truncate>(&message);
  const bool changes_table = (change != nullptr && change->relation == table_) ||
                             (truncate != nullptr && contains(truncate->relations, table_));
  if (changes_table && begin_.commit >= witness_.least_log_end() && begin_.commit < position_) return gone_back();
  return false;
}

}  // namespace th::follow
