// How a Raft tells that another replica has another history, and which of the two gives way.

#include "raft/raft.h"
#include "raft/reigns.h"

namespace th::raft {

bool Raft::contradicts(Position position) const {
  if (position.index > commit_) return position.term < log_.position(commit_).term;
  return position.index < log_.base().index ? position.term > log_.base().term : !log_.contains(position);
}

// A reign is final as soon as it is in a log, as its voter needs nobody to commit it. An only voter that cannot be
// shown to share the other's history counts as forked, since its writes may be nowhere else.
bool Raft::contradicts(const Reigns& reigns, LogIndex through) const {
  const Reigns& own = members().reigns;
  const LogIndex settled = own.empty() ? commit_ : std::max(commit_, own.back().index);
  const Kinship kinship = compare_reigns(own, reigns, std::min(settled, through));
  return kinship == Kinship::forked || (kinship == Kinship::unknown && members().voters == std::vector{self_});
}

bool Raft::contradicts(Position position, const Configuration& settled) const {
  return contradicts(position) || contradicts(settled.members.reigns, std::max(position.index, settled.index));
}

bool Raft::contradicts(const Append& request) const {
  if (request.reigns && contradicts(*request.reigns, log_.last_index())) return true;
  Position position = request.previous;
  for (const EntryView& entry : request.entries) {
    if (position.index >= commit_ || contradicts(position)) break;
    position = {entry.term, position.index.next()};
  }
  return contradicts(position);
}

// Which of the two histories is the right one cannot be told from here, so nothing is undone.
void Raft::set_aside() {
  state_.set_aside = true;
  begin_doubt();
}

// Whether these are several voters, who need no rescue to go on.
bool Raft::can_go_on(const Membership& group) const {
  return group.voters.size() > 1 && group.is_quorum([&](Member voter) { return !roster_.is_lost(voter); });
}

bool Raft::outnumbers(std::size_t voters) const {
  const Membership& settled = settled_configuration().members;
  return settled.voters.size() > voters && can_go_on(settled);
}

// An only voter elects itself, so its term says nothing. Nor does that of a group which it has grown since. Its history
// gives way to one that more voters keep, and to one that is where the catalog places the group.
bool Raft::prevails_over(Member other, std::size_t its_voters) const {
  return roster_.is_stranger(other) || outnumbers(its_voters);
}

// Whether a history that has reached one term has rightly gone on without entries of the other.
bool Raft::suggests_rescue(Term term, Term other) { return term.value >= other.value + kTermsSkippedByRescue / 2; }

// For a replica that contradicts this one. A voter of this history can have another only if its disk went back, or by a
// rescue.
bool Raft::went_back(Member other, Term term) const {
  const Membership& settled = settled_configuration().members;
  return settled.has_voter(other) && can_go_on(settled) && !suggests_rescue(term, log_.last().term);
}

// The fork may have to be told, as a group that needs its vote has no leader whose entries would show it.
void Raft::show_history(Member other) {
  if (!state_.set_aside) send(other, Removed{settled_configuration(), log_.position(commit_)});
}

// Whether a leader's entries are turned down before its term counts. A fork can make no voter of a sound replica.
bool Raft::rebuffs(Member leader, Term term, const Append& request) const {
  if (request.voters == 0 || !contradicts(request)) return false;
  if (request.voters > 1 && suggests_rescue(term, log_.last().term)) return false;
  return went_back(leader, term) || prevails_over(leader, request.voters);
}

void Raft::on_other_history(Member from, Term term, const Removed& notice) {
  const Membership& theirs = notice.by.members;
  const std::size_t voters = members().voters.size();
  // No leader would ever reach the fork of a group that has left its node.
  const bool is_stray = (leading() || members().voters == std::vector{self_}) && roster_.is_stranger(self_);
  const bool is_outnumbered = members().has_voter(self_) && voters > 1 && voters < theirs.voters.size();
  const bool yields = (theirs.has_voter(self_) || is_outnumbered) && can_go_on(theirs) &&
                      !suggests_rescue(state_.term, notice.commit.term);
  if (is_stray || yields) {
    set_aside();
    // The other voters could go on with the fork by a rescue. Each judges the notice for itself.
    for (const Member voter : members().voters) {
      if (voter != self_) send(voter, notice);
    }
    return;
  }
  if (!theirs.has(self_) && (went_back(from, term) || outnumbers(theirs.voters.size()))) show_history(from);
}

}  // namespace th::raft
