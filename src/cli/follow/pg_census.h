#pragma once

#include "cli/follow/pg_note.h"

namespace th::follow {

// Compares the number of rows that a table of PostgreSQL has with the number that its log accounts for. That settles
// the fingerprint's doubts: a TRUNCATE of a partition looks like VACUUM FULL in the catalog, but leaves too few rows.
// The table is counted under a snapshot, and the transactions that this does not see are added from the log. One
// thread.
class PgCensus {
 public:
  // The proof outlives it.
  explicit PgCensus(PgNote::Proof& proof) : proof_(proof) {}

  // To call in the transaction of each reading of the catalog. It scans the table if there is a new doubt, or the proof
  // has no number yet.
  Result<> look(const PgCatalog& catalog, PgConnection& connection, const PgFingerprint::Doubts& doubts);
  // The transaction has inserted so many more rows than it has deleted, after its last TRUNCATE if it `empties`.
  struct Growth {
    std::uint32_t transaction = 0;
    bool empties = false;
    std::int64_t rows = 0;
  };
  void note_commit(Lsn commit, const Growth& growth);
  // All that was committed before `lsn` has been noted. It fails if the numbers differ, and is false if it is too
  // early.
  Result<bool> settle(Lsn lsn, const PgTable& table);

 private:
  struct Count {
    std::int64_t rows = 0;
    PgSnapshot snapshot;
    Lsn end = 0;  // All that the snapshot sees lies before.
    PgFingerprint::Doubts doubts;
  };

  PgNote::Proof& proof_;
  std::optional<Count> count_;
  std::vector<Growth> unseen_;  // The log has a commit before other sessions see it.
  PgSnapshot seen_;             // Of the last look.
};

}  // namespace th::follow
