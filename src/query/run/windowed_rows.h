#pragma once

#include "query/run/plans.h"
#include "sandbox/program.h"

namespace th::query {

// The types of what the terms of a plan take. Nothing unless the steps before them are sound.
std::optional<std::vector<Type>> input_types(const RowPlan& plan);

// The rows of `source`, which come key by key, after the plan's windows. They have input_types(), with 64 bits for each
// number that is no float. All outlive it. One thread.
std::unique_ptr<ColumnSource> windowed_rows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance);

std::unexpected<Error> too_many_rows(const abi::Budget& budget);

}  // namespace th::query
