#include "cluster/mover.h"

#include <algorithm>

#include "base/limits.h"

namespace th::cluster {
namespace {

// A repair that takes longer stops counting against the others, as it may be stuck.
constexpr Duration kRepairSlot = 30s;

}  // namespace

Mover::Mover(Context context) : context_(context) {
  context.catalog.on_change([this] { check_all_ = true; });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint hint) {
    if (hint.leader == context_.env.self) unchecked_.insert(group);
  });
}

bool Mover::in_place(GroupId group) const {
  const std::optional<GroupStatus> status = context_.replicas.status(group);
  return status && status->members_committed && status->members.learners.empty() &&
         std::ranges::is_permutation(status->members.voters, context_.catalog->voters(group));
}

void Mover::tick() {
  Replicas& replicas = context_.replicas;
  const Catalog& catalog = *context_.catalog;
  if (std::exchange(check_all_, false)) {
    for (const GroupId group : replicas.groups()) unchecked_.insert(group);
  }
  std::erase_if(unchecked_, [&](GroupId group) {
    const bool leads = replicas.leads(group) && group.value < catalog.placement.size();
    if (leads && !in_place(group)) return false;
    // The catalog may have taken back a move that had begun.
    if (started_.erase(group) > 0 && leads) replicas.reconfigure(group, catalog.voters(group));
    return true;
  });

  // The catalog's leader paces moves between nodes. Repairs after a node changed its disk are paced here.
  const Instant now = context_.env.loop.now();
  std::size_t running =
      std::ranges::count_if(started_, [&](const auto& start) { return now < start.second + kRepairSlot; });
  for (const GroupId group : unchecked_) {
    if (!started_.contains(group)) {
      if (!catalog.moving.contains(group) && running >= context_.env.limits.moves_per_node) continue;
      started_[group] = now;
      ++running;
    }
    replicas.reconfigure(group, catalog.voters(group));
  }
}

std::vector<GroupId> Mover::settled() const {
  std::vector<GroupId> groups;
  for (const auto& [group, before] : context_.catalog->moving) {
    if (context_.replicas.leads(group) && in_place(group)) groups.push_back(group);
  }
  return groups;
}

}  // namespace th::cluster
