#pragma once

#include "query/plan/terms.h"

namespace th::query {

// One of the two is a time, a date or an interval. Only a constant interval can have months.
Result<TermId> time_arithmetic(Terms& terms, char sign, TermId a, TermId b);
// As in `day + n * interval '1 month'`, where the interval is a constant and the count an integer.
Result<TermId> shift_by_multiple(Terms& terms, char sign, TermId time, TermId count, TermId interval);

}  // namespace th::query
