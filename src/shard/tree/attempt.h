#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/window_sum.h"

namespace th::slices {

// An order that is to be answered from slices.
struct SliceOrder {
  OrderRun::Setup setup;
  std::shared_ptr<Family> family;
  Range window;
  std::shared_ptr<const Band> band;  // Null if the family is the order's own.
  double allowance_rows = 0;
  // Set by an attempt.
  double rows = 0;  // About how many the window has, whether they match or not.
  std::optional<bool> abridges;
};

// The order lacks more slices than one attempt may make, on these timelines.
struct Stalled {
  std::vector<std::shared_ptr<Timeline>> timelines;
};
// The order is for a plain run, whose outcome stands. Errors come to this too.
struct Plainly {};

using Attempt = std::variant<OrderRun::Outcome, Stalled, Plainly>;

// On a worker. The outcome is of the order's versions or of later ones, which the fence allows as well.
Attempt attempt(const std::shared_ptr<Shelf>& shelf, SliceOrder& order);

}  // namespace th::slices
