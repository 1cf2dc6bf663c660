#include "raft/doubt.h"

#include <set>

namespace th::raft {

Doubt::Doubt(Member self, std::uint64_t nonce, Term term, const Answer& own)
    : self_(self), nonce_(nonce), answers_{{self, own}}, highest_term_(term), highest_position_(own.last) {}

void Doubt::take(Member from, Term term, const Answer& answer) {
  if (answer.nonce != nonce_) return;
  answers_[from] = answer;
  highest_term_ = std::max(highest_term_, term);
  highest_position_ = std::max(highest_position_, answer.last);
}

// Those of the newest committed configuration, and of any later one. A voter that a committed configuration dropped
// can neither win with a lost vote nor commit with a lost acknowledgement.
std::vector<Member> Doubt::voters() const {
  const Configuration* settled = &answers_.at(self_).settled;
  for (const auto& [member, answer] : answers_) {
    if (answer.settled.index > settled->index) settled = &answer.settled;
  }
  std::set<Member> named(settled->members.voters.begin(), settled->members.voters.end());
  for (const auto& [member, answer] : answers_) {
    const std::vector<Member>& later = answer.latest.members.voters;
    if (answer.latest.index > settled->index) named.insert(later.begin(), later.end());
  }
  return {named.begin(), named.end()};
}

std::vector<Member> Doubt::awaited(std::span<const Member> lost) const {
  std::vector<Member> missing = voters();
  std::erase_if(missing, [&](Member voter) { return answers_.contains(voter) || std::ranges::count(lost, voter); });
  return missing;
}

std::vector<Member> Doubt::to_ask(std::span<const Member> lost) const {
  std::vector<Member> all = voters();
  std::vector<Member> asked = std::ranges::count(all, self_) ? awaited(lost) : all;
  for (const Member caller : callers_) {
    if (!answers_.contains(caller) && !std::ranges::count(all, caller)) asked.push_back(caller);
  }
  return asked;
}

// A leader whose majority holds an entry of its term has made every earlier promise of a non-voter worthless. So a
// learner that replaces a dead voter need not wait for that voter.
bool Doubt::confirmed_as_learner() const {
  return std::ranges::any_of(answers_, [&](const auto& answered) {
    const Answer& leader = answered.second;
    if (!leader.leading || leader.last.term != highest_term_) return false;
    if (leader.latest.members.has_voter(self_) || leader.settled.members.has_voter(self_)) return false;
    const auto following = std::ranges::count_if(leader.latest.members.voters, [&](Member voter) {
      const auto found = answers_.find(voter);
      return found != answers_.end() && !found->second.in_doubt && found->second.last.term == highest_term_;
    });
    return static_cast<std::size_t>(following) >= leader.latest.members.majority();
  });
}

// A learner never stands, so a floor that only its log reaches would stop every election. No commit rests on it: until
// its promotion is committed, a leader needs a majority of the earlier voters too.
Position Doubt::longest_log() const {
  Position longest;
  for (const auto& [member, answer] : answers_) {
    const bool voter = answer.settled.members.has_voter(member) || answer.latest.members.has_voter(member);
    if (voter) longest = std::max(longest, answer.held);
  }
  return longest;
}

bool Doubt::resolved(std::span<const Member> lost) const {
  return (!voters().empty() && awaited(lost).empty()) || confirmed_as_learner();
}

}  // namespace th::raft
