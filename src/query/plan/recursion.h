#pragma once

#include "query/plan/scope.h"

// WITH RECURSIVE. Its steps run on the coordinator. A table that they join is read once before them, with only its own
// conditions.
namespace th::query {

// Its two selects, whose columns then have the same types. `outside` may be null.
Result<std::vector<Block>> bind_recursion(Context& context, const From& from, Outside* outside);

// Where the second of those names the recursion. It has one more column than `names` if that depends on a Domain.
Result<Source> last_step_source(Context& context, std::uint32_t recursion, std::vector<std::string>& names);

// Of either kind of source, with all its columns. It uses the branches up.
Result<Flow> plan_recursion(Context& context, Source& source);

}  // namespace th::query
