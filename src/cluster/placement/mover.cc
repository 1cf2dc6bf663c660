#include "cluster/placement/mover.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/limits.h"

namespace th::cluster {
namespace {

// A repair that takes longer stops counting against the others, as it may be stuck.
constexpr Duration kRepairSlot = 30s;
constexpr Duration kRefreshTimeout = 1s;
constexpr Duration kLeastPatience = 2s;

}  // namespace

std::vector<Member> running_learners(const Catalog& catalog, const GroupStatus& status) {
  std::vector<Member> learners = catalog.voters(status.group);
  std::erase_if(learners,
                [&](Member one) { return !contains(status.members.learners, one) || !catalog.find(one.node)->up(); });
  return learners;
}

Mover::Mover(Context context, Refresher& refresher) : context_(context), refresher_(refresher) {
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

// An earlier leader may have finished a move that this node's copy of the catalog does not show yet.
bool Mover::may_steer(GroupId group) {
  if (refreshed_in_[group] == context_.replicas.hint(group).term) return true;
  if (std::exchange(refreshing_, true)) return false;
  std::map<GroupId, Term> terms;
  for (const GroupId led : unchecked_) terms[led] = context_.replicas.hint(led).term;
  refresher_.refresh(kRefreshTimeout, [this, terms = std::move(terms)](const Result<>& refreshed) {
    refreshing_ = false;
    if (!refreshed) return;
    for (const auto& [led, term] : terms) refreshed_in_[led] = term;
  });
  return false;
}

// A learner gets entries only from its leader. If the link between them is cut, the voters take turns at leading.
void Mover::get_out_of_the_way(GroupId group) {
  const GroupStatus status = *context_.replicas.status(group);
  const Instant now = context_.env.loop.now();
  Move& move = started_.at(group);
  if (std::ranges::find_first_of(status.silent, running_learners(*context_.catalog, status)) == status.silent.end())
    move.heard_at = now;
  // A copy starts over under the next leader, so one that is far along outwaits a learner that only stalls. And the
  // catalog's leader must stay for long enough to find out that the learner is dead.
  const Duration until_absent = 2 * context_.env.limits.absent_after;
  const Duration patience =
      group == kCatalogGroup ? until_absent : std::min(move.heard_at - move.began_at, until_absent);
  if (now - move.heard_at < std::max(patience, kLeastPatience)) return;
  TH_PROBE("cluster.learner_out_of_reach");
  std::vector<Member> voters = status.members.voters;
  std::erase(voters, context_.replicas.self());
  // The first that can take over does. In a fixed order, two voters could pass the group to each other for ever.
  std::ranges::shuffle(voters, std::minstd_rand(context_.env.loop.random()));
  for (const Member& voter : voters) context_.replicas.transfer(group, voter.node);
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
      std::ranges::count_if(started_, [&](const auto& start) { return now < start.second.began_at + kRepairSlot; });
  for (const GroupId group : unchecked_) {
    if (!may_steer(group)) continue;
    if (!started_.contains(group)) {
      if (!catalog.moving.contains(group) && running >= context_.env.limits.moves_per_node) continue;
      started_[group] = {now, now};
      ++running;
    }
    replicas.reconfigure(group, catalog.voters(group));
    get_out_of_the_way(group);
  }
}

void Mover::report(Beat& beat) const {
  for (const auto& [group, before] : context_.catalog->moving) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status || !context_.replicas.leads(group)) continue;
    if (in_place(group)) {
      beat.settled.push_back(group);
      continue;
    }
    std::vector<NodeId>& voters = beat.voters[group];
    for (const Member& voter : status->members.voters) {
      if (context_.catalog->find(voter.node) != nullptr && !contains(voters, voter.node)) voters.push_back(voter.node);
    }
  }
}

}  // namespace th::cluster
