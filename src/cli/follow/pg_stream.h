#pragma once

#include <set>

#include "cli/follow/change_sink.h"
#include "cli/follow/pg_watch.h"
#include "cli/follow/safe_position.h"

namespace th::follow {

// Stores the lines of a COPY that has the columns of the table here.
class PgCopiedRows {
 public:
  // The arguments outlive it.
  PgCopiedRows(const Schema& schema, const ReadOptions& options, PgEncoding& encoding, const PgTypes& types,
               PgKeySpellings& keys)
      : rows_(schema, options, encoding, types, keys) {}

  void take_types_of(const PgRows& other) { rows_.take_types_of(other); }
  Result<> put(std::string_view line, ChangeSink& sink, FeedPosition position);
  // Otherwise put() rejects it.
  bool is_good(std::string_view line) { return arrange(line) && rows_.read(row_); }
  bool is_bad_only_outside(std::string_view line, const std::set<std::uint32_t>& positions) {
    return arrange(line) && !rows_.read(row_) && rows_.can_read(row_, positions);
  }
  void treat_odd_keys(PgRows::OddKeys how) { rows_.treat_odd_keys(how); }
  // As PgStaleKeys::key_of() gives it, unless it is bad.
  Result<std::optional<std::uint64_t>> key_of(std::string_view line);
  // A row with the key that key_of() has just read.
  std::span<const Value> key() const { return row_.values; }

 private:
  Result<> arrange(std::string_view line);

  PgRows rows_;
  std::string line_;
  pg::Tuple tuple_;
  PgRows::Row row_;
};

// Applies PostgreSQL's log to the table, over one connection on which replication has started. One thread.
//
// Transactions come whole, in the order of their commits. The position of a change is the LSN at which its
// transaction's commit starts, and its number in there. Each takes two numbers, since it may both erase a row and put
// one.
//
// After a copy that was cut short, the log starts before the moment of the whole copy. That part only tells which rows
// of the earlier tries have gone. The position stays within the copy until they are erased, so a restart reads it anew.
//
// The log starts again with the note's witness, unless the slot has been released beyond that. Until it has passed the
// table's position just as it did before, nothing is released and the table does not count as current.
class PgStream {
 public:
  // `start` is where the connection's log starts. The arguments outlive it.
  PgStream(Follower& follower, PgConnection& connection, const PgTable& table, const ReadOptions& options,
           PgEncoding& encoding, const PgTypes& types, SafePosition& safe, PgNotebook& notebook, PgWatch& watch,
           Lsn start);

  Result<> run();

 private:
  using Key = std::vector<std::variant<std::int64_t, std::string>>;

  // Only once the copy is whole: until then a stop leaves the table unreadable.
  void announce() const;
  Result<> read();
  Result<> look();
  Result<> report(bool at_once);
  Result<> take(const pg::Keepalive& keepalive);
  Result<> take(const pg::Begin& begin);
  Result<> take(const pg::Commit& commit);
  Result<> take(pg::Relation relation);
  Result<> take(const pg::Change& change);
  Result<> take(const pg::Truncate& truncate);
  Result<> take(pg::Type type);
  static Result<> take(const pg::Remark& /*remark*/) { return {}; }
  // All that was committed before `lsn` has been read.
  Result<> pass(Lsn lsn);
  Result<> read_again(Lsn reached);
  Result<> check_replaceable(std::string_view line);
  void note_twin(const PgRows::Row& row);
  // It is false until the log has been read far enough to tell.
  Result<bool> rule_out_twins(Lsn reached);
  Result<> convert(std::string& name);
  Result<> check_relations();
  // The positions of the columns outside the key to which the log may give a wrong value.
  Result<std::set<std::uint32_t>> doubted_values(Lsn place, const pg::Tuple& logged, const PgRows::Row& arranged);
  Result<> check_identity(const pg::Change& change) const;
  Result<> stop_following(std::span<const std::uint32_t> dropped_columns);
  void note_identity(const pg::Relation& relation);
  Result<> apply(const pg::Change& change, const std::set<std::uint32_t>& doubted, FeedPosition first,
                 FeedPosition second);
  // The key is that of the new row.
  void mark_stale(PgStaleKeys::Filter PgStaleKeys::* filter);
  bool is_in_step(const PgRows::Row& row);
  bool can_patch();
  bool may_be_ahead() const;
  Result<> put_present_row(const std::optional<std::string>& line, FeedPosition position);
  bool has_stopped_within(FeedPosition first);
  Result<> finish_old_move(const std::optional<std::string>& line, FeedPosition first, FeedPosition second);
  Result<bool> move_stored_row(FeedPosition first, FeedPosition second, Lsn read_ahead_to);
  void adopt_witness(Lsn reached);
  Result<FeedPosition> next_position();
  bool is_within_copy() const { return !sink_.has_passed(0, {1, 0}); }
  Key key_of(const PgRows::Row& row) const;
  Result<> erase_gone_rows();

  Follower& follower_;
  PgConnection& connection_;
  const PgTable& table_;
  PgEncoding& encoding_;
  SafePosition& safe_;
  PgNotebook& notebook_;
  PgWatch& watch_;
  const PgCatalog first_look_ = watch_.catalog();
  const Lsn copied_;   // The first copy has all that was committed before.
  const Lsn resumed_;  // The table's position at the start.
  bool awaits_witness_;
  std::optional<PgWitness> first_witness_;  // If the note has none: the best so far before `resumed_`.
  ChangeSink sink_;
  PgRows rows_;
  PgCopiedRows present_rows_;
  pg::Begin begin_;
  PgCensus::Growth growth_;
  pg::Relation relation_;
  PgWatch::Misread misread_;
  bool is_relation_checked_ = false;
  bool follows_relation_ = false;                      // The last message described the table.
  std::optional<pg::Relation> partition_;              // Of the next change, if that is its first.
  std::vector<std::uint32_t> new_partitions_;          // Those that have had a change since the last check.
  std::map<std::uint32_t, std::string> unidentified_;  // By table or partition, a key column that its identity lacks.
  PgRows::Row before_;
  PgRows::Row after_;
  std::optional<FeedPosition> position_;  // Of the last change, within a transaction.
  std::set<Key> gone_;                    // Within the copy, the keys whose last change has erased them.
  // The keys whose last change spelled them oddly, so it may have hit the row of another text.
  std::set<std::uint64_t> twins_;
  std::optional<Lsn> twins_seen_at_;  // The source had a row for each of them by then.
  Lsn received_ = 0;
  Clock::time_point reported_;
};

}  // namespace th::follow
