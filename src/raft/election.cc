// How a Raft without a leader gets one: doubt, pre-vote and vote.

#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "base/contains.h"
#include "raft/raft.h"
#include "raft/reigns.h"

namespace th::raft {

void Raft::campaign() {
  constexpr std::uint32_t kTriesPerInquiry = 4;
  constexpr std::uint32_t kTriesPerReview = 16;
  if (state_.set_aside) return;
  if (!leader_.node && ++tries_ % kTriesPerInquiry == 0) inquire(log_.configuration());
  if (state_.in_doubt) return ask_questions();
  if (leader_.node) return;
  // A floor may name an entry that only one replica had, and has since lost: then no log would ever reach it. If no
  // voter holds an entry, it was never committed, or else a majority has lost it.
  const bool reviews_floor = tries_ % kTriesPerReview == 0 && state_.floor > log_.last();
  if (reviews_floor || (stranded() && !may_rescue_ && !doubt_)) open_doubt();
  ask_questions();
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
  if (leader_.node && members().voters != std::vector{self_}) return;
  for (const Member member : others) send(member, Inquiry{});
}

bool Raft::may_vote_for(Position last) const { return !state_.in_doubt && last >= log_.last() && last >= state_.floor; }

// If this replica is a voter, and no quorum is left without the `gone`, returns the disks whose writes a rescue may
// lose.
//
// Voters that the catalog does not name have slept through their removal, and their rows may be of any age. So a
// survivor must be named, but it need not be this one: the vote of that survivor shows that this log is no older than
// its own.
std::optional<std::set<Member>> Raft::losses(const std::vector<Member>& gone) const {
  const auto survives = [&](Member voter) { return !contains(gone, voter); };
  const auto is_surviving_holder = [&](Member voter) { return survives(voter) && contains(roster_.holders, voter); };
  if (!roster_.holders.empty() && std::ranges::none_of(members().voters, is_surviving_holder)) return std::nullopt;
  if (!members().has_voter(self_) || !survives(self_) || members().is_quorum(survives)) return std::nullopt;

  // A holder may have become a voter in entries that this log lacks.
  std::set<Member> disks(members().voters.begin(), members().voters.end());
  disks.insert(roster_.holders.begin(), roster_.holders.end());
  std::erase_if(disks, survives);
  // So may an earlier disk of its node, unless this log has that disk or a later one.
  std::set<NodeId> known{self_.node};
  for (const Member holder : roster_.holders) {
    if (members().has(holder)) known.insert(holder.node);
  }
  for (const Member disk : roster_.replaced | std::views::reverse) {
    if (members().has_voter(disk)) known.insert(disk.node);
    if (!known.contains(disk.node)) disks.insert(disk);
  }
  return disks;
}

// Two commands never add up to a rescue: each may be a mistake that costs nothing by itself.
bool Raft::is_one_loss(const std::set<Member>& disks) const {
  return disks.size() == 1 || std::ranges::any_of(roster_.declarations, [&](const std::vector<Member>& declared) {
           return std::ranges::all_of(disks, [&](Member member) { return contains(declared, member); });
         });
}

bool Raft::stranded() const {
  const std::optional<std::set<Member>> disks = losses(roster_.given_up);
  return disks && is_one_loss(*disks);
}

std::set<Member> Raft::undeclared() const {
  const std::optional<std::set<Member>> disks = leader_.node ? std::nullopt : losses(roster_.lost);
  return disks && !is_one_loss(*disks) ? *disks : std::set<Member>();
}

// Returns whether the votes elect this replica: a quorum that includes its own, or in a rescue all that are left.
bool Raft::count(std::vector<Member>& votes, Member from) const {
  const auto voted = [&](Member voter) { return std::ranges::count(votes, voter) != 0; };
  if (members().has_voter(from) && !voted(from)) votes.push_back(from);
  if (!voted(self_)) return false;
  const auto voted_or_lost = [&](Member voter) { return voted(voter) || roster_.is_given_up(voter); };
  return members().is_quorum(voted) || (may_rescue_ && std::ranges::all_of(members().voters, voted_or_lost));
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

std::vector<Member> Raft::line_of_succession() const {
  std::vector<Member> line = members().voters;
  std::ranges::stable_sort(line, {}, [this](Member voter) { return std::ranges::find(roster_.holders, voter); });
  return line;
}

// Two equal replicas that start together would split the vote, so the first in line stands. Only on its first try: it
// may be unable to win.
bool Raft::yields_to(Member rival, Position last) const {
  if (role_ != Role::pre_candidate || tries_ > 1 || last > log_.last()) return true;
  const std::vector<Member> line = line_of_succession();
  return std::ranges::find(line, rival) < std::ranges::find(line, self_);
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
  observe(Term(state_.term.value + (may_rescue_ ? kTermsSkippedByRescue : 1)));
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
  led_alone_ = members().voters.size() == 1;
  set_leader(self_);
  match_followers_to_members();
  Membership next = members();
  if (!next.is_quorum([&](Member voter) { return contains(votes_, voter); })) {
    TH_PROBE("raft.rescued");
    next = {.reigns = next.reigns};
    for (const Member voter : members().voters) (roster_.is_given_up(voter) ? ousted_ : next.voters).push_back(voter);
  }
  // Doubt leaves the floor at the end of the log. A disk that has proved itself since its last entry begins no fork.
  const bool may_fork = next != members() || next.reigns.empty() || state_.floor >= log_.last();
  const bool begins_reign = next.voters.size() == 1 && may_fork;
  if (begins_reign) add_reign(next.reigns, {log_.last_index().next(), ++nonce_});
  const bool changed = begins_reign || next != members();
  append(Entry::of(state_.term, changed, changed ? encode(next) : Bytes()));
  match_followers_to_members();
  term_start_ = log_.last_index();
}

void Raft::begin_doubt() {
  if (role_ != Role::follower || standing_) resign();
  outbox_.clear();
  held_.clear();
  owes_ack_ = ack_awaited_ = false;
  may_rescue_ = false;
  state_.in_doubt = true;
  change_state();
  if (state_.set_aside) return doubt_.reset();
  // It does not end here, even for a sole voter: at a start, the owner has yet to give the roster.
  open_doubt();
  for (const Member member : doubt_->to_ask(roster_)) send(member, question());
}

void Raft::set_roster(Roster roster) {
  if (roster.lost != roster_.lost || roster.given_up != roster_.given_up || roster.everyone != roster_.everyone ||
      roster.declarations != roster_.declarations || roster.replaced != roster_.replaced) {
    may_rescue_ = false;
    if (!state_.in_doubt) doubt_.reset();
  }
  roster_ = std::move(roster);
  if (!doubt_) return;
  const std::uint64_t round = doubt_->nonce();
  try_to_end_doubt();
  if (doubt_ && doubt_->nonce() != round) ask_questions();
}

std::vector<Member> Raft::awaited() const { return doubt_ ? doubt_->awaited(roster_) : std::vector<Member>(); }

Question Raft::question() const {
  return {doubt_->nonce(), doubt_->reach() == Doubt::Reach::everyone ? roster_.given_up : std::vector<Member>()};
}

void Raft::ask_questions() {
  try_to_end_doubt();
  if (!doubt_) return;
  std::vector<Member> asked = doubt_->to_ask(roster_);
  if (last_leader_.node && !std::ranges::count(asked, last_leader_)) asked.push_back(last_leader_);
  for (const Member member : asked) send(member, question());
}

void Raft::on(Member from, Term /*term*/, const Question& question) {
  tell_if_removed(from);
  forget(from);
  send_after_sync(from, describe(question.nonce));
}

void Raft::on(Member from, Term term, const Answer& answer) {
  if (!doubt_) return;
  const std::uint64_t round = doubt_->nonce();
  const std::vector<Member> known = awaited();
  // A fork's log would make a floor that no sound replica reaches. It counts as if it were set aside already.
  const bool is_fork = answer.latest.members.voters == std::vector{from} && contradicts(answer.held, answer.latest) &&
                       prevails_over(from, 1);
  doubt_->take(from, is_fork ? Term() : term, is_fork ? Answer{.nonce = answer.nonce, .in_doubt = true} : answer);
  try_to_end_doubt();
  if (doubt_ && doubt_->nonce() != round) return ask_questions();
  for (const Member member : awaited()) {
    if (!std::ranges::count(known, member)) send(member, question());
  }
}

void Raft::open_doubt() {
  const std::set<Member> callers = doubt_ ? doubt_->take_callers() : std::set<Member>();
  const auto reach = !state_.in_doubt && stranded() ? Doubt::Reach::everyone : Doubt::Reach::holders;
  ++nonce_;
  doubt_.emplace(self_, state_.term, describe(nonce_), reach);
  for (const Member caller : callers) doubt_->hear_from(caller);
}

void Raft::end_review() {
  const Doubt review = *std::exchange(doubt_, std::nullopt);
  const Position longest = review.longest_log();
  may_rescue_ = review.reach() == Doubt::Reach::everyone && longest <= log_.last() && review.is_voter_still();
  if (longest >= state_.floor) return;
  TH_PROBE("raft.floor_lowered");
  state_.floor = longest;
  change_state();
}

void Raft::try_to_end_doubt() {
  if (!doubt_ || !doubt_->round_is_complete(roster_)) return;
  if (!doubt_->all_answered_before(roster_)) return doubt_->begin_round(++nonce_);
  if (!state_.in_doubt) return end_review();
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

void Raft::on(Member from, Term term, const Removed& removed) {
  if (state_.set_aside) return;
  if (contradicts(removed.commit, removed.by)) {
    if (removed.commit.index) on_other_history(from, term, removed);
    return;
  }
  if (leader_.node) return;
  if (removed.by.members.has(self_) || !removed.whole) {
    if (removed.by.index > inquired_) inquire(removed.by);
    return;
  }
  const LogIndex own = log_.configuration().index;
  const bool superseded = own > commit_ && removed.commit > log_.position(own);
  if (removed.by.index >= own || superseded) removed_by_ = removed.by;
}

}  // namespace th::raft
