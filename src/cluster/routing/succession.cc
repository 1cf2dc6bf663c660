#include "cluster/routing/succession.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

namespace th::cluster {

std::vector<NodeId> plan_successors(const Catalog& catalog) {
  std::vector<NodeId> successors(catalog.placement.size());
  absl::flat_hash_map<std::tuple<GroupKind, NodeId, NodeId>, int> of_node;
  absl::flat_hash_map<std::tuple<GroupKind, NodeId, std::string_view>, int> of_zone;
  absl::flat_hash_map<std::tuple<GroupKind, NodeId, NodeId>, int> shared;
  for (GroupId group; group.value < successors.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    for (const NodeId id : placed) ++shared[{kind_of(group), placed.front(), id}];
  }
  for (GroupId group; group.value < successors.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    if (placed.size() < 2) continue;
    const GroupKind kind = kind_of(group);
    const NodeId leader = placed.front();
    const NodeId successor = std::ranges::min(placed | std::views::drop(1), {}, [&](NodeId id) {
      const NodeInfo& node = catalog.nodes.at(id);
      const bool is_unfit = kind == GroupKind::results && node.profile.role != NodeRole::gateway;
      const int inherited = of_node[{kind, leader, id}];
      // A follower that shares few groups with the leader has few chances to get its part.
      return std::tuple(!node.up(), is_unfit, inherited, shared.at({kind, leader, id}),
                        of_zone[{kind, leader, node.profile.zone}]);
    });
    successors[group.value] = successor;
    ++of_node[{kind, leader, successor}];
    ++of_zone[{kind, leader, catalog.nodes.at(successor).profile.zone}];
  }
  return successors;
}

}  // namespace th::cluster
