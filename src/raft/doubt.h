#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>

#include "raft/messages.h"

namespace th::raft {

// Finds out what a replica may have promised on a disk that it can no longer trust.
//
// With voters A, B and C, let A and B acknowledge a write and restore B from an old copy: B and C would elect a leader
// without the write. Each lost vote or acknowledgement went to some voter, which remembers its term and its entry. So
// B asks all of them, and then acts as if it had voted in the highest term and held the longest log.
class Doubt {
 public:
  // `own` is what this replica would answer itself.
  Doubt(Member self, std::uint64_t nonce, Term term, const Answer& own);

  std::uint64_t nonce() const { return nonce_; }
  // Ignores an answer to an earlier question.
  void take(Member from, Term term, const Answer& answer);
  // A replica that makes contact is asked too. It may know later voters, when those known here have all left.
  void hear_from(Member other) { callers_.insert(other); }
  std::set<Member> take_callers() { return std::exchange(callers_, {}); }

  // The voters whose answer is missing, but for those declared lost.
  std::vector<Member> awaited(std::span<const Member> lost) const;
  // Whom to ask now. A learner asks again those who have answered, until they show a working leader.
  std::vector<Member> to_ask(std::span<const Member> lost) const;
  bool resolved(std::span<const Member> lost) const;

  Term highest_term() const { return highest_term_; }
  Position highest_position() const { return highest_position_; }
  // Among the replicas whose acknowledgement can have decided a commit.
  Position longest_log() const;

 private:
  std::vector<Member> voters() const;
  bool confirmed_as_learner() const;

  Member self_;
  std::uint64_t nonce_;
  std::map<Member, Answer> answers_;
  std::set<Member> callers_;
  Term highest_term_;
  Position highest_position_;
};

}  // namespace th::raft
