#pragma once

#include "shard/run/order_run.h"
#include "shard/running/audience.h"
#include "shard/timeline/moment.h"

namespace th::running {

// A window of the order column, and the rest of a job's input.
struct Window {
  ScanSpec input;
  rows::Range orders;
};

// Makes the counted partial of all rows of an order's window, whose versions are those of the moment. It takes turns of
// a few blocks, to each of which the cap on CPU applies, and so all idle workers can share even one partition. Calls
// `done` on the loop. The audience may be null.
void scan_window(Env& env, Scheduler& scheduler, OrderRun::Setup setup, Window window,
                 std::shared_ptr<const timeline::Moment> moment, std::shared_ptr<Audience> audience,
                 Fn<void(OrderRun::Outcome)> done);

}  // namespace th::running
