#pragma once

#include "query/run/plans.h"
#include "sandbox/program.h"

namespace th::query {

// The stage as a manifest describes it. An error unless run_rows() can take the plan, which may come from a peer.
Result<abi::Stage> describe(const RowPlan& plan);

// As Program::run_shaped(). What a row emits depends only on its cells, unless the plan goes by partition.
Result<> run_rows(const RowPlan& plan, ColumnSource& source, EmitSink& sink, const Allowance& allowance);

}  // namespace th::query
