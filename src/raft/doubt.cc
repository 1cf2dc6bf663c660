#include "raft/doubt.h"

namespace th::raft {

Doubt::Doubt(Member self, Term term, const Answer& own, Reach reach)
    : self_(self),
      nonce_(own.nonce),
      reach_(reach),
      answers_{{self, own}},
      highest_term_(term),
      highest_position_(own.last) {}

void Doubt::take(Member from, Term term, const Answer& answer) {
  if (answer.nonce != nonce_) return;
  answers_[from] = answer;
  highest_term_ = std::max(highest_term_, term);
  highest_position_ = std::max(highest_position_, answer.last);
}

const Answer* Doubt::fresh_answer(Member from) const {
  const auto found = answers_.find(from);
  return found != answers_.end() && found->second.nonce == nonce_ ? &found->second : nullptr;
}

// A leader whose quorum holds an entry of its term has made every earlier promise to or by a non-voter worthless.
const Answer* Doubt::working_leader() const {
  const auto follows = [&](Member voter) {
    const Answer* answer = fresh_answer(voter);
    return answer != nullptr && !answer->in_doubt && answer->last.term == highest_term_;
  };
  for (const auto& [member, answer] : answers_) {
    if (answer.leading && follows(member) && answer.latest.members.is_quorum(follows)) return &answer;
  }
  return nullptr;
}

const Configuration& Doubt::newest_settled() const {
  return std::ranges::max_element(answers_, {}, [](const auto& one) { return one.second.settled.index; })
      ->second.settled;
}

// Those of the newest committed configuration, and of any later one. A learner may be a voter in a log not seen yet. A
// member that a committed configuration dropped can neither win with a lost vote nor commit with a lost
// acknowledgement.
std::set<Member> Doubt::named_members() const {
  const Configuration& settled = newest_settled();
  std::set<Member> named;
  const auto add = [&](const Configuration& one) {
    std::ranges::copy(one.members.all(), std::inserter(named, named.end()));
  };
  add(settled);
  for (const auto& [member, answer] : answers_) {
    if (answer.latest.index > settled.index) add(answer.latest);
  }
  return named;
}

std::set<Member> Doubt::needed(const Roster& roster) const {
  std::set<Member> members;
  const auto add = [&](const std::vector<Member>& more) { members.insert(more.begin(), more.end()); };
  if (const Answer* leader = working_leader()) {
    add(leader->settled.members.voters);
    add(leader->latest.members.voters);
    // So a learner that replaces a dead voter need not wait for that voter.
    if (!members.contains(self_)) return {};
  } else {
    members = named_members();
    add(roster.holders);
    if (reach_ == Reach::everyone) add(roster.everyone);
  }
  // No earlier or later disk of this node can answer while this one runs, but only a named one can hold a promise.
  std::erase_if(members, [&](Member member) {
    const bool gone = reach_ == Reach::everyone ? roster.is_given_up(member) : roster.is_lost(member);
    return member == self_ || gone || (member.node == self_.node && !named_members().contains(member));
  });
  return members;
}

std::vector<Member> Doubt::awaited(const Roster& roster) const {
  std::vector<Member> missing;
  std::ranges::copy_if(needed(roster), std::back_inserter(missing), [&](Member one) { return !fresh_answer(one); });
  return missing;
}

std::vector<Member> Doubt::to_ask(const Roster& roster) const {
  std::set<Member> asked = needed(roster);
  std::ranges::copy_if(callers_, std::inserter(asked, asked.end()), [&](Member one) { return !fresh_answer(one); });
  if (working_leader()) std::erase_if(asked, [&](Member one) { return fresh_answer(one); });
  return {asked.begin(), asked.end()};
}

bool Doubt::round_is_complete(const Roster& roster) const {
  return awaited(roster).empty() &&
         (working_leader() || (roster.heard && !named_members().empty() && !awaits_word(roster)));
}

bool Doubt::awaits_word(const Roster& roster) const {
  const std::vector<Member>& voters = newest_settled().members.voters;
  return roster.are_too_few && !voters.empty() && roster.are_too_few(voters);
}

bool Doubt::all_answered_before(const Roster& roster) const {
  return std::ranges::includes(answered_before_, needed(roster));
}

void Doubt::begin_round(std::uint64_t nonce) {
  for (const auto& [member, answer] : answers_) answered_before_.insert(member);
  nonce_ = nonce;
}

// No commit rests on a replica that takes itself for a learner.
Position Doubt::longest_log() const {
  Position longest;
  for (const auto& [member, answer] : answers_) {
    const bool voter = answer.settled.members.has_voter(member) || answer.latest.members.has_voter(member);
    if (voter) longest = std::max(longest, answer.held);
  }
  return longest;
}

bool Doubt::is_voter_still() const {
  const Configuration& settled = newest_settled();
  return settled.index <= answers_.at(self_).latest.index || settled.members.has_voter(self_);
}

}  // namespace th::raft
