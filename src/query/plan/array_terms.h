#pragma once

#include "query/plan/terms.h"

// Makers of the terms of arrays. See run/arrays.h.
namespace th::query {

// A quoted constant or NULL becomes an array of `element`.
Result<TermId> as_array(Terms& terms, TermId id, std::string_view what, Type element = kText);
// As an array has it, also if it is null.
Result<TermId> element_term(Terms& terms, TermId value);
Result<TermId> make_array(Terms& terms, std::span<const TermId> elements);

// The subscript of its first element.
int lower_bound_of(Type array);
// The place counts from 1, whatever the lower bound. Null beyond the ends.
Result<TermId> element_at(Terms& terms, TermId array, TermId place);
Result<TermId> subscript(Terms& terms, TermId array, TermId index);
// value = ANY(array)
Result<TermId> is_element(Terms& terms, TermId value, TermId array);

}  // namespace th::query
