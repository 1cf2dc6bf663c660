#pragma once

#include "query/plan/scope.h"

namespace th::query {

// Turns the names of a SELECT into terms. `outer` has the columns round a subquery in an expression.
Result<Block> bind_select(Context& context, const Select& select, Scope* outer = nullptr);

}  // namespace th::query
