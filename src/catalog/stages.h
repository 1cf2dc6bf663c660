#pragma once

#include <deque>
#include <optional>

#include "catalog/catalog.h"
#include "catalog/leader_balancer.h"

namespace th {

// The way from the catalog's placement to the replicas of `target`, in stages that each move either partitions'
// replicas or their leaders. A host's cached partials are of the very partitions that it leads, so each change of those
// costs it all of them, however small. Hence leaders change in at most two bursts, and never in a trickle:
//
//   1. Replicas move, except those that lead.
//   2. Other replicas lead in place of those that have to go.
//   3. These go.
//   4. Leaders are evened out, unless `loads` show that they are even enough.
//
// No replica is copied twice. Stages with nothing to do are left out, but there is always one.
std::deque<Placement> plan_stages(const Catalog& catalog, const Placement& target, const std::optional<Loads>& loads);

}  // namespace th
