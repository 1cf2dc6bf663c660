#pragma once

#include "query/plan/scope.h"

namespace th::query {

// Turns the names of a SELECT into terms. `outside` has the columns round it, or is null.
Result<Block> bind_select(Context& context, const Select& select, Outside* outside = nullptr);

}  // namespace th::query
