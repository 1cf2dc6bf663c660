#pragma once

#include "shard/host/own_pieces.h"

namespace th {

// Runs one order, or a part of one, and calls back on the loop.
using RunOrder = std::function<void(OrderRun::Setup, Fn<void(OrderRun::Outcome)>)>;

inline bool is_composite(const Job& job) {
  return !job.windows.empty() || !job.orderings.empty() || !job.references.empty();
}

// Runs an order whose job has windows, orderings or references as simple orders over the same versions, which know of
// none of those: one for each window and each reference, or for Job::latest_by ever longer ones until they hold enough
// rows. It then discloses their partials as one. Loop thread only.
void run_composite(Env& env, Scheduler& scheduler, OwnPieces& pieces, RunOrder run, OrderRun::Setup setup,
                   Fn<void(OrderRun::Outcome)> done);

}  // namespace th
