#pragma once

#include "query/plan/block.h"

namespace th::query {

// The value of a subquery in an expression, whose own tables are the owners from `first` on. `subjects` stand before
// IN.
//
// One that names no outer column runs first, and becomes a constant. One that is matched by one key of few values
// becomes a list, which a scan can apply. Any other becomes a Lookup.
Result<TermId> subquery_term(Context& context, Syntax::Kind kind, std::span<const TermId> subjects, Block block,
                             Owner first);

}  // namespace th::query
