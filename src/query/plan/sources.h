#pragma once

#include "query/plan/expressions.h"
#include "query/plan/scope.h"

namespace th::query {

// What a SELECT does with the rows of its FROM.
struct UseOfRows {
  bool changes_them = false;  // By groups of its own, or by a series.
  bool shows_order = false;   // In an aggregate, a window or DISTINCT ON.
};

// Gives a new block the sources of FROM and the conditions of their joins, and the scope their columns.
//
// Tools wrap every query in a SELECT, so a nested one is flattened into the block where that means the same, and keeps
// its filters and its proved top. One without groups lends its tables. One with groups lends those too, if it is alone
// and the block has none of its own.
Result<> bind_sources(Context& context, ExpressionBinder& binder, std::span<const From> from, UseOfRows use,
                      Block& block, Scope& scope);

}  // namespace th::query
