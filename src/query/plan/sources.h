#pragma once

#include "query/plan/expressions.h"
#include "query/plan/scope.h"

namespace th::query {

// Gives a new block the sources of FROM and the conditions of their joins, and the scope their columns.
//
// Tools wrap every query in a SELECT, so a nested one is flattened into the block where that means the same, and keeps
// its filters and its proved top. One without groups lends its tables. One with groups lends those too, if it is alone
// and the block has none of its own.
Result<> bind_sources(Context& context, ExpressionBinder& binder, std::span<const From> from, bool has_own_groups,
                      Block& block, Scope& scope);

}  // namespace th::query
