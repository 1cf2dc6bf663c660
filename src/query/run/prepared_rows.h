#pragma once

#include "query/run/plans.h"
#include "sandbox/program.h"

namespace th::query {

// Those of the plan's table are the first input, and those of a joined one the second.
std::span<const abi::ColumnUse> columns_of_input(const RowPlan& plan, std::uint32_t input);

// The types of what the terms of a plan take. Nothing unless the steps before them are sound.
std::optional<std::vector<Type>> input_types(const RowPlan& plan);

// The rows of `source` after the plan's steps. They have input_types(), with 64 bits for each
// number that is no float. All outlive it. One thread.
std::unique_ptr<ColumnSource> prepared_rows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance);

std::unexpected<Error> too_many_rows(const abi::Budget& budget);

}  // namespace th::query
