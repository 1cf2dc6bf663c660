#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/work.h"

namespace th::slices {

// The counted partial of a total without floors. See RunningPartial.
Result<std::shared_ptr<const Tallies>> counted_partial(Total& total, std::span<const abi::TallyLayout> layouts);

// Adds up all rows of an order's window, whose versions are those of the moment. It takes turns of a few blocks, to
// each of which the cap on CPU applies. Unlike a plain run it keeps one tally for each worker and not for each
// partition, as merging those costs nearly what making them does. Calls `done` on the loop.
void scan_window(std::shared_ptr<Shelf> shelf, Scheduler& scheduler, OrderRun::Setup setup, Families::Question question,
                 std::shared_ptr<const Moment> moment, Fn<void(OrderRun::Outcome)> done);

}  // namespace th::slices
