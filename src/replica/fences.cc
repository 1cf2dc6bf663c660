#include "replica/fences.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/planted.h"
#include "replica/known_terms.h"

namespace th::replica {

std::uint16_t Fences::index_of(Peer& peer) {
  const auto found = std::ranges::find(voters_, &peer, &Voter::peer);
  if (found != voters_.end()) return static_cast<std::uint16_t>(found - voters_.begin());
  voters_.push_back({&peer});
  return static_cast<std::uint16_t>(voters_.size() - 1);
}

void Fences::refresh_quorums() {
  const std::pair version(groups_.shape(), peers_.version());
  if (std::exchange(quorums_version_, version) == version) return;
  std::vector<GroupId> led;
  for (const auto& [id, replica] : groups_.all()) {
    const raft::Raft& raft = replica->raft;
    if (!raft.leading()) continue;
    led.push_back(id);
    if (id.value >= quorums_.size()) quorums_.resize(id.value + 1);
    Quorum& quorum = quorums_[id.value] = {.needed = static_cast<std::uint16_t>(raft.members().majority() - 1),
                                           .swapping = raft.members().swap.has_value()};
    for (const Member voter : raft.members().voters) {
      if (voter == raft.self()) continue;
      Peer& peer = peers_.peer(voter);
      if (peer.confirms({id, raft.term()})) quorum.voters.push_back(index_of(peer));
    }
  }
  choose_first_voters(led);
  for (const Pending& fence : pending_) ask_everyone(fence);
}

// A greedy cover: again and again, take the unsuspected voter that the most groups still have a use for.
void Fences::choose_first_voters(const std::vector<GroupId>& led) {
  std::vector<std::uint16_t> chosen(led.size());
  while (true) {
    std::vector<std::size_t> uses(voters_.size());
    for (std::size_t which = 0; which < led.size(); ++which) {
      const Quorum& quorum = quorums_[led[which].value];
      if (chosen[which] == quorum.needed) continue;
      for (std::size_t slot = chosen[which]; slot < quorum.voters.size(); ++slot) {
        if (!voters_[quorum.voters[slot]].peer->suspected) ++uses[quorum.voters[slot]];
      }
    }
    const auto best = std::ranges::max_element(uses);
    if (best == uses.end() || *best == 0) return;
    for (std::size_t which = 0; which < led.size(); ++which) {
      Quorum& quorum = quorums_[led[which].value];
      const auto rest = std::span(quorum.voters).subspan(chosen[which]);
      const auto found = std::ranges::find(rest, best - uses.begin());
      if (chosen[which] == quorum.needed || found == rest.end()) continue;
      std::swap(*found, rest.front());
      ++chosen[which];
    }
  }
}

void Fences::start(std::vector<GroupId> groups, Duration patience, Fn<void(std::vector<Fenced>)> done,
                   Majority majority, Reach reach) {
  refresh_quorums();
  const std::uint64_t round = majority == Majority::witnessed ? 0 : peers_.round();
  const Instant now = env_.loop.now();
  std::vector<Fenced> outcomes;
  outcomes.reserve(groups.size());
  for (const GroupId group : groups) {
    const Standing& standing = groups_.standing(group);
    // During a restore, only the commit index bounds what has been acknowledged.
    const bool spares_backlog = reach == Reach::acknowledged && standing.read_index && standing.applied;
    outcomes.push_back(
        {false, standing.hint, spares_backlog ? std::max(standing.term_start, standing.applied) : standing.read_index});
    if (standing.read_index && standing.overdue_at <= now) {
      TH_PROBE("replica.fence_awaits_overdue");
      outcomes.back().index = std::max(outcomes.back().index, groups_.find(group)->deadlines.last_overdue(now));
    }
    if (!standing.read_index || round == 0) continue;
    const Quorum& quorum = quorums_[group.value];
    for (std::size_t slot = 0; slot < std::min<std::size_t>(quorum.needed, quorum.voters.size()); ++slot) {
      voters_[quorum.voters[slot]].wanted_round = round;
    }
  }
  const Instant late_at = now + env_.limits.heartbeat_interval / 2;
  pending_.push_back({std::move(groups), std::move(outcomes), 0, round, late_at, now + patience, std::move(done)});
  echoes_wanted_ = true;
  groups_.wake();
}

const Bytes& Fences::testify(const Store& store) {
  const std::pair version(groups_.shape(), store.generations_version());
  if (std::exchange(testimony_version_, version) == version) return testimony_;
  const auto alias = [&](Member member) {
    return Member{member.node, Incarnation(member.incarnation.value ^ store.generation(member).value)};
  };
  KnownTerms terms{alias(store.self())};
  for (const auto& [id, replica] : groups_.all()) {
    const raft::Raft& raft = replica->raft;
    if (kind_of(id) != GroupKind::partition || raft.state().in_doubt) continue;
    std::vector<Member> voters;
    if (raft.leading()) std::ranges::transform(raft.members().voters, std::back_inserter(voters), alias);
    terms.entries.push_back({partition_of(id), raft.term(), std::move(voters), alias(raft.last_leader()).incarnation});
  }
  return testimony_ = pack(terms);
}

bool Fences::echoed(GroupId group, std::uint64_t round) const {
  const Quorum& quorum = quorums_[group.value];
  const auto has_echoed = [&](std::uint16_t index) { return voters_[index].peer->echo.round >= round; };
  if (!quorum.swapping) return std::ranges::count_if(quorum.voters, has_echoed) >= quorum.needed;
  const raft::Raft& raft = groups_.find(group)->raft;
  return raft.members().is_quorum([&](Member voter) {
    return voter == raft.self() || std::ranges::any_of(quorum.voters, [&](std::uint16_t index) {
             return voters_[index].peer->member == voter && has_echoed(index);
           });
  });
}

// Returns whether the group has passed or failed.
bool Fences::decide(GroupId group, std::uint64_t round, Fenced& outcome) const {
  const Standing& standing = groups_.standing(group);
  if (!outcome.index || !standing.read_index || standing.hint.term != outcome.hint.term) {
    outcome = {false, standing.hint};
    return true;
  }
  if (standing.applied < outcome.index) return false;
  outcome.passed = round == 0 || echoed(group, round) || planted(PlantedFault::no_fence);
  return outcome.passed;
}

// Returns whether the fence has ended.
bool Fences::advance(Pending& fence, Instant now) {
  for (; fence.decided < fence.groups.size(); ++fence.decided) {
    Fenced& outcome = fence.outcomes[fence.decided];
    if (decide(fence.groups[fence.decided], fence.round, outcome)) continue;
    if (now < fence.deadline) return false;
    TH_PROBE("replica.fence_timed_out");
    outcome.index = {};
  }
  return true;
}

void Fences::ask_everyone(const Pending& fence) {
  for (const GroupId group : std::span(fence.groups).subspan(fence.decided)) {
    if (!groups_.standing(group).read_index) continue;
    for (const std::uint16_t index : quorums_[group.value].voters) {
      voters_[index].wanted_round = std::max(voters_[index].wanted_round, fence.round);
    }
  }
  echoes_wanted_ = true;
}

// Fences that come one at a time ask at once. While they overlap, those of a few milliseconds share a round. Returns
// when to try again.
Instant Fences::ask_wanted(Instant now) {
  if (!echoes_wanted_) return Instant::max();
  if (now < next_round_at_) return next_round_at_;
  echoes_wanted_ = false;
  for (Voter& voter : voters_) {
    if (std::exchange(voter.wanted_round, 0) <= voter.peer->echo.round) continue;
    peers_.ask_for_echo(*voter.peer);
    if (pending_.size() > 1) next_round_at_ = now + env_.limits.fence_spacing;
  }
  return Instant::max();
}

void Fences::end_turn() {
  if (pending_.empty()) return;
  refresh_quorums();
  const Instant now = env_.loop.now();
  Instant next = Instant::max();
  for (auto fence = pending_.begin(); fence != pending_.end();) {
    if (advance(*fence, now)) {
      env_.loop.post([done = std::move(fence->done), outcomes = std::move(fence->outcomes)]() mutable {
        done(std::move(outcomes));
      });
      fence = pending_.erase(fence);
      continue;
    }
    if (now >= fence->late_at) {
      ask_everyone(*fence);
      fence->late_at = now + env_.limits.heartbeat_interval;
    }
    next = std::min({next, fence->late_at, fence->deadline});
    ++fence;
  }
  if (pending_.empty()) return;
  next = std::min(next, ask_wanted(now));
  if (timer_.pending() && timer_at_ <= next) return;
  timer_at_ = next;
  timer_.start(next - now, [this] { groups_.wake(); });
}

}  // namespace th::replica
