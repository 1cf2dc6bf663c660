#pragma once

#include "query/plan/terms.h"

namespace th::query {

// One of the two is a time, a date or an interval. Only a constant interval can have months.
Result<TermId> time_arithmetic(Terms& terms, char sign, TermId a, TermId b);

}  // namespace th::query
