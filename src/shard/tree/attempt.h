#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/window_sum.h"

namespace th::slices {

// An order that is to be answered from slices.
struct SliceOrder {
  OrderRun::Setup setup;
  Families::Question question;  // Set by its first attempt.
};

// Served says why the order is for a plain run, whose outcome stands.
using Attempt = std::variant<OrderRun::Outcome, Lack, Served>;

// On a worker. The outcome is of the order's versions or of later ones, which the fence allows as well.
Attempt attempt(const std::shared_ptr<Shelf>& shelf, SliceOrder& order);

}  // namespace th::slices
