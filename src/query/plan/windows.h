#pragma once

#include "query/plan/block.h"
#include "query/plan/expressions.h"

namespace th::query {

// `place` is that of its arguments, and `select` the owner of its SELECT's windows.
Result<TermId> bind_window(Context& context, ExpressionBinder& binder, const Syntax& call, Place place, Owner select);

// If every window of a block lies within the partition key of its one table, they become columns of that table, which
// its hosts compute. The block then has none, so it can be flattened, and its rows need not travel.
void move_windows_to_hosts(Context& context, Block& block, Owner select);

}  // namespace th::query
