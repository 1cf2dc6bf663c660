#pragma once

#include "query/plan/scan.h"

namespace th::query {

// What hosts can do of HAVING, ORDER BY and LIMIT, so that they need not send every group. Its columns are places in
// Scan::aggregates. The coordinator applies all three again to the groups that it gets.
//
// It may put the keys into the order in which ORDER BY breaks ties.
std::optional<abi::Ordering> find_ordering(const Terms& terms, Scan& scan);

}  // namespace th::query
