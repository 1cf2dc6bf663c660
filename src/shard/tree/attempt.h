#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/window_sum.h"

namespace th::slices {

// An order that is to be answered from slices.
struct SliceOrder {
  OrderRun::Setup setup;
  Families::Question question;  // Set by its first attempt, like the next.
  std::vector<Recipe> kin;      // To be made along with its family.
};

// Served says why the order is for a plain run, whose outcome stands.
using Attempt = std::variant<OrderRun::Outcome, Lack, Served>;

// The newest moment of the order's partitions, on a timeline that keeps these columns.
Scope scope_of(Shelf& shelf, const OrderRun::Setup& setup, std::span<const std::uint32_t> columns, Instant now);
bool is_newer(const Moment& moment, const OrderRun::Setup& setup);
// By the partitions' sizes. The rows add up.
void share_out(const Moment& moment, std::uint64_t rows, Duration worked, std::span<CoveredDetail> details);

// On a worker. The outcome is of the order's versions or of later ones, which the fence allows as well.
Attempt attempt(const std::shared_ptr<Shelf>& shelf, SliceOrder& order);

}  // namespace th::slices
