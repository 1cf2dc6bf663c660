#pragma once

#include "query/plan/terms.h"

// Functions that give several rows. Each is a source that counts from 1, and a term of that ordinal.
namespace th::query {

bool is_series(std::string_view function);

// Null, or a number below 1, stands for no rows.
Result<TermId> series_size(Terms& terms, const std::string& function, std::span<const TermId> args);
Result<TermId> series_value(Terms& terms, const std::string& function, std::span<const TermId> args, TermId ordinal);

}  // namespace th::query
