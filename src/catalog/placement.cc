#include "catalog/placement.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/balancer.h"
#include "catalog/layout.h"

namespace th {
namespace {

using Nodes = std::vector<NodeId>;
using Groups = std::span<Nodes>;

// Above this many data nodes, coordinators lead no partitions.
constexpr std::size_t kLargeCluster = 50;

Nodes nodes_in(const Catalog& catalog, NodeRole role, std::initializer_list<NodeState> states) {
  Nodes found;
  for (const auto& [id, node] : catalog.nodes) {
    if (node.profile.role == role && contains(states, node.state)) found.push_back(id);
  }
  return found;
}

std::set<NodeId> members_of(Groups groups) {
  std::set<NodeId> members;
  for (const Nodes& group : groups) members.insert(group.begin(), group.end());
  return members;
}

Nodes without(Nodes nodes, const Nodes& others) {
  std::erase_if(nodes, [&](NodeId id) { return contains(others, id); });
  return nodes;
}

// A node that is dead or leaving keeps its place while nobody can take it: a smaller group would be no safer.
Nodes data_holders(const Catalog& catalog, Groups partitions) {
  Nodes holders = nodes_in(catalog, NodeRole::data, {NodeState::active, NodeState::absent});
  const std::set<NodeId> present = members_of(partitions);
  for (const NodeState state : {NodeState::draining, NodeState::dead}) {
    for (const NodeId id : nodes_in(catalog, NodeRole::data, {state})) {
      if (holders.size() < catalog.replicas && present.contains(id)) holders.push_back(id);
    }
  }
  return holders;
}

// Grows `chosen` to `count` nodes: across zones, then incumbents, then those that share few partitions with the rest.
Nodes choose(const Catalog& catalog, Nodes chosen, std::size_t count, const Nodes& candidates,
             const std::set<NodeId>& incumbents, Groups partitions) {
  while (chosen.size() < count) {
    std::map<std::string_view, std::size_t> in_zone;
    for (const NodeId id : chosen) ++in_zone[catalog.nodes.at(id).profile.zone];
    std::map<NodeId, std::size_t> shared;
    for (const Nodes& group : partitions) {
      if (std::ranges::find_first_of(group, chosen) == group.end()) continue;
      for (const NodeId id : group) ++shared[id];
    }
    const auto cost = [&](NodeId id) {
      const NodeInfo& node = catalog.nodes.at(id);
      const bool newcomer = !incumbents.contains(id);
      return std::tuple(contains(chosen, id), in_zone[node.profile.zone], newcomer, !node.has_room(GroupKind::results),
                        node.state != NodeState::active, shared[id], checksum(encode(id)));
    };
    const auto best = std::ranges::min_element(candidates, {}, cost);
    if (best == candidates.end() || contains(chosen, *best)) break;
    chosen.push_back(*best);
  }
  return chosen;
}

// The least divisor of the result groups that reaches the square root, so that all coordinators have as many.
std::size_t coordinators_for(std::size_t nodes) {
  std::size_t count = 1;
  while (count < kResultGroups && (count * count < nodes || kResultGroups % count != 0)) ++count;
  return count;
}

// Returns the coordinators.
Nodes plan_results(const Catalog& catalog, const PlanOptions& options, Nodes data, Groups results, Groups partitions) {
  std::set<NodeId> leading;
  for (const Nodes& group : results) {
    if (!group.empty()) leading.insert(group.front());
  }
  const Nodes gateways = nodes_in(catalog, NodeRole::gateway, {NodeState::active, NodeState::absent});
  // A dead or leaving node, which comes last, may have to keep its partitions. Gateways can take its results.
  const auto is_kept_for_want_of_others = [&](NodeId id) {
    return contains(std::array{NodeState::dead, NodeState::draining}, catalog.nodes.at(id).state);
  };
  while (!data.empty() && data.size() + gateways.size() > catalog.replicas && is_kept_for_want_of_others(data.back()))
    data.pop_back();
  std::size_t count = options.coordinators != 0 ? options.coordinators : coordinators_for(data.size());
  if (!gateways.empty()) count = gateways.size();
  count = std::min<std::size_t>(count, kResultGroups);

  const Nodes coordinators = choose(catalog, {}, count, gateways.empty() ? data : gateways, leading, partitions);
  Nodes holders = choose(catalog, coordinators, catalog.replicas, data, members_of(results), partitions);
  // Coordinators that are in too few zones are joined by data nodes of the others.
  Nodes all = without(data, coordinators);
  all.insert(all.end(), coordinators.begin(), coordinators.end());
  while (catalog.zone_share(holders, catalog.replicas) > catalog.zone_share(all, catalog.replicas)) {
    holders = choose(catalog, holders, holders.size() + 1, data, members_of(results), partitions);
  }
  if (leading.empty()) lay_out_in_a_ring(catalog, holders, results);
  Balancer balancer(catalog, holders, results, GroupKind::results, catalog.replicas, {});
  balancer.balance_replicas();
  balancer.balance_leaders(coordinators);
  return coordinators;
}

// A group that has gone on from a rescue no longer counts the disks that were declared lost.
bool has_quorum(const Catalog& catalog, const Nodes& group) {
  const std::size_t up = std::ranges::count_if(group, [&](NodeId id) { return catalog.nodes.at(id).up(); });
  const std::size_t given_up = std::ranges::count_if(group, [&](NodeId id) {
    const NodeInfo& node = catalog.nodes.at(id);
    return !node.up() && contains(catalog.lost, Member{id, node.incarnation});
  });
  return up * 2 > group.size() - given_up;
}

// Whether a replica that is sent there would never arrive, or have to leave again.
bool is_dead_end(const Catalog& catalog, GroupId group, NodeId id) {
  const NodeInfo& node = catalog.nodes.at(id);
  return dismissed(node.state) || node.state == NodeState::draining || !node.has_room(kind_of(group));
}

Nodes leaders_among(const Nodes& data, const Nodes& coordinators) {
  return data.size() > kLargeCluster ? without(data, coordinators) : data;
}

}  // namespace

std::vector<NodeId> partition_leaders(const Catalog& catalog, const Placement& placement) {
  Nodes coordinators;
  for (std::uint32_t i = 0; i < kResultGroups; ++i) coordinators.push_back(placement[result_group(i).value].front());
  return leaders_among(nodes_in(catalog, NodeRole::data, {NodeState::active, NodeState::absent}), coordinators);
}

Placement plan_placement(const Catalog& catalog, const PlanOptions& options) {
  Placement placement = catalog.placement;
  placement.resize(kFirstPartitionGroup + catalog.partitions);
  const Groups partitions = Groups(placement).subspan(kFirstPartitionGroup);
  const Nodes data = data_holders(catalog, partitions);
  if (data.empty()) return placement;

  if (catalog.placement.empty()) lay_out_partitions(catalog, data, partitions);
  Balancer balancer(catalog, data, partitions, GroupKind::partition, catalog.replicas, options.size_bytes);
  balancer.balance_replicas();
  const Groups results = Groups(placement).subspan(result_group(0).value, kResultGroups);
  const Nodes coordinators = plan_results(catalog, options, data, results, partitions);
  const Nodes leaders = leaders_among(data, coordinators);
  if (options.loads) {
    balancer.prefer_leaders(leaders);
    // While the replicas stay, only a clear gain moves a leader, and that is not judged here.
    const bool changed = !std::ranges::equal(partitions, catalog.placement | std::views::drop(kFirstPartitionGroup));
    if (changed) level_leaders(partitions, leaders, *options.loads);
  } else {
    balancer.balance_leaders(leaders);
  }

  const Groups own = Groups(placement).first(1);
  const std::size_t width = std::max<std::size_t>(catalog.replicas, kLeastCatalogReplicas);
  const Nodes holders = choose(catalog, {}, width, data, members_of(own), {});
  Balancer(catalog, holders, own, GroupKind::catalog, width, {}).balance_replicas();
  return placement;
}

Moves moves_to_take_back(const Catalog& catalog, const Moves& voters) {
  Moves moves;
  for (const auto& [group, present] : voters) {
    if (!catalog.moving.contains(group)) continue;
    const Nodes& placed = catalog.placement[group.value];
    Nodes leaving = without(present, placed);
    // The report may be older than the move's end. Between two draining nodes, each take-back would so cause the next.
    const bool may_stay = std::ranges::any_of(leaving, [&](NodeId id) { return !is_dead_end(catalog, group, id); });
    const auto is_given_up = [&](NodeId id) {
      const NodeInfo& node = catalog.nodes.at(id);
      const bool can_arrive = node.up() && node.has_room(kind_of(group));
      return !contains(present, id) && is_dead_end(catalog, group, id) && (may_stay || !can_arrive);
    };
    Nodes members = placed;
    std::erase_if(members, is_given_up);
    if (members == placed) continue;
    const auto zone_of = [&](NodeId id) { return catalog.nodes.at(id).profile.zone; };
    while (members.size() < placed.size() && !leaving.empty()) {
      members.push_back(std::ranges::min(leaving, {}, [&](NodeId id) {
        return std::tuple(!catalog.nodes.at(id).up(), std::ranges::count(members, zone_of(id), zone_of),
                          is_dead_end(catalog, group, id), id);
      }));
      std::erase(leaving, members.back());
    }
    moves[group] = std::move(members);
  }
  return moves;
}

bool moves_under_way(const Catalog& catalog) {
  return std::ranges::any_of(catalog.moving, [&](const auto& move) {
    const auto is_up = [&](NodeId id) { return catalog.nodes.at(id).up(); };
    const auto& [group, before] = move;
    return has_quorum(catalog, before) && std::ranges::all_of(without(catalog.placement[group.value], before), is_up);
  });
}

Moves next_moves(const Catalog& catalog, const Placement& target, const std::vector<GroupId>& settled,
                 std::size_t most_per_node, const std::map<NodeId, std::size_t>& room) {
  const auto is_down = [&](NodeId id) { return !catalog.nodes.at(id).up(); };
  std::map<NodeId, std::size_t> arriving;
  std::map<NodeId, std::size_t> engaged;
  const auto begin_move = [&](NodeId leader, const Nodes& newcomers) {
    for (const NodeId id : newcomers) ++arriving[id];
    for (const NodeId id : newcomers) ++engaged[id];
    if (!newcomers.empty()) ++engaged[leader];
  };
  const auto is_taxed = [&](NodeId id) { return room.contains(id) && engaged[id] >= room.at(id); };
  for (const auto& [group, before] : catalog.moving) {
    // A move without a quorum is stuck, and must not hold up the others.
    if (contains(settled, group) || !has_quorum(catalog, before)) continue;
    const Nodes newcomers = without(catalog.placement[group.value], before);
    begin_move(std::ranges::any_of(newcomers, is_down) ? NodeId() : before.front(), newcomers);
  }

  Moves moves;
  for (const bool repairs : {true, false}) {
    for (std::uint32_t index = 0; index < target.size(); ++index) {
      const Nodes& now = catalog.placement[index];
      if (now == target[index] || std::ranges::any_of(now, is_down) != repairs) continue;
      if (!repairs && catalog.moving.contains(GroupId(index))) continue;
      const Nodes newcomers = without(target[index], now);
      const auto cannot_take = [&](NodeId id) {
        return is_down(id) || is_dead_end(catalog, GroupId(index), id) || arriving[id] >= most_per_node;
      };
      if (std::ranges::any_of(newcomers, cannot_take) || !has_quorum(catalog, now)) continue;
      if (!repairs && !newcomers.empty() && (is_taxed(now.front()) || std::ranges::any_of(newcomers, is_taxed)))
        continue;
      begin_move(now.front(), newcomers);
      moves[GroupId(index)] = target[index];
    }
  }
  return moves;
}

}  // namespace th
