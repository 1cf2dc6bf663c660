#pragma once

#include "query/plan/block.h"
#include "query/run/answer.h"

namespace th::query {

struct QueryPlan {
  Tree tree;
  std::vector<Heading> headings;
  bool lists_rows = false;
  std::map<std::uint32_t, Oid> parameter_types;  // Of the placeholders whose places tell them.
};

Result<QueryPlan> plan(const Statement& statement, Surroundings& surroundings, std::int64_t now_us, Level level,
                       std::uint64_t most_rows);

// Its columns are the block's outputs.
Result<Flow> plan_block(Context& context, Block block);

}  // namespace th::query
