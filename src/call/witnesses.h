#pragma once

#include <list>
#include <vector>

#include "shard/protocol.h"

namespace th {

// The fence of a wave that visits nearly every host, at no cost in messages. Loop thread only.
//
// Such a wave carries a poll, numbered after its calls were accepted. Each host answers with the terms that it knows,
// and a leader adds its voters. Leaders scan without asking anyone, and their reports wait here until, in that poll or
// a later one, the leader has named its voters and a majority of them knew no higher term.
//
// Say A leads in term 5 with voters {A, B, C}. Its report of poll 9 passes once A and C have said "5" in poll 9. Had B
// been elected in term 6 before the call, C would have voted for it and said "6".
class Witnesses {
 public:
  // `release` gets each report back, and whether it passed. It may call hold().
  Witnesses(Env& env, Fn<void(Report, bool passed)> release);

  PollId open_poll() { return last_poll_ = last_poll_.next(); }
  void take(const Testimony& testimony);
  void hold(Report report, PollId poll) { held_.push_back({std::move(report), poll, env_.loop.now()}); }
  // Releases the reports that are decided, and those that have waited for Limits::fence_patience.
  void review();

 private:
  struct Word {
    Member witness;
    Term term;
    PollId poll;
  };
  struct Slot {
    Term term;         // The latest in which a node said that it leads.
    PollId confirmed;  // The latest poll that showed that term to be current.
    PollId led;        // The latest poll in which that leader named its voters.
    std::vector<Member> voters;
    std::vector<Word> words;  // The latest of each witness.
  };
  struct Held {
    Report report;
    PollId poll;
    Instant since;
    std::size_t passed = 0;  // Of its covered partitions.
  };

  Slot& slot_of(PartitionId partition);
  static void note(Slot& slot, Word word);
  static void count(Slot& slot);
  std::optional<bool> judge(Held& held, Instant now);

  Env& env_;
  Fn<void(Report, bool)> release_;
  const PollId first_poll_;  // Random, so that testimony for an earlier run of this node counts for nothing.
  PollId last_poll_ = first_poll_;
  std::vector<Slot> slots_;
  std::list<Held> held_;
};

}  // namespace th
