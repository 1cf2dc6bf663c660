#include "catalog/upgrade.h"

#include <fmt/ranges.h>

namespace th {

Level coming_level(const Catalog& catalog) {
  Level level = catalog.level;
  for (const auto& [id, node] : catalog.nodes) {
    if (!dismissed(node.state)) level = std::max(level, node.profile.release.newest);
  }
  return level;
}

std::vector<NodeId> nodes_to_upgrade(const Catalog& catalog) {
  const Level level = coming_level(catalog);
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : catalog.nodes) {
    if (!dismissed(node.state) && node.profile.release.newest < level) nodes.push_back(id);
  }
  return nodes;
}

ReplaceCatalog raise_stopped_cluster(const Catalog& catalog, Level oldest, std::uint64_t seed) {
  ReplaceCatalog raise{catalog.version, catalog};
  ++raise.catalog.version;
  if (!catalog.lineage.empty()) raise.catalog.lineage.push_back(seed | 1U);
  raise.catalog.level = oldest;
  raise.catalog.loss_chain.set(oldest, catalog.losses());
  return raise;
}

Result<> run(Catalog& catalog, const FinishUpgrade& /*finish*/) {
  if (const std::vector<NodeId> behind = nodes_to_upgrade(catalog); !behind.empty()) {
    return fail(Code::conflict, "old_program", "the nodes [{}] still run an older release; upgrade them first",
                fmt::join(behind, ", "));
  }
  const std::uint64_t losses = catalog.losses();
  catalog.level = coming_level(catalog);
  catalog.loss_chain.set(catalog.level, losses);
  return {};
}

}  // namespace th
