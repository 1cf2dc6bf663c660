#pragma once

#include "query/plan/block.h"

namespace th::query {

// The keys and aggregates of any grouped block. Hosts add up what they can, and the coordinator the rest after the
// joins: sum(p.amount * f.rate) is that of each group's sum(p.amount) times its f.rate.
Result<Flow> plan_joined_groups(Context& context, const Block& block, PlanGroups plan_groups);

}  // namespace th::query
