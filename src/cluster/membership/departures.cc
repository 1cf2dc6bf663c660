#include "cluster/membership/departures.h"

#include <algorithm>

namespace th::cluster {
namespace {

using Stocks = std::map<NodeId, std::set<Digest>>;  // What each node lacks.

std::set<NodeId> draining_without_groups(const Catalog& catalog) {
  std::set<NodeId> idle;
  for (const auto& [id, node] : catalog.nodes) {
    if (node.state == NodeState::draining) idle.insert(id);
  }
  for (GroupId group; !idle.empty() && group.value < catalog.placement.size(); group = group.next()) {
    for (const NodeId id : catalog.holders(group)) idle.erase(id);
  }
  return idle;
}

}  // namespace

std::vector<NodeId> drained_nodes(const Catalog& catalog, const Catalog& before, const std::vector<Beat>& beats) {
  const std::set<NodeId> idle = draining_without_groups(catalog);
  if (idle.empty()) return {};
  const std::vector<NodeId>& keepers = catalog.placement[kCatalogGroup.value];
  std::set<Digest> scarce = catalog.artifacts();
  // Otherwise the nodes have looked for other files than count now.
  if (!std::ranges::is_permutation(keepers, before.placement[kCatalogGroup.value]) ||
      !std::ranges::includes(before.artifacts(), scarce)) {
    return {};
  }
  Stocks stocks;
  for (const Beat& beat : beats) {
    if (beat.version >= before.version && beat.stock.checked && catalog.names(beat.member))
      stocks[beat.member.node] = {beat.stock.missing.begin(), beat.stock.missing.end()};
  }
  std::erase_if(scarce, [&](const Digest& artifact) {
    const auto holds = [&](NodeId keeper) { return stocks.contains(keeper) && !stocks[keeper].contains(artifact); };
    return 2 * std::ranges::count_if(keepers, holds) > std::ssize(keepers);
  });
  std::vector<NodeId> drained;
  for (const NodeId id : idle) {
    const bool lost = contains(catalog.lost, Member{id, catalog.nodes.at(id).incarnation});
    if (lost || std::ranges::includes(stocks[id], scarce)) drained.push_back(id);
  }
  return drained;
}

}  // namespace th::cluster
