// How a Raft without a leader gets one: doubt, pre-vote and vote.

#include "base/check.h"
#include "raft/raft.h"

namespace th::raft {

void Raft::campaign() {
  constexpr std::uint32_t kTriesPerInquiry = 4;
  constexpr std::uint32_t kTriesPerFloorReview = 16;
  if (!leader_.node && ++tries_ % kTriesPerInquiry == 0) inquire(log_.configuration());
  if (state_.in_doubt) return ask_questions();
  if (leader_.node) return;
  // A floor may name an entry that only one replica had, and has since lost: then no log would ever reach it. If no
  // voter holds an entry, it was never committed, or else a majority has lost it.
  if (tries_ % kTriesPerFloorReview == 0 && state_.floor > log_.last()) ask_afresh();
  if (members().has_voter(self_) && may_vote_for(log_.last())) seek_pre_votes();
}

// The group may have moved on without this replica, and any member that it knows of may be the only one left to say so.
void Raft::inquire(const Configuration& among) {
  inquired_ = among.index;
  for (const Member member : among.members.all()) {
    if (member != self_) send(member, Inquiry{});
  }
  if (last_leader_.node && last_leader_ != self_ && !among.members.has(last_leader_)) send(last_leader_, Inquiry{});
}

void Raft::ask_if_removed(const std::vector<Member>& others) {
  if (leader_.node) return;
  for (const Member member : others) send(member, Inquiry{});
}

bool Raft::may_vote_for(Position last) const { return !state_.in_doubt && last >= log_.last() && last >= state_.floor; }

// Returns whether the votes are a majority that includes this replica's own.
bool Raft::count(std::vector<Member>& votes, Member from) const {
  if (members().has_voter(from) && !std::ranges::count(votes, from)) votes.push_back(from);
  return votes.size() >= members().majority() && std::ranges::count(votes, self_);
}

void Raft::seek_pre_votes() {
  role_ = Role::pre_candidate;
  pre_votes_.clear();
  ++pre_vote_serial_;
  if (count(pre_votes_, self_)) return seek_votes();
  for (const Member voter : members().voters) {
    if (voter != self_) send(voter, PreVote{log_.last(), pre_vote_serial_});
  }
}

// Two equal replicas that start together would split the vote, so the one listed first stands. Only on its first try:
// it may be unable to win.
bool Raft::yields_to(Member rival, Position last) const {
  if (role_ != Role::pre_candidate || tries_ > 1 || last > log_.last()) return true;
  return std::ranges::find(members().voters, rival) < std::ranges::find(members().voters, self_);
}

// A spare follower is often behind. When it is the first to stand, the next need not wait for its own turn.
void Raft::stand_for_better_log(Term term, Position rival) {
  const bool first_try = role_ == Role::follower && tries_ == 0 && !has_yielded_ && log_.last().term == state_.term;
  if (!first_try || term != state_.term || rival >= log_.last() || last_leader_ == self_ || state_.in_doubt) return;
  TH_PROBE("raft.stood_for_better_log");
  pause_ = std::max(pause_, Pause::brief);
  campaign();
}

void Raft::on(Member from, Term term, const PreVote& request) {
  tell_if_removed(from);
  if (term < state_.term) return send(from, NewerTerm{});
  if (leader_.node) return;
  if (!may_vote_for(request.last) || !yields_to(from, request.last)) {
    // The rival has lost the leader too, so it may now grant what it did not before.
    if (role_ == Role::pre_candidate && !request.retort) send(from, PreVote{log_.last(), pre_vote_serial_, true});
    return stand_for_better_log(term, request.last);
  }
  if (role_ == Role::pre_candidate) role_ = Role::follower;
  if (!std::exchange(has_yielded_, true)) pause_ = std::max(pause_, Pause::brief);
  send_after_sync(from, PreVoteGranted{request.serial});
}

void Raft::on(Member from, Term /*term*/, const PreVoteGranted& grant) {
  if (role_ == Role::pre_candidate && grant.serial == pre_vote_serial_ && count(pre_votes_, from)) seek_votes();
}

// The requests wait for the sync, so that a voter in doubt can learn from the candidate of any vote that it gave.
void Raft::seek_votes() {
  observe(state_.term.next());
  role_ = Role::candidate;
  standing_ = true;
  state_.vote = self_;
  votes_.clear();
  for (const Member voter : members().voters) {
    if (voter != self_) send_after_sync(voter, Vote{log_.last()});
  }
}

void Raft::on(Member from, const Vote& request) {
  if ((state_.vote.node && state_.vote != from) || !may_vote_for(request.last)) return;
  if (state_.vote != from) {
    state_.vote = from;
    change_state();
  }
  role_ = Role::follower;
  pause_ = Pause::full;
  send_after_sync(from, VoteGranted{});
}

void Raft::on(Member from, const VoteGranted& /*grant*/) {
  if (standing_ && count(votes_, from)) take_office();
}

void Raft::on(Member /*from*/, const TakeOver& /*request*/) {
  if (leading() || !members().has_voter(self_) || !may_vote_for(log_.last())) return;
  seek_votes();
  handed_term_ = state_.term;
}

void Raft::take_office() {
  role_ = Role::leader;
  standing_ = false;
  acknowledged_ = {};
  set_leader(self_);
  match_followers_to_members();
  append(Entry::of(state_.term, false, {}));
  term_start_ = log_.last_index();
}

void Raft::begin_doubt() {
  if (role_ != Role::follower || standing_) resign();
  outbox_.clear();
  held_.clear();
  owes_ack_ = ack_awaited_ = false;
  state_.in_doubt = true;
  change_state();
  ask_afresh();
}

void Raft::set_lost(std::vector<Member> lost) {
  lost_ = std::move(lost);
  try_to_end_doubt();
}

std::vector<Member> Raft::awaited() const { return doubt_ ? doubt_->awaited(lost_) : std::vector<Member>(); }

void Raft::ask_questions() {
  try_to_end_doubt();
  if (!doubt_) return;
  std::vector<Member> asked = doubt_->to_ask(lost_);
  if (last_leader_.node && !std::ranges::count(asked, last_leader_)) asked.push_back(last_leader_);
  for (const Member member : asked) send(member, Question{doubt_->nonce()});
}

void Raft::on(Member from, Term /*term*/, const Question& question) {
  tell_if_removed(from);
  forget(from);
  send_after_sync(from, describe(question.nonce));
}

void Raft::on(Member from, Term term, const Answer& answer) {
  if (!doubt_) return;
  const std::vector<Member> known = awaited();
  doubt_->take(from, term, answer);
  try_to_end_doubt();
  for (const Member voter : awaited()) {
    if (!std::ranges::count(known, voter)) send(voter, Question{doubt_->nonce()});
  }
}

void Raft::ask_afresh() {
  const std::set<Member> callers = doubt_ ? doubt_->take_callers() : std::set<Member>();
  ++nonce_;
  doubt_.emplace(self_, nonce_, state_.term, describe(nonce_));
  for (const Member caller : callers) doubt_->hear_from(caller);
  ask_questions();
}

void Raft::try_to_end_doubt() {
  if (!doubt_ || !doubt_->resolved(lost_)) return;
  if (!state_.in_doubt) {
    const Position longest = std::exchange(doubt_, std::nullopt)->longest_log();
    if (longest >= state_.floor) return;
    TH_PROBE("raft.floor_lowered");
    state_.floor = longest;
    return change_state();
  }
  TH_PROBE("raft.doubt_ended");
  observe(doubt_->highest_term());
  state_.vote = self_;
  state_.floor = std::max(state_.floor, doubt_->highest_position());
  state_.in_doubt = false;
  change_state();
  doubt_.reset();
  tries_ = 0;
  pause_ = Pause::brief;
}

void Raft::tell_if_removed(Member sender) {
  const Configuration& settled = settled_configuration();
  if (settled.index && !settled.members.has(sender) && !members().has(sender)) {
    send(sender, Removed{settled, log_.position(commit_)});
  }
}

void Raft::on(Member from, Term /*term*/, const Inquiry& /*inquiry*/) { tell_if_removed(from); }

void Raft::on(Member /*from*/, Term /*term*/, const Removed& removed) {
  if (leader_.node) return;
  if (removed.by.members.has(self_)) {
    if (removed.by.index > inquired_) inquire(removed.by);
    return;
  }
  const LogIndex own = log_.configuration().index;
  const bool superseded = own > commit_ && removed.commit > log_.position(own);
  if (removed.by.index >= own || superseded) removed_by_ = removed.by;
}

}  // namespace th::raft
