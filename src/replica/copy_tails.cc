#include "replica/copy_tails.h"

#include <ranges>

#include "base/check.h"
#include "base/limits.h"

namespace th::replica {
namespace {

// After its last read, a follower must check the copy, sync it and wait for its storage pool. That has taken seconds.
constexpr Duration kAbandonedAfter = 60s;

}  // namespace

void CopyTails::begin(Replica& replica, NodeId reader) {
  // A node that has a new disk may be listed twice, and the new member comes last.
  const auto followers = replica.raft.followers() | std::views::reverse;
  const auto follower = std::ranges::find(followers, reader, [](const raft::Follower& one) { return one.member.node; });
  if (follower == followers.end()) return;
  Tail& tail = tails_[{replica.id, reader}];
  // A backup may read through a follower that is still being sent its tail.
  const bool in_use = tail.replica.get() == &replica && follower->match >= tail.after;
  tail = {replica.shared_from_this(), follower->member, in_use ? tail.after : replica.applied};
  tell(replica);
}

void CopyTails::prolong(GroupId group, NodeId reader) {
  const auto found = tails_.find({group, reader});
  if (found != tails_.end()) found->second.abandoned_at = env_.loop.now() + kAbandonedAfter;
}

bool CopyTails::advance(Tail& tail) const {
  raft::Raft& raft = tail.replica->raft;
  const raft::Follower* follower = raft.follower(tail.follower);
  if (!follower || tail.replica->health == Health::leaving || tail.after < raft.log().base().index) return false;
  const Instant now = env_.loop.now();
  if (follower->match > tail.after) {
    tail.after = follower->match;
    tail.abandoned_at = now + kAbandonedAfter;
  }
  if (now < tail.abandoned_at) return follower->match < raft.commit();
  TH_PROBE("replica.tail_abandoned");
  return false;
}

// The longest leaves first.
void CopyTails::fit_in_memory() {
  const auto weight = [](const auto& entry) {
    const raft::Log& log = entry.second.replica->raft.log();
    return entry.second.is_in_memory ? log.weight(entry.second.after, log.last_index()) : 0;
  };
  std::uint64_t total = 0;
  for (const auto& entry : tails_) total += weight(entry);
  while (total > env_.limits.cached_entry_bytes / 2) {
    TH_PROBE("replica.tail_too_long");
    const auto longest = std::ranges::max_element(tails_, {}, weight);
    total -= weight(*longest);
    longest->second.is_in_memory = false;
  }
}

void CopyTails::tick() {
  std::vector<std::shared_ptr<Replica>> replicas;
  for (auto entry = tails_.begin(); entry != tails_.end();) {
    replicas.push_back(entry->second.replica);
    entry = advance(entry->second) ? std::next(entry) : tails_.erase(entry);
  }
  fit_in_memory();
  for (const std::shared_ptr<Replica>& replica : replicas) tell(*replica);
}

void CopyTails::tell(Replica& replica) {
  std::optional<LogIndex> after;
  replica.filed_tail_after.reset();
  for (auto entry = tails_.lower_bound({replica.id, NodeId()}); entry != tails_.end(); ++entry) {
    if (entry->first.first != replica.id) break;
    const Tail& tail = entry->second;
    replica.filed_tail_after = std::min(replica.filed_tail_after.value_or(tail.after), tail.after);
    if (tail.is_in_memory) after = std::min(after.value_or(tail.after), tail.after);
  }
  if (std::exchange(replica.tail_after, after) != after) groups_.touch(replica);
}

}  // namespace th::replica
