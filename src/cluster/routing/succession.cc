#include "cluster/routing/succession.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

namespace th::cluster {
namespace {

constexpr int kSweeps = 4;
constexpr std::int64_t kShare = 1000;  // Of a host.
constexpr std::int64_t kMostAfterALoss = 1900;

// Leaders are levelled by their load, so the placement shows who has room: a host that leads few partitions leads heavy
// ones, or is slow, and one that leads nothing is a standby.
class Rooms {
 public:
  enum class Room : std::uint8_t { ample, usual, filled_by_the_zone, spoken_for, none };

  explicit Rooms(const Catalog& catalog) : catalog_(catalog) {
    for (const std::vector<NodeId>& placed : partitions()) ++led_[placed.front()];
    for (GroupId group = result_group(0); group.value < kFirstPartitionGroup && !led_.empty(); group = group.next())
      coordinators_.insert(catalog.placement[group.value].front());
    for (const std::vector<NodeId>& placed : partitions()) {
      if (!leads_few(placed.front())) continue;
      for (const NodeId id : placed) stands_by_for_.emplace(id, zone_of(placed.front()));
    }
  }

  Room of(NodeId follower, NodeId leader) const {
    if (leads_few(follower)) return Room::none;
    if (led_.contains(follower) || coordinators_.contains(follower)) return Room::usual;
    return !leads_few(leader) && stands_by_for_.contains({follower, zone_of(leader)}) ? Room::spoken_for : Room::ample;
  }

  std::string_view zone_of(NodeId id) const { return catalog_.nodes.at(id).profile.zone; }
  // No host has much less than a share, and no partition much less than a mean one.
  std::int64_t load_of(NodeId id) const {
    return led_.contains(id) ? std::max<std::int64_t>(kShare, kShare * led_.at(id) * led_.size() / catalog_.partitions)
                             : 0;
  }
  std::int64_t weight_of_one(NodeId leader) const {
    return load_of(leader) / static_cast<std::int64_t>(led_.at(leader));
  }

 private:
  std::span<const std::vector<NodeId>> partitions() const {
    return catalog_.placement | std::views::drop(kFirstPartitionGroup);
  }
  bool leads_few(NodeId id) const { return led_.contains(id) && 2 * led_.at(id) * led_.size() < catalog_.partitions; }

  const Catalog& catalog_;
  absl::flat_hash_map<NodeId, std::size_t> led_;
  absl::flat_hash_set<NodeId> coordinators_;
  absl::flat_hash_set<std::pair<NodeId, std::string_view>> stands_by_for_;  // With the heavy leader's zone.
};

// Each leader's partitions are dealt well by themselves, but a follower of several in one zone may have got too many.
void even_out_zones(const Catalog& catalog, const Rooms& rooms, std::vector<NodeId>& successors) {
  absl::flat_hash_map<std::pair<NodeId, NodeId>, std::int64_t> from_node;
  absl::flat_hash_map<std::pair<NodeId, std::string_view>, std::int64_t> from_zone;
  // Returns its load after the leader's loss, plus that after the zone's. Leaders are levelled, so a host with more
  // partitions than others has light ones, and what it leads beyond a share counts half.
  const auto inherit = [&](NodeId heir, NodeId leader, std::int64_t weight) {
    const std::int64_t legacies =
        (from_node[{heir, leader}] += weight) + (from_zone[{heir, rooms.zone_of(leader)}] += weight);
    return rooms.load_of(heir) + std::min(rooms.load_of(heir), kShare) + legacies;
  };
  for (int sweep = 0; sweep <= kSweeps; ++sweep) {
    for (std::size_t group = kFirstPartitionGroup; group < successors.size(); ++group) {
      NodeId& successor = successors[group];
      if (!successor) continue;
      const NodeId leader = catalog.placement[group].front();
      const std::int64_t weight = rooms.weight_of_one(leader);
      if (sweep > 0) {
        inherit(successor, leader, -weight);
        const auto cost = [&](NodeId id) {
          const std::int64_t after = rooms.load_of(id) + from_zone[{id, rooms.zone_of(leader)}] + weight;
          Rooms::Room room = rooms.of(id, leader);
          if (room == Rooms::Room::usual && after > kMostAfterALoss) room = Rooms::Room::filled_by_the_zone;
          // Among equals it moves on, which may make room for a chain of such steps.
          return std::tuple(!catalog.nodes.at(id).up(), room, inherit(id, leader, 0), id == successor);
        };
        successor = std::ranges::min(catalog.placement[group] | std::views::drop(1), {}, cost);
      }
      inherit(successor, leader, weight);
    }
  }
}

}  // namespace

std::vector<NodeId> plan_successors(const Catalog& catalog) {
  std::vector<NodeId> successors(catalog.placement.size());
  const Rooms rooms(catalog);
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
      const auto room = kind == GroupKind::partition ? rooms.of(id, leader) : Rooms::Room::usual;
      const int in_common = shared.at({kind, leader, id});
      // A follower that shares few groups with the leader has few chances to get its part.
      return std::tuple(!node.up(), is_unfit, room, inherited, in_common, of_zone[{kind, leader, node.profile.zone}]);
    });
    successors[group.value] = successor;
    ++of_node[{kind, leader, successor}];
    ++of_zone[{kind, leader, catalog.nodes.at(successor).profile.zone}];
  }
  even_out_zones(catalog, rooms, successors);
  return successors;
}

}  // namespace th::cluster
