#pragma once

#include "query/run/answer.h"
#include "query/run/tree.h"

namespace th::query {

Heading explanation_heading();
// A row for each stage, and for each node above it but those that only compute columns. The trees run in this order,
// and the later ones are shown as if the earlier had given no rows.
Result<Answer> explain(std::span<const Tree> trees, Work& work);

}  // namespace th::query
