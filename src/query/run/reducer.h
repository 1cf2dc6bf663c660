#pragma once

#include "query/run/plans.h"
#include "sandbox/program.h"

namespace th::query {

// The answer as JSON. The partial has the tallies of describe(rows), or is empty if no row was read.
Result<std::string> reduce_groups(const RowPlan& rows, const GroupPlan& groups, std::span<const abi::TallyView> partial,
                                  const Allowance& allowance);

}  // namespace th::query
