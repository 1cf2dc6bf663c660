#pragma once

#include "query/plan/block.h"

namespace th::query {

// The value of a subquery in an expression, whose own tables are the owners from `first` on. `subjects` stand before
// IN.
//
// One that names no outer column runs first, and becomes a constant. One that is matched by one key of few values
// becomes a list, which a scan can apply. Any other becomes a Lookup. Nothing if it needs a Domain: see dependent.h.
Result<std::optional<TermId>> subquery_term(Context& context, const Syntax& value, std::span<const TermId> subjects,
                                            Block block, Owner first);

// An error unless it has as many columns as its place wants.
Result<> check_width(const Syntax& value, std::span<const TermId> subjects, const Block& block);
// `term` lacks only its number.
Result<TermId> add_lookup(Context& context, Lookup lookup, Term term);

}  // namespace th::query
