#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// Of the column that a call makes. Nothing unless it suits columns of these types, as it may come from a peer.
std::optional<Type> result_type(const WindowPlan& plan, const WindowPlan::Call& call, std::span<const Type> columns);

Result<Relation> add_windows(const WindowPlan& plan, Relation input, Work& work);

}  // namespace th::query
