#include "replica/spares.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/limits.h"

namespace th::replica {

bool Spares::is_dependable(const Replica& replica, const raft::Follower& follower, const Peer& peer) const {
  const raft::Log& log = replica.raft.log();
  return follower.match && !follower.probing && !follower.held && !peer.suspected && peer.room == Room::ample &&
         !peer.dissents(replica.id) && replica.raft.members().has_voter(follower.member) &&
         log.weight(follower.match, log.last_index()) <= env_.limits.light_append_bytes;
}

void Spares::choose(Replica& replica) {
  raft::Raft& raft = replica.raft;
  const LogIndex last = raft.log().last_index();
  if (!raft.leading() || std::exchange(replica.spares_chosen_for, last) == last) return;
  const Duration wait = env_.limits.spare_follower_wait;
  const bool steady = wait > 0us && raft.may_change_members() && !raft.transferring() && !raft.members().swap &&
                      kind_of(replica.id) == GroupKind::partition && !store_.sync_delay_exceeds(wait);
  const Instant now = env_.loop.now();

  // The longest log must take over, so the follower that should do that comes first. Then comes the peer that shares
  // the most groups, and of equals the next one round from this node.
  const std::vector<Member>& line = raft.roster().holders;
  using Rank = std::tuple<bool, bool, bool, std::ptrdiff_t, std::ptrdiff_t, std::uint32_t>;
  absl::InlinedVector<std::pair<Rank, raft::Follower*>, 4> ranked;
  for (raft::Follower& follower : raft.followers()) {
    const Peer& peer = peers_.peer(follower.member);
    if (steady && is_dependable(replica, follower, peer)) {
      const std::uint32_t distance = follower.member.node.value - env_.self.value;
      const std::ptrdiff_t place = std::ranges::find(line, follower.member) - line.begin();
      ranked.emplace_back(
          Rank(now < peer.late_until, peer.unwilling, peer.cold, place, -std::ssize(peer.mine), distance), &follower);
    } else {
      raft.hurry(follower);
    }
  }
  std::ranges::sort(ranked);
  const std::size_t needed = raft.members().majority() - 1;
  for (std::size_t place = 0; place < ranked.size(); ++place) ranked[place].second->spare = place >= needed;
  if (ranked.size() > needed) reliances_.push_back({replica.id, last, now + wait});
}

Replica* Spares::unmet(const Reliance& reliance) const {
  Replica* replica = groups_.find(reliance.group);
  return replica && replica->raft.leading() && replica->raft.commit() < reliance.index ? replica : nullptr;
}

void Spares::end_turn() {
  const std::size_t before = reliances_.size();
  while (!reliances_.empty() && !unmet(reliances_.front())) reliances_.pop_front();
  if (reliances_.empty()) return timer_.cancel();
  if (timer_.pending() && reliances_.size() == before) return;
  timer_.start(std::max(reliances_.front().late_at - env_.loop.now(), 0us), [this] { call_on_spares(); });
}

void Spares::call_on_spares() {
  const Instant now = env_.loop.now();
  for (; !reliances_.empty() && reliances_.front().late_at <= now; reliances_.pop_front()) {
    Replica* replica = unmet(reliances_.front());
    if (!replica) continue;
    TH_PROBE("replica.spare_called");
    const auto followers = replica->raft.followers();
    if (std::ranges::none_of(followers, &raft::Follower::spare)) continue;
    for (raft::Follower& follower : followers) {
      if (!follower.spare && follower.match < reliances_.front().index) {
        peers_.peer(follower.member).late_until = now + env_.limits.suspect_after;
      }
      replica->raft.hurry(follower);
    }
    groups_.touch(*replica);
  }
  groups_.wake();
}

}  // namespace th::replica
