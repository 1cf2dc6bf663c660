#pragma once

#include <deque>

#include "base/ids.h"
#include "base/types.h"

namespace th::replica {

// When the senders of a leader's unapplied entries give up on them.
//
// A leader cannot take back what it has logged. Say entry 8 is due at 200 ms and is still not applied at 300 ms. A
// read that went ahead without it would tell its sender that it had failed, and it could commit all the same. So such a
// read waits for entry 8. A read at 100 ms does not.
class Deadlines {
 public:
  // Indexes rise from call to call.
  void add(LogIndex index, Instant deadline);
  void forget_through(LogIndex index);
  void clear() { entries_.clear(); }

  Instant earliest() const { return entries_.empty() ? Instant::max() : entries_.front().deadline; }
  // The last entry whose deadline has been reached, or zero.
  LogIndex last_overdue(Instant now) const;

 private:
  struct Entry {
    LogIndex index;
    Instant deadline;
  };

  // Both fields rise. Waiting for an entry covers those before it, so one with no earlier deadline is left out.
  std::deque<Entry> entries_;
};

}  // namespace th::replica
