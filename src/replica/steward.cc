#include "replica/steward.h"

#include <ranges>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "raft/next_members.h"

namespace th::replica {
namespace {

constexpr std::uint64_t kNearlyCaughtUpBytes = 2_MiB;
constexpr unsigned kMostBackOffs = 4;
constexpr Duration kLastingLag = 2s;  // As long as a log may take to sync before it counts as stuck.

// Whether the voter was declared lost, or its node is wanted on another disk. A node remembers even a declaration that
// failed, so a disk that is wanted and `follows` is not gone.
bool is_gone(const Replica& replica, Member voter, bool follows) {
  if (follows && contains(replica.wanted_voters, voter)) return false;
  const auto succeeds = [&](Member wanted) { return wanted.node == voter.node && wanted != voter; };
  return replica.raft.roster().is_lost(voter) || std::ranges::any_of(replica.wanted_voters, succeeds);
}

bool is_out_of_order(const Replica& replica) { return replica.health == Health::damaged || replica.recovering; }

}  // namespace

Steward::Steward(Env& env, Groups& groups, Peers& peers)
    : env_(env),
      groups_(groups),
      peers_(peers),
      timer_(env.loop),
      elections_(env.metrics.counter("elections_total", "Elections that this node won for want of a leader.")),
      hand_overs_(env.metrics.counter("hand_overs_total", "Leaderships that a living leader handed to this node.")) {}

void Steward::set_condition(bool willing, bool cold, bool stuck) {
  cold_ = cold;
  willing_ = willing;
  stuck_ = stuck;
}

Duration Steward::turn_to_stand(const Replica& replica) const {
  const raft::Raft& raft = replica.raft;
  if (raft.state().in_doubt || raft.members().voters.size() == 1) return 0us;
  Duration delay = willing_ && !is_out_of_order(replica) ? 0us : env_.limits.suspect_after;
  if (cold_) delay += std::ssize(raft.members().voters) * env_.limits.election_stagger;
  for (const Member voter : raft.line_of_succession()) {
    if (voter == raft.self()) break;
    if (voter != raft.last_leader()) delay += env_.limits.election_stagger;
  }
  return delay;
}

// Pre-votes are cheap and are repeated at a steady pace. Elections that fail, as on slow disks, are given ever longer.
Duration Steward::retry_delay(const Replica& replica) {
  const Duration least = 2 * env_.limits.heartbeat_interval * (1U << std::min(replica.lost_elections, kMostBackOffs));
  return least + Duration(env_.loop.random() % static_cast<std::uint64_t>(least.count())) + turn_to_stand(replica);
}

void Steward::schedule(Replica& replica, Instant at) {
  campaigns_[replica.id] = at;
  if (timer_.pending() && timer_at_ <= at) return;
  timer_at_ = at;
  timer_.start(std::max(at - env_.loop.now(), 0us), [this] { hold_due_elections(); });
}

void Steward::schedule_first_election(Replica& replica) {
  const bool first = replica.raft.members().voters.front() == replica.raft.self() || replica.raft.state().in_doubt;
  schedule(replica, env_.loop.now() + (first ? 0us : 4 * env_.limits.suspect_after + turn_to_stand(replica)));
}

void Steward::review(Replica& replica) {
  raft::Raft& raft = replica.raft;
  const raft::Raft::Pause pause = raft.take_pause();
  const bool had_leader = std::exchange(replica.had_leader, raft.leader().node && !raft.state().in_doubt);
  if (raft.leading() && std::exchange(replica.led_term, raft.term()) != raft.term()) {
    log::debug("group {} is led here in term {}", replica.id, raft.term());
    (raft.was_handed_over() ? hand_overs_ : elections_).Increment();
    replica.leading_since = env_.loop.now();
    replica.wanted_voters.clear();
    if (!raft.was_handed_over()) pass_to_successor(replica);
  }
  if (raft.leader().node) replica.known_leader = raft.leader();
  if (raft.leading() && is_out_of_order(replica)) tended_.insert(replica.id);
  const bool synced = !raft.awaits_sync() && std::exchange(replica.campaign_awaits_sync, false);
  if (replica.had_leader) {
    if (!had_leader) campaigns_.erase(replica.id);
    replica.lost_elections = 0;
    return;
  }

  const Instant now = env_.loop.now();
  const auto planned = campaigns_.find(replica.id);
  if (planned == campaigns_.end()) replica.leaderless_since = now;
  if (raft.state().in_doubt) {
    if (planned == campaigns_.end()) schedule(replica, now);
  } else if (pause == raft::Raft::Pause::full) {
    schedule(replica, now + retry_delay(replica));
  } else if (pause == raft::Raft::Pause::brief) {
    schedule(replica, now + 2 * env_.limits.election_stagger + turn_to_stand(replica));
  } else if (synced && planned != campaigns_.end()) {
    schedule(replica, now);
  } else if (planned == campaigns_.end()) {
    // A replica that has just started listens for its leader first.
    const bool listens = !had_leader && raft.members().voters.size() != 1;
    schedule(replica, now + turn_to_stand(replica) + (listens ? 2 * env_.limits.heartbeat_interval : 0us));
  }
}

// The longest log wins an election, but the planned successor is the one with the warm caches. It gets one chance
// for each failure, since it may be unable to reach a majority.
void Steward::pass_to_successor(Replica& replica) {
  const std::vector<Member>& holders = replica.raft.roster().holders;
  if (kind_of(replica.id) != GroupKind::partition || holders.size() < 3 ||
      !contains(holders | std::views::drop(2), replica.raft.self()))
    return;
  const Peer& successor = peers_.peer(holders[1]);
  if (replica.known_leader != holders[0] || !peers_.peer(holders[0]).suspected || successor.suspected ||
      successor.unwilling || successor.cold || !replica.raft.members().has_voter(successor.member))
    return;
  TH_PROBE("replica.passed_to_successor");
  replica.passing_on = true;
  begin_transfer(replica, successor.member, 2 * env_.limits.heartbeat_interval);
}

void Steward::hold_due_elections() {
  const Instant now = env_.loop.now();
  const Instant soon = now + env_.limits.election_stagger / 2;
  Instant next = Instant::max();
  std::erase_if(campaigns_, [&](const auto& planned) { return !groups_.find(planned.first); });
  for (auto& [group, at] : campaigns_) {
    Replica& replica = *groups_.find(group);
    if (at <= soon && replica.raft.awaits_sync()) {
      at = now + env_.limits.election_stagger;
      replica.campaign_awaits_sync = true;
    } else if (at <= soon) {
      if (replica.raft.role() == raft::Role::candidate) ++replica.lost_elections;
      replica.raft.campaign();
      groups_.touch(replica);
      at = now + retry_delay(replica);
    }
    next = std::min(next, at);
  }
  if (next == Instant::max()) return;
  timer_at_ = next;
  timer_.start(next - now, [this] { hold_due_elections(); });
}

bool Steward::has_quorum(const Replica& replica, bool counting_self) {
  return replica.raft.members().is_quorum([&](Member voter) {
    if (voter == replica.raft.self()) return counting_self;
    const Peer& peer = peers_.peer(voter);
    return !peers_.gone(peer) && !peer.dissents(replica.id) && (counting_self || !peer.unwilling);
  });
}

bool Steward::keeps_up(Replica& replica, Member member) {
  const raft::Follower* follower = replica.raft.follower(member);
  const raft::Log& log = replica.raft.log();
  return follower && peers_.follows(member, replica.id) && follower->match &&
         follower->match >= std::max(log.base().index, log.configuration_at(replica.raft.commit()).index) &&
         log.weight(follower->match, replica.raft.commit()) <= kNearlyCaughtUpBytes;
}

bool Steward::is_silent(Member member) {
  const Peer& peer = peers_.peer(member);
  return peer.suspected && env_.loop.now() - peer.heard_at >= kLastingLag;
}

bool Steward::is_behind(Replica& replica, Member member) {
  const raft::Follower* follower = replica.raft.follower(member);
  if (!follower || is_silent(member)) return true;
  // A new leader has yet to learn where its followers are.
  if (!follower->match) return env_.loop.now() - replica.leading_since >= kLastingLag;
  return follower->match < replica.past_commits[0];
}

bool Steward::is_whole(Replica& replica, std::size_t seats) {
  raft::Raft& raft = replica.raft;
  if (raft.members().voters.size() < seats || !raft.may_change_members()) return false;
  const auto holds = [&](Member voter) {
    if (voter == raft.self()) return replica.health != Health::damaged;
    // A voter with an earlier configuration would need the removed replica's vote in a rescue.
    const LogIndex needed = std::max(raft.log().base().index, raft.log().configuration().index);
    return raft.follower(voter)->match >= needed && peers_.follows(voter, replica.id) && !is_behind(replica, voter);
  };
  // It may stay behind for any time, and a removed replica hears of no deletes meanwhile.
  const auto is_full = [&](Member voter) {
    return voter != raft.self() && peers_.follows(voter, replica.id) &&
           !takes(peers_.peer(voter).room, kind_of(replica.id));
  };
  return std::ranges::all_of(raft.members().voters, holds) ||
         (raft.members().is_quorum([&](Member voter) { return holds(voter) && !is_full(voter); }) &&
          std::ranges::all_of(raft.members().voters, [&](Member voter) { return holds(voter) || is_full(voter); }));
}

bool Steward::can_take_over(Replica& replica, Member to, bool even_if_unwilling) {
  return replica.raft.members().has_voter(to) && keeps_up(replica, to) &&
         (!peers_.peer(to).unwilling || even_if_unwilling || is_out_of_order(replica));
}

std::vector<Member> Steward::successors(Replica& replica) {
  std::vector<Member> line = replica.raft.line_of_succession();
  std::erase_if(line, [&](Member voter) { return !can_take_over(replica, voter, /*even_if_unwilling=*/false); });
  std::ranges::stable_partition(line, [this](Member voter) { return !peers_.peer(voter).cold; });
  return line;
}

bool Steward::transfer(Replica& replica, Member to, bool even_if_unwilling) {
  raft::Raft& raft = replica.raft;
  if (raft.transferring() || !can_take_over(replica, to, even_if_unwilling)) return false;
  TH_PROBE("replica.hand_over");
  begin_transfer(replica, to, env_.limits.suspect_after);
  return true;
}

void Steward::begin_transfer(Replica& replica, Member to, Duration patience) {
  replica.raft.begin_transfer(to);
  replica.transfer_deadline = env_.loop.now() + patience;
  tended_.insert(replica.id);
  groups_.touch(replica);
}

bool Steward::hand_over(Replica& replica, const std::vector<Member>& candidates, bool even_if_unwilling) {
  // A hand-over that keeps failing must leave the group time to work.
  if (env_.loop.now() < replica.transfer_deadline + 4 * env_.limits.suspect_after) return false;
  return std::ranges::any_of(candidates,
                             [&](Member candidate) { return transfer(replica, candidate, even_if_unwilling); });
}

void Steward::reconfigure(Replica& replica, const std::vector<Member>& voters) {
  review(replica);
  replica.wanted_voters = voters;
  tended_.insert(replica.id);
  step_towards_wanted(replica);
}

void Steward::step_towards_wanted(Replica& replica) {
  raft::Raft& raft = replica.raft;
  const std::vector<Member>& wanted = replica.wanted_voters;
  if (wanted.empty() || !raft.may_change_members() || raft.transferring()) return;
  const auto [next, leader_in_way] = raft::next_members(raft.members(), raft.self(), wanted, [&](Member member) {
    const auto zone = zones_.find(member.node);
    const bool live = member == raft.self() || peers_.follows(member, replica.id);
    return raft::Prospect{.live = live,
                          .ready = keeps_up(replica, member),
                          .gone = member != raft.self() && is_gone(replica, member, live),
                          .zone = zone != zones_.end() ? std::string_view(zone->second) : std::string_view()};
  });
  if (next != raft.members()) {
    raft.change_members(next);
    groups_.touch(replica);
  } else if (leader_in_way) {
    // The wanted are listed first. If this node is as unwilling as they are, the move need not wait for any to change.
    if (!hand_over(replica, next.voters) && !willing_) hand_over(replica, next.voters, /*even_if_unwilling=*/true);
  } else if (next.voters == wanted) {
    replica.wanted_voters.clear();
  }
}

void Steward::look_after(Replica& replica) {
  raft::Raft& raft = replica.raft;
  const Instant now = env_.loop.now();
  const bool settled_in = now - replica.leading_since >= env_.limits.suspect_after;
  if (settled_in && (!has_quorum(replica, true) || (stuck_ && has_quorum(replica, false)))) {
    TH_PROBE("replica.resigned");
    raft.resign();
    return groups_.touch(replica);
  }
  if (raft.transferring() && now >= replica.transfer_deadline) {
    raft.cancel_transfer();
    groups_.touch(replica);
  }
  if (!willing_ || is_out_of_order(replica)) hand_over(replica, successors(replica));
  step_towards_wanted(replica);
}

// Calls wait for the log of a result group's leader, and of any leader that has yet to commit its first entry. Those
// cannot wait until it counts as stuck.
void Steward::make_way_for_quicker_logs() {
  const Instant now = env_.loop.now();
  for (const auto& [id, replica] : groups_.all()) {
    raft::Raft& raft = replica->raft;
    if (!raft.leading() || (kind_of(id) != GroupKind::results && raft.commit() == raft.read_index())) continue;
    const auto ahead = std::ranges::count_if(raft.followers(), [&](const raft::Follower& follower) {
      return follower.match > raft.durable() && raft.members().has_voter(follower.member);
    });
    if (static_cast<std::size_t>(ahead) < raft.members().majority()) continue;
    if (std::exchange(replica->outrun_at, raft.durable()) != raft.durable()) replica->outrun_since = now;
    if (now - replica->outrun_since < env_.limits.suspect_after) continue;
    TH_PROBE("replica.outrun");
    raft.resign();
    groups_.touch(*replica);
  }
}

void Steward::tick() {
  if (env_.loop.now() >= next_mark_) {
    next_mark_ = env_.loop.now() + kLastingLag;
    for (const auto& [id, replica] : groups_.all())
      replica->past_commits = {replica->past_commits[1], replica->raft.commit()};
  }
  if (!willing_ || peers_.any_gone_or_dissenting()) {
    for (const auto& [id, replica] : groups_.all()) {
      if (replica->raft.leading() && !tended_.contains(id)) look_after(*replica);
    }
  }
  std::erase_if(tended_, [&](GroupId group) {
    Replica* replica = groups_.find(group);
    if (!replica || !replica->raft.leading()) return true;
    look_after(*replica);
    return !replica->raft.transferring() && replica->wanted_voters.empty() && !is_out_of_order(*replica);
  });
}

}  // namespace th::replica
