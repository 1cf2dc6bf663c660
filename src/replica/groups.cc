#include "replica/groups.h"

#include "base/check.h"

namespace th::replica {

std::string folder_of(GroupId group) { return fmt::format("groups/{}", group); }

void Groups::open() {
  awake_ = false;
  wake();
}

Replica& Groups::add(GroupId group, raft::Raft core) {
  TH_CHECK(group.value < kMostGroups && !find(group));
  if (group.value >= by_id_.size()) {
    by_id_.resize(group.value + 1);
    standings_.resize(group.value + 1);
  }
  Replica& replica = *(replicas_[group] = std::make_shared<Replica>(group, std::move(core)));
  // A partition is stored only by checkpoints, which count once the log names them, behind the entries that they cover.
  if (kind_of(group) == GroupKind::partition) replica.raft.allow_commit_before_own_sync();
  by_id_[group.value] = &replica;
  touch(replica);
  return replica;
}

void Groups::remove(Replica& replica) {
  const GroupId group = replica.id;
  replica.health = Health::leaving;
  by_id_[group.value] = nullptr;
  standings_[group.value] = {};
  replicas_.erase(group);
  ++shape_;
  wake();
}

void Groups::touch(Replica& replica) {
  if (replica.health == Health::leaving) return;
  const raft::Raft& raft = replica.raft;
  if (std::exchange(replica.shape, raft.shape()) != raft.shape()) ++shape_;
  const LogIndex shown =
      replica.health == Health::ready && replica.applied >= replica.restored_at ? replica.applied : LogIndex();
  raft.leading() ? replica.deadlines.forget_through(shown) : replica.deadlines.clear();
  replica.passing_on &= raft.transferring();
  standings_[replica.id.value] = {
      .hint = {replica.passing_on ? NodeId() : raft.leader().node, raft.term()},
      .read_index =
          raft.leading() && !replica.passing_on && replica.health != Health::damaged ? raft.read_index() : LogIndex(),
      .term_start = raft.term_start(),
      .applied = shown,
      .overdue_at = replica.deadlines.earliest()};
  if (std::exchange(replica.dirty, true)) return;
  touched_.push_back(replica.shared_from_this());
  wake();
}

void Groups::wake() {
  if (std::exchange(awake_, true)) return;
  env_.loop.at_end_of_turn([this] {
    end_turn_();
    awake_ = false;
    if (!touched_.empty()) wake();
  });
}

std::vector<std::shared_ptr<Replica>> Groups::take_touched() { return std::exchange(touched_, {}); }

}  // namespace th::replica
