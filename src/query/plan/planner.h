#pragma once

#include "query/plan/block.h"
#include "query/run/answer.h"

namespace th::query {

struct QueryPlan {
  Tree tree;
  std::vector<Heading> headings;
  bool lists_rows = false;
};

Result<QueryPlan> plan(const Statement& statement, Surroundings& surroundings, std::int64_t now_us, Level level,
                       std::uint64_t most_rows, Purpose purpose);

struct ParameterType {
  Oid oid = 0;
  bool is_cast = false;  // The statement names it.
};
// Of the placeholders whose places tell them. What is wrong with the statement shows once it is planned with these.
Result<std::map<std::uint32_t, ParameterType>> type_parameters(const Statement& statement, Surroundings& surroundings,
                                                               Level level);

// Its columns are the block's outputs.
Result<Flow> plan_block(Context& context, Block block);

}  // namespace th::query
