#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// The rows for which the term is true.
Result<std::vector<Row>> rows_where(std::span<const Term> terms, TermId condition, const Relation& input, Work& work);

Result<Relation> compute(const ComputePlan& plan, const Relation& input, Work& work);

}  // namespace th::query
