#pragma once

#include "catalog/catalog.h"

namespace th {

// Whether `copy` comes from an old disk of a cluster's only node, which may have run by itself since:
// it keeps the catalog on that node and at most one more, and has never heard of a node on which `grown` keeps it.
bool is_early_fork(const Catalog& copy, const Catalog& grown);

// Whether nodes that hold `copy` would ignore the versions that follow `group`, the state of the catalog's group. That
// happens when the group has gone on from a disk that had missed some changes. A copy that an earlier release
// has left with other contents under the group's version counts too.
bool overshadows(const Catalog& copy, const Catalog& group);

// A catalog that is later than both, and begins a lineage from `seed`. It has the nodes of both, and the
// copy's placement of all groups but the catalog's own. Its tables, services and principals are the copy's, which had
// been acknowledged, unless the group has changed its own since the two parted. Of an early fork it takes nothing.
Catalog reconcile(const Catalog& group, const Catalog& copy, std::uint64_t seed);

// If an earlier release has left `copy` with other contents under the group's version: a later catalog that is the
// group's, with only the tokens and rights that both have, and with the tables and services of either. Those on which
// the two differ are disputed.
std::optional<Catalog> mend_split(const Catalog& group, const Catalog& copy, std::uint64_t seed);

}  // namespace th
