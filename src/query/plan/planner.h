#pragma once

#include "base/level.h"
#include "query/sql/syntax.h"
#include "rows/column/schema.h"
#include "tallyhost/abi/messages.h"

namespace th::query {

// What a handler would return for this statement. Its arguments are a RowPlan, and its state is a GroupPlan.
Result<abi::Plan> plan(const Statement& statement, const std::string& table, const Schema& schema, std::int64_t now_us,
                       Level level);

}  // namespace th::query
