#pragma once

#include "shard/run/order_run.h"

namespace th {

// A partition hears of a change of a column before any node's catalog has it, and a call may be older still. This
// refuses a job that was planned for columns which these shards no longer have, or which may now be null. A widened
// column needs no such check; see ScanSpec::widened.
Result<> check_changed_columns(const Job& job, const Program& program, std::span<const OrderRun::Shard> shards);

}  // namespace th
