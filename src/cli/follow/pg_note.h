#pragma once

#include "base/level.h"
#include "cli/follow/pg_key_spellings.h"
#include "cli/follow/pg_row_count.h"
#include "cli/follow/pg_verdicts.h"
#include "partition/source_record.h"

namespace th::follow {

// The last transaction that was seen to change the table. A server that sends it again has the same history up to
// there. With a time of zero there was none, and `commit` is the moment of the copy.
struct PgWitness {
  Lsn commit = 0;
  std::int64_t time_us = 0;

  Lsn least_log_end() const { return time_us == 0 ? commit : commit + 1; }
  bool operator==(const PgWitness&) const = default;
};

// The followed columns as the last look that passed had them. The log up to the witness is read by these, whatever has
// become of them since.
struct PgPastColumns {
  struct Column {
    std::string name;
    std::uint32_t number = 0;
    PgSpelling spelling = PgSpelling::literal;
    bool is_unique_part = false;

    bool operator==(const Column&) const = default;
  };

  static PgPastColumns of(const PgColumns& columns);
  void put_into(PgLook& look) const;
  bool operator==(const PgPastColumns&) const = default;

  std::vector<Column> columns;
};

// What a follower knows of the copy that has made the table's rows, and of the log since then.
struct PgMirror {
  // Whether a table at this position has all of each transaction that it may have a part of.
  bool is_whole_at(Lsn position) const { return position >= witness.least_log_end(); }

  std::string slot;
  std::string publication;  // The slot's own has its name.
  PgCatalogHash catalog;
  PgKeyForms keys;
  PgWitness witness;
  std::string server_start;  // Of the last server that has proved to have all that the table has.
  bool has_gone_back = false;
  PgRowCount count;
  Since<4, PgPastColumns> past;  // Empty if the note has no room for them.
  // A copy has shown that a partition has gone with its rows. While hash_of_links() is this, another would only repeat
  // it.
  Since<4, std::uint64_t> refused_links;
};

struct PgFeed {
  std::string slot() const { return mirror ? mirror->slot : ""; }

  std::uint64_t id = 0;  // It names the slots of all its copies.
  PgCopyBudget copies;
  std::optional<PgMirror> mirror;  // None before its first copy has been swapped in.
};

// FeedState::note of a table of PostgreSQL. It is saved before the rows that it tells of.
struct PgNote {
  static Result<PgNote> of(const FeedState& state);
  static Bytes encode(const std::string& system, std::uint32_t table, const PgFeed& feed);
  Result<PgFeed> read_feed() const;

  std::string system;       // The server's identifier,
  std::uint32_t table = 0;  // and the table's id there.
  // Only the notes of levels 1 and 2 have these five.
  std::string publication;
  Lsn copied = 0;
  bool clears = false;
  Lsn log_start = 0;
  Since<2, Bytes> proof;
  Since<3, Bytes> feed;
};

// PgFeed::id, or else that of the feed's record, which has named its slot before level 3.
Result<std::uint64_t> feed_id_of(const FeedState& state, std::uint64_t record);
// The names of all its slots begin so. That from before level 3 has no more.
inline std::string slot_prefix_of(std::uint64_t feed) { return fmt::format("tallyhost_{:016x}", feed); }

}  // namespace th::follow
