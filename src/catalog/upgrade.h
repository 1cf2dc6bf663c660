#pragma once

#include "catalog/commands.h"

// Upgrades node by node, as the catalog sees them. Each node's profile names the program that it last joined with.
namespace th {

// The level to which finishing would take the cluster. It is the present one unless an upgrade is under way.
Level coming_level(const Catalog& catalog);
// Those that hold that back. A dead or removed one does not, and is refused if it returns with its old program.
std::vector<NodeId> nodes_to_upgrade(const Catalog& catalog);

// A program opens the folders of levels at which it no longer works, but halts if it meets a peer that works at one.
// So a leader that finds its catalog there is among its like, and takes it to the program's oldest level with this
// entry, which the programs of that level know too.
ReplaceCatalog raise_stopped_cluster(const Catalog& catalog, Level oldest, std::uint64_t seed);

Result<> run(Catalog& catalog, const FinishUpgrade& finish);

}  // namespace th
