#pragma once

#include "catalog/changes.h"

// Upgrades node by node, as the catalog sees them. Each node's profile names the program that it last joined with.
namespace th {

// The level to which finishing would take the cluster. It is the present one unless an upgrade is under way.
Level coming_level(const Catalog& catalog);
// Those that hold that back. A dead or removed one does not, and is refused if it returns with its old program.
std::vector<NodeId> nodes_to_upgrade(const Catalog& catalog);

Result<> run(Catalog& catalog, const FinishUpgrade& finish);

}  // namespace th
