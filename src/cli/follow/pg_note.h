#pragma once

#include "base/level.h"
#include "cli/follow/follower.h"
#include "cli/follow/pg_catalog.h"
#include "cli/follow/pg_stale_keys.h"

namespace th::follow {

// The last transaction that was seen to change the table. A server that sends it again has the same history up to
// there. With a time of zero there was none, and `commit` is where the slot stood when the watch began.
struct PgWitness {
  Lsn commit = 0;
  std::int64_t time_us = 0;

  Lsn least_log_end() const { return time_us == 0 ? commit : commit + 1; }
  bool operator==(const PgWitness&) const = default;
};

inline std::unexpected<Error> gone_back() { return broken_off("PostgreSQL has gone back to an earlier state"); }
inline std::unexpected<Error> has_twin_keys(const PgTable& table) {
  return broken_off("two texts in the key of {} are one value here", table.name);
}

// FeedState::note of a table of PostgreSQL.
struct PgNote {
  // What a follower needs to prove that it has missed nothing.
  struct Proof {
    std::uint32_t table = 0;  // It outlasts a break.
    std::string broken;       // The error of that break.
    PgWitness witness;
    std::optional<PgFingerprint> fingerprint;
    Lsn read_ahead_to = 0;             // A stored row may be newer than the changes before here.
    std::optional<std::int64_t> rows;  // How many the source has by its log,
    Lsn counted_to = 0;                // after the commits before here.
    std::string server_start;          // At the last try of the copy, unless that was the first.
    bool has_had_retention = false;    // Or it may have, unseen. So the table may lack rows of the source.
    PgKeySpellings keys;
    std::optional<PgStaleKeys> stale;  // Unless rows went stale before there was a proof.
    std::string reading_server;        // The start time of the server from which rows were last read ahead.
    bool must_read_again = false;      // Those rows, since the server has restarted and may have lost their commits.
    std::uint64_t table_version = 0;   // The last one here that a follower has seen.
  };

  std::string system;       // The server's identifier. It is empty until a copy begins.
  std::uint32_t table = 0;  // Its id there. Zero after a break, which makes every release refuse to go on.
  std::string publication;
  Lsn copied = 0;       // The moment of the first copy, once that has been read to its end.
  bool clears = false;  // The copy has yet to erase the table's rows, or did so at level 1.
  Lsn log_start = 0;    // Of the slot, when the first try of the copy began.
  Since<2, Bytes> proof;

  static Result<PgNote> of(const FeedState& state);
};

// A follower's note. A cluster at level 1 cannot store the proof, which then lasts as long as the process. One thread.
class PgNotebook {
 public:
  // The follower outlives it.
  explicit PgNotebook(Follower& follower) : follower_(follower) {}

  // Goes back to what the record has.
  Result<> read();
  bool is_level_due() const { return level_ < 2 && Clock::now() >= level_due_; }
  Result<> learn_level();
  Bytes encoded() const;
  // Saves the outcome if it is kSourceGap, so that it stands until --copy-again, and gives it back.
  Result<> keep_break(const Result<>& outcome);

  PgNote note;
  PgNote::Proof proof;
  // Until the table stands here, a row may be missing or ahead, and only a follower that reads the source mends
  // that. So long, a note of level 1 stops release 0.7.0. That note has no room for the place itself.
  static constexpr Lsn kUnknown = UINT64_MAX;
  Lsn rows_ahead_to = 0;
  // A change may have hit the row of another text. The note has no room for the keys, so no later stream can check
  // them.
  bool suspects_twins = false;

 private:
  Follower& follower_;
  Level level_ = kFirstLevel;
  Clock::time_point level_due_;
};

}  // namespace th::follow
