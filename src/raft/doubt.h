#pragma once

#include <map>
#include <set>
#include <utility>

#include "raft/messages.h"

namespace th::raft {

// Finds out what a replica may have promised on a disk that it can no longer trust. journal/doubt-and-swaps.md has the
// argument.
//
// With voters A, B and C, let A and B acknowledge a write and restore B from an old copy: B and C would elect a leader
// without the write. Each lost vote or acknowledgement went to some member, which remembers its term and its entry. So
// B asks all of them, and then acts as if it had voted in the highest term and held the longest log.
//
// B's disk may not know the present members, so it also asks those of the Roster. And it asks twice: a leader counts
// B's lost acknowledgements until it hears the question, so only later answers show all that they helped to commit.
class Doubt {
 public:
  // Whom of the Roster to await.
  enum class Reach : std::uint8_t { holders, everyone };

  // `own` is what this replica would answer itself, and has the first round's nonce.
  Doubt(Member self, Term term, const Answer& own, Reach reach);

  std::uint64_t nonce() const { return nonce_; }
  Reach reach() const { return reach_; }
  // Ignores an answer to an earlier question.
  void take(Member from, Term term, const Answer& answer);
  // A replica that makes contact is asked too. It may know later voters, when those known here have all left.
  void hear_from(Member other) { callers_.insert(other); }
  std::set<Member> take_callers() { return std::exchange(callers_, {}); }

  // Those whose answer to this round is missing.
  std::vector<Member> awaited(const Roster& roster) const;
  // Whom to ask now. Those who have answered are asked again while a working leader could shorten the wait.
  std::vector<Member> to_ask(const Roster& roster) const;
  bool round_is_complete(const Roster& roster) const;
  // Whether the answers cannot end the doubt. Learners and holders do not count: voters go on without them, so one that
  // has slept since knows no more than an old disk.
  bool awaits_word(const Roster& roster) const;
  // If not, a complete round must be followed by another.
  bool all_answered_before(const Roster& roster) const;
  void begin_round(std::uint64_t nonce);

  Term highest_term() const { return highest_term_; }
  Position highest_position() const { return highest_position_; }
  // Among the replicas whose acknowledgement can have decided a commit.
  Position longest_log() const;
  // Whether no committed configuration has dropped this replica since the latest in its log.
  bool is_voter_still() const;

 private:
  const Answer* fresh_answer(Member from) const;
  const Answer* working_leader() const;
  const Configuration& newest_settled() const;
  std::set<Member> named_members() const;
  std::set<Member> needed(const Roster& roster) const;

  Member self_;
  std::uint64_t nonce_;
  Reach reach_;
  std::map<Member, Answer> answers_;  // The latest of each, of whatever round.
  std::set<Member> answered_before_;
  std::set<Member> callers_;
  Term highest_term_;
  Position highest_position_;
};

}  // namespace th::raft
