#pragma once

#include <deque>

#include "cli/follow/pg_census.h"

namespace th::follow {

// Reads PostgreSQL's catalog again and again beside its log, and keeps the note's fingerprint up to date. One thread.
class PgWatch {
 public:
  struct Look {
    Lsn end = 0;  // Of the log, at that time.
    std::int64_t time_us = 0;
    std::vector<std::uint32_t> dropped;           // The positions here of followed columns that the table has lost.
    std::optional<PgFingerprint::Layout> layout;  // Unless the fingerprint has the same.
  };
  // What a description of the table says against the values at its places.
  struct Misread {
    std::map<std::size_t, Error> breaks;
    // A value there may belong to the column at this position here, which had another name.
    std::multimap<std::size_t, std::uint32_t> strays;
    // By position here. In commits before that, its name may have meant another column.
    std::map<std::uint32_t, Lsn> swapped_to;
  };

  // The other arguments outlive it.
  PgWatch(PgConnection connection, const PgTable& table, const Schema& schema, const ReadOptions& options,
          PgNotebook& notebook)
      : connection_(std::move(connection)),
        table_(table),
        schema_(schema),
        options_(options),
        notebook_(notebook),
        census_(notebook.proof) {}

  const PgCatalog& catalog() const { return catalog_; }
  PgCensus& census() { return census_; }

  bool is_due() const { return Clock::now() >= due_; }
  // Fails if the table may have changed in a way that its log does not show.
  Result<> look();
  // The same, unless the last look has seen this transaction.
  Result<> look_after(const pg::Begin& begin);
  // A label may have been added and renamed between two looks. Gives the positions at which only the source's row can
  // tell. The row has the columns of the table here, and `place` is that of its change.
  Result<std::set<std::uint32_t>> doubted_labels(const pg::Begin& begin, Lsn place, const pg::Tuple& row);
  void note_type(const pg::Type& type) { types_[type.id] = type; }
  // The log has been read up to here. Gives the latest look that this has caught up with, once.
  std::optional<Look> reach(Lsn lsn);

  // These go by the last look.
  bool has_partition(std::uint32_t id) const;
  // Fails unless the followed names meant the followed columns at that commit. Gives those that had been dropped.
  Result<std::vector<std::uint32_t>> check_names(const pg::Relation& relation, Lsn commit) const;
  // The followed columns that then had a type with another spelling, or may have had another name.
  Result<Misread> find_misread(const pg::Relation& relation, Lsn commit);
  // The row, which has those columns, may have the first value of a blank one.
  void note_values(const pg::Relation& relation, const pg::Tuple& row, Lsn commit);
  // The row as the table has it now, as a line of COPY. Both have the columns of the table here.
  Result<std::optional<std::string>> read_row(const pg::Begin& after, const pg::Tuple& key);
  // For rows that are about to be stored from a snapshot which has been taken by now.
  Result<> note_read_ahead();
  // Waits until no crash of the source can undo what read_row() has given.
  Result<> await_durable();

 private:
  enum class Naming : std::uint8_t { sure, doubtful, changed };

  Naming judge_labels(const pg::Begin& begin, Lsn place, std::uint32_t position, std::string_view value);
  Result<> try_look();
  bool has_seen(const pg::Begin& begin) const;
  Result<> await_visible(const pg::Begin& begin);

  PgConnection connection_;
  const PgTable& table_;
  const Schema& schema_;
  const ReadOptions& options_;
  PgNotebook& notebook_;
  PgCatalog catalog_;
  PgCensus census_;
  std::deque<Look> looks_;
  std::map<std::uint32_t, pg::Type> types_;
  Lsn visible_ = 0;  // The last commit that was waited for.
  bool has_unflushed_rows_ = false;
  Clock::time_point due_;
};

}  // namespace th::follow
