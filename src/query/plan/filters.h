#pragma once

#include "query/plan/binder.h"

namespace th::query {

// The conditions that AND joins in this one.
std::vector<TermId> conjuncts_of(const Terms& terms, std::optional<TermId> condition);

// Gives the plan the conditions of WHERE that a scan can apply, as its filters and keys. The rest stay in `bound`.
Result<> push_filters(Bound& bound, const Schema& schema, abi::Plan& plan);

}  // namespace th::query
