#pragma once

#include "shard/run/order_run.h"

namespace th {

// Runs one order, or a part of one, and calls back on the loop.
using RunOrder = std::function<void(OrderRun::Setup, Fn<void(OrderRun::Outcome)>)>;

inline bool is_composite(const Job& job) { return !job.windows.empty() || !job.orderings.empty(); }

// Runs an order whose job has windows or orderings as simple orders over the same versions, which know of neither: one
// for each window, or for Job::latest_by ever longer ones until they hold enough rows. It then discloses their partials
// as one. Loop thread only.
void run_composite(Env& env, Scheduler& scheduler, RunOrder run, OrderRun::Setup setup,
                   Fn<void(OrderRun::Outcome)> done);

}  // namespace th
