// How a Raft leader's entries reach its followers and are committed.

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/codec.h"
#include "base/contains.h"
#include "raft/raft.h"

namespace th::raft {
namespace {

constexpr std::uint64_t kUnacknowledgedBytes = 8_MiB;
// Before a probe that no one waits for. The next entries usually come sooner, and carry the commit index for nothing.
constexpr std::uint32_t kPatientTicks = 4;

bool well_formed(const Append& request) {
  return std::ranges::all_of(request.entries, [](const EntryView& entry) {
    return !entry.is_membership || decode<Membership>(entry.bytes).has_value();
  });
}

}  // namespace

LogIndex Raft::propose(Bytes command) {
  TH_CHECK(leading());
  append(Entry::of(state_.term, false, std::move(command)));
  return log_.last_index();
}

void Raft::change_members(Membership members) {
  TH_CHECK(may_change_members() && members.has_voter(self_));
  led_alone_ &= members.voters.size() == 1;
  members.reigns = this->members().reigns;
  append(Entry::of(state_.term, true, encode(members)));
  match_followers_to_members();
}

void Raft::match_followers_to_members() {
  std::erase_if(followers_, [&](const Follower& follower) { return !members().has(follower.member); });
  for (const Member member : members().all()) {
    if (member == self_ || follower(member)) continue;
    followers_.push_back({.member = member, .next = log_.last_index().next(), .probe_due = true});
  }
}

Follower* Raft::follower(Member member) {
  const auto found = std::ranges::find(followers_, member, &Follower::member);
  return found == followers_.end() ? nullptr : &*found;
}

void Raft::forget(Member member) {
  Follower* forgotten = follower(member);
  if (!forgotten) return;
  forgotten->match = forgotten->commit = {};
  forgotten->next = log_.last_index().next();
  forgotten->probing = forgotten->probe_due = true;
  forgotten->spare = false;
  ++forgotten->attempt;
}

void Raft::hurry(Follower& follower) {
  if (std::exchange(follower.spare, false) && follower.match < log_.last_index()) follower.probe_due = true;
}

// A learner never stands, but votes by its log. With entries that no voter has, it could refuse every candidate.
LogIndex Raft::sendable(const Follower& follower) const {
  return std::ranges::count(members().learners, follower.member) ? commit_ : log_.last_index();
}

bool Raft::has_append_for(const Follower& follower) const {
  if (follower.probe_due) return true;
  if (follower.probing || follower.next > sendable(follower)) return false;
  if (follower.match.next() >= follower.next) return true;
  // Until the first reply of a term `match` is unknown, and the window starts at the term's first entry.
  const LogIndex acknowledged = follower.match ? follower.match : before(term_start_);
  return acknowledged >= follower.next || log_.weight(acknowledged, before(follower.next)) < kUnacknowledgedBytes;
}

Append Raft::next_append(Follower& follower, std::uint64_t max_bytes, std::uint64_t most_entry_bytes) {
  if (follower.next <= log_.base().index) {
    follower.next = log_.base().index.next();
    follower.probing = true;
  }
  const bool skips =
      !follower.probing && follower.next <= commit_ && log_.at(follower.next).size_bytes > most_entry_bytes;
  if (skips) {
    follower.next = follower.next.next();
    follower.probing = true;
  }
  const LogIndex previous = before(follower.next);
  Append request{log_.position(previous), commit_, follower.attempt, skips || previous == log_.base().index};
  request.awaited = follower.probing || (!follower.spare && follower.match < log_.last_index());
  if (follower.probing || !follower.match) request.reigns = members().reigns;
  if (contains(members().learners, follower.member))
    request.voters = static_cast<std::uint32_t>(members().voters.size());
  follower.probe_due = false;
  follower.quiet_ticks = 0;
  follower.told_commit = commit_;
  for (bool more = has_append_for(follower); more;) {
    const Entry& entry = log_.at(follower.next);
    request.entries.push_back({entry.term, entry.is_membership, entry.payload ? *entry.payload : std::string_view()});
    follower.next = follower.next.next();
    more = follower.next <= sendable(follower) && log_.weight(previous, follower.next) <= max_bytes;
  }
  request.take_over = follower.member == successor_ && commit_ == log_.last_index() && follower.next > commit_;
  return request;
}

void Raft::tick() {
  for (Follower& follower : followers_) {
    const bool behind = follower.match < log_.last_index() || follower.commit < commit_;
    const bool patient = !follower.probing && (follower.spare || follower.match == log_.last_index());
    if (follower.quiet_ticks++ >= (patient ? kPatientTicks : 1) && behind) follower.probe_due = true;
  }
}

bool Raft::settled() const {
  return std::ranges::all_of(followers_, [&](const Follower& follower) {
    return follower.match == log_.last_index() && follower.commit >= commit_;
  });
}

void Raft::on(Member from, const Appended& reply) {
  Follower* sender = follower(from);
  if (!sender || reply.match > log_.last_index()) return;
  sender->commit = std::max(sender->commit, reply.commit);
  sender->match = std::max(sender->match, reply.match);
  if (sender->match.next() >= sender->next) {
    sender->next = sender->match.next();
    sender->probing = false;
  }
  advance_commit();
}

void Raft::on(Member from, const Refused& reply) {
  Follower* sender = follower(from);
  if (!sender || reply.attempt != sender->attempt) return;
  const LogIndex agreed = log_.last_within(reply.hint);
  sender->match = std::min(sender->match, reply.hint.index);
  sender->next = agreed.next();
  sender->probing = !log_.contains(reply.hint);
  sender->probe_due = true;
  sender->spare = false;
  ++sender->attempt;
}

// The highest entry that a quorum holds, if the leader counts as holding `own`.
//
// A new voter counts only once it holds its promotion. Until then it takes itself for a learner and never stands, so no
// commit may rest on it.
LogIndex Raft::quorum_match(LogIndex own) {
  const auto match_of = [&](Member voter) {
    if (voter == self_) return own;
    const LogIndex match = follower(voter)->match;
    const bool counts = match >= log_.configuration().index || settled_configuration().members.has_voter(voter);
    return counts ? match : LogIndex();
  };
  absl::InlinedVector<LogIndex, 8> matches;
  members().for_each_seat(match_of, [&](LogIndex match) { matches.push_back(match); });
  std::ranges::sort(matches, std::greater());
  return matches[matches.size() / 2];
}

// The leader's own sync is always among those counted for its first entry and for a change of members.
void Raft::advance_commit() {
  acknowledged_ = quorum_match(log_.last_index());
  LogIndex agreed = std::min(acknowledged_, durable_);
  const bool steady = durable_ >= std::max(term_start_, log_.configuration().index);
  if (commits_before_own_sync_ && steady && agreed < acknowledged_) agreed = std::max(agreed, quorum_match({}));
  if (agreed > commit_ && agreed >= term_start_) {
    const Configuration& latest = log_.configuration();
    if (latest.index > commit_ && latest.index <= agreed) {
      const Membership& earlier = settled_configuration().members;
      std::vector<Member> dropped = earlier.all();
      std::erase_if(dropped, [&](Member member) { return latest.members.has(member); });
      for (const Member member : dropped) send(member, Removed{latest});
      // The commit index is stored only with entries. Without one more, an idle group that loses power would not know
      // that this configuration is committed, and would wait for a member that it no longer needs.
      if (!dropped.empty()) propose({});
    }
    commit_ = agreed;
  }
  try_to_hand_over();
}

void Raft::begin_transfer(Member to) {
  TH_CHECK(leading() && to != self_ && members().has_voter(to));
  successor_ = to;
  successor_told_ = false;
  hurry(*follower(to));
  try_to_hand_over();
}

void Raft::try_to_hand_over() {
  if (!transferring() || successor_told_ || commit_ < log_.last_index()) return;
  const Follower* successor = follower(successor_);
  if (!successor || successor->match < commit_) return;
  successor_told_ = true;
  send(successor_, TakeOver{});
}

void Raft::on(Member from, const Append& request) {
  if (!well_formed(request)) return;
  // No other can lead after an only voter. That shows a fork even if the sender has cut its log past it.
  if (leading() || led_alone_ || contradicts(request)) return set_aside();
  if (role_ == Role::candidate) role_ = Role::follower;
  standing_ = false;
  appender_ = last_leader_ = from;
  leader_commit_ = std::max(leader_commit_, request.commit);
  if (request.previous.index > commit_ && !log_.contains(request.previous)) {
    if (request.oldest) {
      snapshot_needed_ = request.previous.index;
      return;
    }
    const LogIndex hint = log_.last_within({request.previous.term, before(request.previous.index)});
    return send(from, Refused{log_.position(hint), request.attempt});
  }
  take_entries(request);
  const LogIndex through(request.previous.index.value + request.entries.size());
  verified_ = std::max({verified_, through, commit_});
  commit_ = std::max(commit_, std::min(request.commit, verified_));
  snapshot_needed_ = {};
  owes_ack_ = true;
  ack_awaited_ |= request.awaited;
  if (durable_ >= verified_ || request.entries.empty()) acknowledge();
  if (request.take_over) on(from, TakeOver{});
}

void Raft::take_entries(const Append& request) {
  LogIndex index = request.previous.index;
  for (const EntryView& entry : request.entries) {
    index = index.next();
    if (index <= commit_ || log_.contains({entry.term, index})) continue;
    if (index <= log_.last_index()) {
      TH_PROBE("raft.truncated");
      log_.truncate_from(index);
      saving_ = std::min(saving_, before(index));
      durable_ = std::min(durable_, before(index));
      ++truncations_;
      ++shape_;
    }
    append(Entry::of(entry.term, entry.is_membership, Bytes(entry.bytes)));
  }
}

void Raft::acknowledge() {
  if (state_version_ > saved_version_) return;
  owes_ack_ = durable_ < verified_;
  send(appender_, Appended{std::min(verified_, durable_), commit_}, ack_awaited_);
  ack_awaited_ &= owes_ack_;
}

}  // namespace th::raft
