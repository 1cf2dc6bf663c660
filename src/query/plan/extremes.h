#pragma once

#include "query/plan/block.h"

namespace th::query {

// The float of an extreme of quotients is the extreme of their floats, which hosts find far more cheaply, store, and
// can rank by. So the groups are planned with that, and the block is changed to use it, wherever the answer is the
// same.
Result<Flow> plan_with_extremes(Context& context, Block& block, PlanGroups plan_groups);

}  // namespace th::query
