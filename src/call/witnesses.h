#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "shard/run/protocol.h"

namespace th {

// The fence of a wave that visits nearly every host, at no cost in messages. Loop thread only.
//
// Such a wave carries a poll, numbered after its calls were accepted. Each host answers with the terms that it knows,
// and a leader adds its voters. Leaders scan without asking anyone, and their reports wait here until, in that poll or
// a later one, the leader has named its voters and a majority of them knew no higher term.
//
// Say A leads in term 5 with voters {A, B, C}. Its report of poll 9 passes once A and C have said "5" in poll 9. Had B
// been elected in term 6 before the call, C would have voted for it and said "6".
//
// A witness also names the leader that it follows, in the generation that it knows, and counts only for that one. In a
// round it would ignore a leader whose folder has since run elsewhere, and so it must here.
class Witnesses {
 public:
  // `release` gets each report back, and whether it passed. It must not call this object.
  Witnesses(Env& env, Fn<void(std::shared_ptr<Report>, bool passed)> release);

  struct Opened {
    PollId id;
    Instant at;
  };
  Opened open_poll() { return {last_poll_ = last_poll_.next(), env_.loop.now()}; }
  void take(const Testimony& testimony);
  void hold(std::shared_ptr<Report> report, Opened poll, Instant now);
  // Whether this partition has had a majority in one of the last few polls, so that its next report is likely to pass.
  bool is_heard(PartitionId partition) const;
  // Releases the reports that are decided, and those whose witnesses are overdue.
  void review();

 private:
  struct Word {
    Member witness;
    Term term;
    PollId poll;
    Incarnation leader;
  };
  struct Reign {
    Term term;
    PollId confirmed;  // The latest poll that showed the term to be current.
  };
  struct Held {
    std::shared_ptr<Report> report;
    PollId poll;
    Instant overdue_at;
    std::size_t passed = 0;  // Of its covered partitions.
  };
  struct Slot {
    Reign latest;  // In which a node said that it leads.
    Reign former;  // For reports that were slower than a hand-over.
    PollId led;    // The latest poll in which the latest leader named its voters.
    Incarnation leader;
    absl::InlinedVector<Member, 3> voters;
    absl::InlinedVector<Word, 3> words;  // The latest of each witness.
    std::vector<Held> held;              // This is the first of their partitions that has not passed.
  };

  Slot& slot_of(PartitionId partition);
  void make_due(Slot& slot);
  static void note(Slot& slot, Word word);
  static void count(Slot& slot);
  std::optional<bool> judge(Held& held, Instant now);

  Env& env_;
  Fn<void(std::shared_ptr<Report>, bool)> release_;
  const PollId first_poll_;  // Random, so that testimony for an earlier run of this node counts for nothing.
  PollId last_poll_ = first_poll_;
  std::vector<Slot> slots_;
  std::vector<Held> due_;                      // To be judged: they are new, or there is news of their slots.
  Instant first_overdue_at_ = Instant::max();  // No later than that of any report in a slot.
};

}  // namespace th
