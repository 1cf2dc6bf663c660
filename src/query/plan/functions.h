#pragma once

#include "query/plan/terms.h"

namespace th::query {

// A function that is no aggregate, or an operator that stands for one. `now_us` is the time of the call.
Result<TermId> call_function(Terms& terms, const std::string& name, std::span<const TermId> args, std::int64_t now_us);

// The first of `args` as the type of this name, whose own arguments follow.
Result<TermId> cast(Terms& terms, const std::string& type, std::span<const TermId> args);

// `args` are the text, the pattern, and perhaps its escape.
Result<TermId> like(Terms& terms, std::span<const TermId> args, bool ignores_case);

Result<TermId> text_constant(Terms& terms, std::string value);
// Of strings, as by ||.
Result<TermId> concatenated(Terms& terms, std::span<const TermId> parts);

// As a cast does. An instant ends with its offset.
Result<TermId> to_text(Terms& terms, TermId id);

// The value of a constant that must be a whole number from 0 to `most`.
Result<std::int64_t> whole_number(const Terms& terms, TermId id, std::int64_t most, std::string_view what);

}  // namespace th::query
