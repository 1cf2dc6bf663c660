#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/copy_cache.h"

namespace th {

struct CopyOutcome {
  Disclosure disclosure;
  std::vector<CoveredDetail> details;  // By shard. The sum of the rows is exact, and the rest a guess.
  std::shared_ptr<const CopyPartial> made;
  bool newer = false;  // The copy was ahead of the order's versions.
};

// Runs an order on a table copy, as if that were one partition, and on those that it lacks, on this thread. An error of
// any kind says only that the order is to scan its partitions, which then gives the error or the answer that stands.
// It may give up the plan's base.
Result<CopyOutcome> run_on_copy(Env& env, const OrderRun::Setup& setup, CopyPlan& plan);

}  // namespace th
