#pragma once

#include "query/plan/terms.h"
#include "query/run/plans.h"
#include "query/sql/syntax.h"
#include "rows/column/schema.h"

namespace th::query {

// A statement whose names have become terms. An input is a column, by its position in the schema.
struct Bound {
  struct Aggregate {
    Fold fold = Fold::count;
    TermId term = 0;
    bool distinct = false;

    bool operator==(const Aggregate&) const = default;
  };

  Terms terms;
  std::optional<TermId> where;
  std::vector<TermId> keys;
  std::vector<Aggregate> aggregates;
  GroupPlan groups;  // It names `terms`, and has neither terms nor aggregates of its own.
};

// Nothing in `groups` rests on a column but through a key or an aggregate.
Result<Bound> bind(const Statement& statement, const Schema& schema, std::int64_t now_us, Level level);

}  // namespace th::query
