#pragma once

#include "query/run/relation.h"

namespace th::query {

// Before the cells of these columns are sorted or matched with each other. Packed quotients are compared as texts, so
// it is an error if two differ whose errors let them be equal, or in the other order. See estimate.h.
Result<> check_apart(std::initializer_list<const Values*> columns, Work& work);
// Whether a quotient in the column has an error.
bool has_estimates(const Values& column);

}  // namespace th::query
