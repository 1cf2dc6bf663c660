#pragma once

#include "shard/run/order_run.h"

namespace th::sums {

using MakeWhole = decltype(Abridgement::whole);

// Null once the cluster has sketches. Until then a host abridges its tops to the watched keys, and this scans the
// order's rows again if a later round needs the others. `pinned` keeps the tables alive.
MakeWhole whole_unless_sketched(Env& env, const OrderRun::Setup& setup,
                                absl::FunctionRef<const rows::TableVersion*(std::size_t shard)> table_of,
                                const std::shared_ptr<const void>& pinned);

}  // namespace th::sums
