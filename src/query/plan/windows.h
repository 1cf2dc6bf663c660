#pragma once

#include "query/plan/block.h"
#include "query/plan/expressions.h"

namespace th::query {

// `place` is that of its arguments, and `select` the owner of its SELECT's windows.
Result<TermId> bind_window(Context& context, ExpressionBinder& binder, const Syntax& call, Place place, Owner select);
Result<TermId> row_number_term(Context& context, Owner select, std::vector<TermId> partitions,
                               std::vector<SortTerm> sorts, WindowFunction function = WindowFunction::row_number);

// Those that the coordinator computes for the block.
std::vector<TermId> windows_of(const Context& context, const Block& block);
// Whether a condition on the block's outputs could as well come before its windows.
bool keeps_partitions_whole(const Context& context, const Block& block, TermId condition);

// If every window of a block lies within the partition key of its one table, they become columns of that table, which
// its hosts compute. The block then has none, so it can be flattened, and its rows need not travel.
void move_windows_to_hosts(Context& context, Block& block, Owner select);

// Groups that each lie within one partition key are the first rows of windows on the hosts. The block then has none, so
// it can be flattened into one that groups them again. That is a scan each time, so it only marks such a block unless
// Remedies::windows_groups is set.
Result<> groups_as_windows(Context& context, Block& block);

}  // namespace th::query
