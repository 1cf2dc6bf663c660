#pragma once

#include "query/plan/scan.h"

namespace th::query {

// An integer that sorts the other way, and cannot overflow. The term is no text.
Result<TermId> reversed(Terms& terms, TermId id);

// Has hosts keep only the first rows of a scan that lists rows and has a limit, if they can. Their order becomes a
// score and the first keys, since a ranking breaks ties by the key. Without an order the latest rows are taken, which
// need no full scan. The ordering's column is a place in Scan::aggregates.
Result<std::optional<abi::Ordering>> find_top_rows(Context& context, Scan& scan, RowPlan::ByPartition& by_partition);

}  // namespace th::query
