#pragma once

#include "query/plan/context.h"

namespace th::query {

// Conditions that are all true exactly where these are, and that no AND joins, unless they are among `whole`.
std::vector<TermId> conjuncts_of(const Terms& terms, std::span<const TermId> conditions,
                                 std::span<const TermId> whole = {});
// Nothing if there are none.
Result<std::optional<TermId>> all_of(Terms& terms, std::span<const TermId> conditions);

// Gives the plan the conditions that a scan can apply, as the filters of its next input or the keys of its first, and
// returns the rest.
Result<std::optional<TermId>> push_filters(Context& context, std::span<const TermId> conditions, const Schema& schema,
                                           abi::Plan& plan);

}  // namespace th::query
