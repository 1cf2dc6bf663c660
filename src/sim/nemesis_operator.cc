#include <algorithm>

#include "base/contains.h"
#include "sim/nemesis.h"
#include "sim/requests.h"

namespace th::sim {
namespace {

constexpr std::size_t kMostAddedNodes = 2;
constexpr Duration kOperatorPace = 500ms;
constexpr Duration kStatusInterval = 5s;

bool holds_nothing(const Catalog& catalog, NodeId node) {
  for (GroupId group; group.value < catalog.placement.size(); group = group.next()) {
    if (std::ranges::count(catalog.holders(group), node) > 0) return false;
  }
  return true;
}

}  // namespace

void Nemesis::transfer_leadership() {
  const GroupId group = any_group();
  const std::vector<NodeId> voters = bed_.voters(group);
  if (voters.empty() || bed_.host(voters.front()).paused()) return;
  bed_.node(voters.front())->replicas().transfer(group, random_.pick(voters));
}

void Nemesis::restart_gracefully() {
  fake::Host& host = bed_.host(victim());
  if (!host.up() || host.paused()) return;
  bed_.node(host.id())->prepare_to_stop([&host] { host.crash(); });
  undo_after(10s, [&host, boots = host.boots()] {
    if (host.boots() == boots) host.crash();
  });
}

void Nemesis::add_node() {
  if (bed_.nodes().size() < bed_.shape().nodes + kMostAddedNodes) log::info("  node {} is new", bed_.add_node());
}

void Nemesis::drain() {
  if (leaving_.empty()) start_drain(victim());
}

void Nemesis::drain_two() {
  if (leaving_.empty() && bed_.nodes().size() == bed_.shape().nodes && start_drain(victim())) start_drain(victim());
}

bool Nemesis::start_drain(NodeId node) {
  if (leaving_.contains(node) || !bed_.is_member(node)) return false;
  add_node();
  leaving_.insert(node);
  insist(node, DrainNode{node});
  return true;
}

void Nemesis::lose_for_good() {
  const NodeId node = victim();
  bury(node, DeclareLost{node});
}

void Nemesis::drain_the_dead() {
  const NodeId node = victim();
  bury(node, DrainNode{node});
}

// It dies while replicas move to it.
void Nemesis::lose_newcomer() {
  if (bed_.nodes().size() != bed_.shape().nodes) return;
  const NodeId node = bed_.add_node();
  bed_.world().after(random_.between(0s, 6s), [this, node] {
    if (contains(bed_.nodes(), node)) random_.chance(0.5) ? bury(node, DrainNode{node}) : bury(node, DeclareLost{node});
  });
}

void Nemesis::bury(NodeId node, const CatalogChange& change) {
  if (!leaving_.empty() || !bed_.is_member(node) || !may_destroy(node)) return;
  add_node();
  leaving_.insert(node);
  bed_.retire(node);
  bed_.world().after(any_span(), [this, node, change] { insist(node, change); });
}

// The operator takes the cluster at its word: once the status names no problem, the next disk may go.
void Nemesis::consult_status() {
  if (stopped_) return;
  if (destroyed_ != flipped_ && leaving_.empty()) {
    bed_.send(random_.pick(bed_.nodes()), get("/v1/cluster"), 2s, [this, before = destructions_](const Reply& reply) {
      if (destructions_ == before && leaving_.empty()) judge_status(reply);
    });
  }
  bed_.world().after(random_.between(50ms, kOperatorPace), [this] { consult_status(); });
}

void Nemesis::judge_status(const Reply& reply) {
  if (!reply || reply->status != 200 || !reply->body.contains(R"("problems":[])")) return;
  log::info("the status names no problem");
  ++counts_["operator.status_allowed_next_disk"];
  if (const std::optional<GroupId> group = bed_.group_short_of_a_disk(flipped_)) {
    bed_.verdict().violate("status", "it names no problem, but group {} lacks a replica", *group);
  }
  destroyed_ = flipped_;
  if (random_.chance(0.5)) wipe();
}

// Repeats the change until the catalog shows it, then waits until the node holds nothing.
void Nemesis::insist(NodeId node, CatalogChange change) {
  const NodeId via = random_.pick(bed_.nodes());
  Node* const running = bed_.host(via).paused() ? nullptr : bed_.node(via);
  const Catalog* catalog = running == nullptr ? nullptr : running->cluster().catalog().get();
  if (const NodeInfo* info = catalog == nullptr ? nullptr : catalog->find(node)) {
    const bool lost =
        info->state == NodeState::dead && std::ranges::count(catalog->lost, Member{node, info->incarnation}) > 0;
    const bool draining = std::holds_alternative<DrainNode>(change);
    if (info->state == NodeState::removed ? draining : lost && holds_nothing(*catalog, node)) {
      log::info("node {} has left the cluster", node);
      ++counts_["operator.node_left"];
      leaving_.erase(node);
      flipped_.erase(node);
      return bed_.retire(node);
    }
    if (!lost && (!draining || info->state != NodeState::draining)) {
      running->cluster().change(change, [node](const Result<Unheard>& changed) {
        if (!changed) log::info("removing node {}: {}", node, changed.error().detail);
      });
    }
  }
  bed_.world().after(kOperatorPace, [this, node, change = std::move(change)] { insist(node, change); });
}

// A replica in doubt waits for every voter, also for one whose disk was wiped. The operator sees that in the status of
// the cluster, knows that the disk is gone, and says so.
void Nemesis::declare_former_disks_lost() {
  std::set<NodeId> awaited;
  for (const NodeId id : bed_.nodes()) {
    if (bed_.node(id) == nullptr || destroyed_.empty()) continue;
    const Replicas& replicas = bed_.node(id)->replicas();
    for (const GroupId group : replicas.groups()) {
      const GroupStatus status = replicas.status(group).value_or(GroupStatus{});
      awaited.insert(status.awaited.begin(), status.awaited.end());
    }
  }
  for (const NodeId node : std::exchange(awaited_, awaited)) {
    const NodeId via = contains(bed_.nodes(), node) ? node : random_.pick(bed_.nodes());
    if (!awaited.contains(node) || bed_.node(via) == nullptr || bed_.host(via).paused()) continue;
    log::info("declaring the former disks of node {} lost", node);
    ++counts_["operator.former_disks_declared"];
    bed_.node(via)->cluster().change(DeclareLost{node}, [](const Result<Unheard>& changed) {
      if (!changed) log::info("  refused: {}", changed.error().detail);
    });
  }
  declare_retired_nodes_lost();
  bed_.world().after(kStatusInterval, [this] { declare_former_disks_lost(); });
}

// A drained node on a new disk may have joined again just before it was switched off.
void Nemesis::declare_retired_nodes_lost() {
  const NodeId via = bed_.leader(kCatalogGroup);
  if (!via || bed_.host(via).paused()) return;
  Cluster& cluster = bed_.node(via)->cluster();
  for (const auto& [id, info] : cluster.catalog()->nodes) {
    if (info.state != NodeState::absent || leaving_.contains(id) || std::ranges::count(bed_.nodes(), id) > 0) continue;
    log::info("declaring node {} lost, which was switched off", id);
    return cluster.change(DeclareLost{id}, [](const Result<Unheard>& /*looked at again later*/) {});
  }
}

}  // namespace th::sim
