#pragma once

#include <algorithm>

#include "base/contains.h"
#include "catalog/changes.h"

namespace th::cluster {

// Whether the nodes that have not heard of an announcement could commit in some partition by themselves.
inline bool may_write_unawares(const Catalog& catalog, const Unheard& unheard) {
  const auto hold_most_of = [&](const std::vector<NodeId>& nodes) {
    return 2 * std::ranges::count_if(nodes, [&](NodeId id) { return contains(unheard, id); }) > std::ssize(nodes);
  };
  for (PartitionId id; id.value < catalog.partitions; id = id.next()) {
    const auto move = catalog.moving.find(group_of(id));
    if (hold_most_of(catalog.placement[group_of(id).value]) ||
        (move != catalog.moving.end() && hold_most_of(move->second)))
      return true;
  }
  return false;
}

}  // namespace th::cluster
