#include "raft/raft.h"

#include "base/check.h"
#include "base/codec.h"

namespace th::raft {

Raft::Raft(Member self, HardState state, Log log, LogIndex commit, std::uint64_t nonce)
    : self_(self),
      state_(state),
      log_(std::move(log)),
      commit_(std::clamp(commit, log_.base().index, log_.last_index())),
      saving_(log_.last_index()),
      durable_(saving_),
      pre_vote_serial_(static_cast<std::uint32_t>(nonce)),
      nonce_(nonce) {
  if (state_.in_doubt && !state_.set_aside) open_doubt();
}

void Raft::found(const std::vector<Member>& voters) {
  TH_CHECK(!log_.last_index());
  observe(Term(1));
  append(Entry::of(Term(1), true, encode(Membership{.voters = voters})));
  commit_ = log_.last_index();
  pause_ = Pause::none;
  if (doubt_) doubt_->take(self_, term(), describe(doubt_->nonce()));
}

void Raft::receive(Member from, Term term, const Body& body) {
  if (doubt_) doubt_->hear_from(from);
  const auto* append = std::get_if<Append>(&body);
  if (append != nullptr && rebuffs(from, term, *append)) return show_history(from);
  std::visit(
      [&]<class Message>(const Message& message) {
        if constexpr (requires { this->on(from, term, message); }) {
          on(from, term, message);  // These kinds leave the term alone.
        } else {
          observe(term);
          if constexpr (!std::is_same_v<Message, NewerTerm>) {
            if (term < state_.term) return send(from, NewerTerm{});
            if (!state_.in_doubt) on(from, message);
          }
        }
      },
      body);
}

void Raft::send(Member to, Body body, bool urgent) { outbox_.push_back({to, state_.term, std::move(body), urgent}); }

void Raft::send_after_sync(Member to, Body body) {
  constexpr std::size_t kMostHeld = 64;  // On a stuck disk the rest are lost, as any message may be.
  if (!awaits_sync()) return send(to, std::move(body));
  if (held_.size() < kMostHeld) held_.push_back({version_, {to, state_.term, std::move(body)}});
}

void Raft::change_state() {
  state_version_ = ++version_;
  ++shape_;
}

void Raft::set_leader(Member leader) {
  if (leader == leader_) return;
  leader_ = leader;
  ++shape_;
  if (!leader.node) return;
  last_leader_ = leader;
  tries_ = 0;
  has_yielded_ = false;
  may_rescue_ = false;
  if (!state_.in_doubt) doubt_.reset();
}

void Raft::observe(Term term) {
  if (term <= state_.term) return;
  resign();
  state_.term = term;
  state_.vote = {};
  change_state();
  appender_ = {};
  leader_commit_ = {};  // A rescue may have taken it back.
  verified_ = {};
  owes_ack_ = ack_awaited_ = false;
  snapshot_needed_ = {};
  pause_ = Pause::full;
}

void Raft::follow(Member leader, Term term) {
  observe(term);
  // If the term has two leaders, their entries will show which of them is a fork.
  if (term < state_.term || leading()) return;
  role_ = Role::follower;
  standing_ = false;
  set_leader(leader);
}

void Raft::lose_leader() {
  if (!leading()) set_leader({});
}

void Raft::resign() {
  if (leading()) pause_ = Pause::full;
  role_ = Role::follower;
  standing_ = false;
  set_leader({});
  followers_.clear();
  successor_ = {};
}

void Raft::append(Entry entry) {
  if (entry.is_membership) ++shape_;
  log_.append(std::move(entry));
  ++version_;
}

// A leader makes no configuration before the one before it is committed.
const Configuration& Raft::settled_configuration() const {
  const Configuration& latest = log_.configuration();
  return latest.index <= commit_ ? latest : log_.configuration_at(before(latest.index));
}

Answer Raft::describe(std::uint64_t nonce) const {
  if (state_.set_aside) return {.nonce = nonce, .in_doubt = true};
  const Configuration& settled = settled_configuration();
  return {.nonce = nonce,
          .last = std::max(log_.last(), state_.floor),
          .settled = state_.left_by.index > settled.index ? state_.left_by : settled,
          .latest = log_.configuration(),
          .leading = leading(),
          .in_doubt = state_.in_doubt,
          .held = log_.last()};
}

bool Raft::sync_awaited() const {
  if (!leader_.node || !held_.empty() || state_version_ > saved_version_) return true;
  if (!leading()) return ack_awaited_;
  return acknowledged_ > durable_ || std::ranges::none_of(followers_, &Follower::spare);
}

SaveTicket Raft::begin_save() {
  saving_version_ = version_;
  saving_ = log_.last_index();
  return {version_, truncations_, saving_};
}

void Raft::on_saved(const SaveTicket& ticket) {
  saved_version_ = ticket.version;
  if (ticket.truncations == truncations_) durable_ = ticket.last;
  const auto waiting = std::ranges::find_if(held_, [&](const Held& held) { return held.version > saved_version_; });
  for (auto held = held_.begin(); held != waiting; ++held) outbox_.push_back(std::move(held->message));
  held_.erase(held_.begin(), waiting);

  if (standing_ && state_version_ <= saved_version_ && !std::ranges::count(votes_, self_)) {
    pause_ = Pause::full;  // The requests leave only now.
    if (count(votes_, self_)) take_office();
  }
  if (leading()) advance_commit();
  if (owes_ack_) acknowledge();
}

bool Raft::install(const SnapshotPoint& point) {
  TH_CHECK(!has_unsaved() && point.position.index >= log_.base().index);
  observe(point.term);
  const bool replace = !log_.contains(point.position);
  if (replace) {
    TH_CHECK(point.position.index > commit_);
    if (role_ != Role::follower || standing_) resign();
    log_ = Log(point.position, point.configuration);
    saving_ = point.position.index;
    durable_ = std::min(durable_, commit_);
    verified_ = {};
    ++truncations_;
    change_state();
  }
  commit_ = std::max(commit_, point.position.index);
  return replace;
}

}  // namespace th::raft
