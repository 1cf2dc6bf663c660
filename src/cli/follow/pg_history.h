#pragma once

#include "cli/follow/pg_messages.h"
#include "cli/follow/pg_note.h"

namespace th::follow {

// Tells a server that has been restarted from one that has been restored, whose log may have grown past the table's
// position again. The same log has the witness, and after it no change of the table before that position. It is pure.
class PgHistory {
 public:
  // A slot that starts after the witness was released by a follower which had read that.
  PgHistory(std::uint32_t table, PgWitness witness, Lsn position, Lsn slot_start);

  // From where it must be given the log.
  Lsn start() const { return start_; }
  // True once the log has proved to be the same. It fails with gone_back() if it is another.
  Result<bool> take(const pg::Message& message);

 private:
  Result<bool> reach(Lsn lsn) const;

  std::uint32_t table_;
  PgWitness witness_;
  Lsn position_;
  Lsn start_;
  bool awaits_witness_;
  pg::Begin begin_;
  bool is_in_transaction_ = false;
};

}  // namespace th::follow
