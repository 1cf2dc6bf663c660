#pragma once

#include "query/plan/context.h"

// PostgreSQL's functions of its catalog and of the session. Each is a term with a small table of labels.
namespace th::query {

// Nothing if it is none of them.
Result<std::optional<TermId>> call_catalog_function(Context& context, const std::string& name,
                                                    std::span<const TermId> args);

// A cast to `regclass` or its like, of a name or a number.
Result<TermId> object_name(Context& context, const std::string& type, TermId id);
// The number that such a name stands for. Any other value stays as it is.
Result<TermId> object_number(Context& context, TermId id);

}  // namespace th::query
