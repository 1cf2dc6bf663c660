#pragma once

#include "query/plan/scan.h"

namespace th::query {

// Plans what hosts do with the rows of a prepared source before they add them up: its windows, or its join. It fills in
// the stage's columns, the filters of a joined table, and `by_partition`. `where` is what the scan leaves of the
// source's `before`. Gives the term that each input of the row terms then has, or kNoTerm.
Result<std::vector<TermId>> plan_preparation(Context& context, const Scan& scan, std::optional<TermId> where,
                                             StagePlan& stage, RowPlan::ByPartition& by_partition);

// Has the inputs among the terms name their places in the columns that it gives.
std::vector<abi::ColumnUse> number_columns(const Source& source, std::vector<Term>& terms);

}  // namespace th::query
