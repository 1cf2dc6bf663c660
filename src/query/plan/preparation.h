#pragma once

#include "query/plan/scan.h"

namespace th::query {

// Plans the steps that the rows of a prepared source take on its hosts before they are added up. They are the nodes
// that the coordinator would run. It fills in the stage's columns, the filters of a second table, and `by_partition`.
// `where` is what the scan leaves of the source's `before`. Gives the term that each input of the row terms then has.
Result<std::vector<TermId>> plan_preparation(Context& context, const Scan& scan, std::optional<TermId> where,
                                             StagePlan& stage, RowPlan::ByPartition& by_partition);

// The rows of a table that pass `where`, as hosts read them beside another, with the columns that `used` rests on.
Result<HostJoin> second_table(Context& context, const Source& source, std::span<const TermId> where,
                              std::span<const TermId> used);

abi::ColumnUse use_of(const Column& column);

}  // namespace th::query
