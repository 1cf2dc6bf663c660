#include "catalog/stages.h"

#include <algorithm>

#include "base/contains.h"
#include "catalog/placement.h"

namespace th {
namespace {

using Nodes = std::vector<NodeId>;

constexpr double kWorthASecondBurst = 0.05;  // Of the busiest host's load.

std::span<Nodes> partitions_of(Placement& placement) { return std::span(placement).subspan(kFirstPartitionGroup); }

void put_first(Nodes& members, NodeId leader) {
  const auto found = std::ranges::find(members, leader);
  if (found != members.end()) std::iter_swap(members.begin(), found);
}

// The wanted members, but with the present leader first. If it has to go, it keeps a newcomer's place for now.
Nodes around_leader(const Catalog& catalog, const Nodes& now, Nodes wanted) {
  const auto leader =
      std::ranges::find_if(now, [&](NodeId id) { return contains(wanted, id) || catalog.nodes.at(id).up(); });
  if (leader == now.end() || wanted.size() == 1) return wanted;
  if (!contains(wanted, *leader)) {
    const auto last_to_come = std::ranges::min_element(wanted, {}, [&](NodeId id) {
      const bool other_zone = catalog.nodes.at(id).profile.zone != catalog.nodes.at(*leader).profile.zone;
      return std::tuple(contains(now, id), other_zone, id == wanted.front());
    });
    if (!contains(now, *last_to_come)) *last_to_come = *leader;
  }
  put_first(wanted, *leader);
  return wanted;
}

// The members that are there and will stay, with the likeliest leader first.
Nodes staying(const Nodes& now, const Nodes& wanted, const Nodes& leaders) {
  Nodes members = wanted;
  std::erase_if(members, [&](NodeId id) { return !contains(now, id); });
  const auto able = std::ranges::find_if(members, [&](NodeId id) { return std::ranges::binary_search(leaders, id); });
  if (able != members.end()) put_first(members, *able);
  return members;
}

Placement with_leaders_of(Placement placement, const Placement& leading) {
  for (std::size_t group = kFirstPartitionGroup; group < placement.size(); ++group) {
    put_first(placement[group], leading[group].front());
  }
  return placement;
}

}  // namespace

std::deque<Placement> plan_stages(const Catalog& catalog, const Placement& target, const std::optional<Loads>& loads) {
  Placement first = target;
  for (std::size_t group = kFirstPartitionGroup; group < target.size(); ++group) {
    first[group] = around_leader(catalog, catalog.placement[group], target[group]);
  }
  std::deque<Placement> stages{first};
  if (!std::ranges::equal(first, target, std::ranges::is_permutation)) {
    const Nodes leaders = partition_leaders(catalog, target);
    Placement interim = target;
    for (std::size_t group = kFirstPartitionGroup; group < target.size(); ++group) {
      interim[group] = staying(first[group], target[group], leaders);
    }
    const Loads weighed = loads.value_or(Loads{.weights = std::vector<double>(catalog.partitions, 1)});
    const double interim_load = level_leaders(partitions_of(interim), leaders, weighed).most_after;
    stages.push_back(with_leaders_of(first, interim));
    stages.push_back(with_leaders_of(target, interim));

    Placement last = stages.back();
    const double last_load = level_leaders(partitions_of(last), leaders, weighed).most_after;
    const bool all_able = std::ranges::equal(partitions_of(interim), std::span(target).subspan(kFirstPartitionGroup),
                                             [&](const Nodes& now, const Nodes& wanted) {
                                               return now.front() == wanted.front() || contains(leaders, now.front());
                                             });
    if (loads && all_able) {
      if (last_load < (1 - kWorthASecondBurst) * interim_load) stages.push_back(std::move(last));
      return stages;
    }
  }
  if (stages.back() != target) stages.push_back(target);
  return stages;
}

}  // namespace th
