#pragma once

#include "query/plan/scan.h"

namespace th::query {

// As plan_scan(). But if the block keeps only the first n rows of each key, as DISTINCT ON or `row_number() <= n` do,
// then hardly more than those travel. `ties` are the block's conditions between its sources.
//
// A first round finds a bar for each key: it deals the rows into buckets by their scores, and takes the nth of the
// buckets' best. The second round lists the rows that reach their bars, and all rows of keys that have none. If each
// key with a bar still has n different scores there, that round proves the answer for its own snapshot. Where a
// deletion has taken those, the bar is dropped and the round is run again.
Result<Flow> plan_first_rows(Context& context, const Block& block, const Scan& scan, std::span<const TermId> ties);

}  // namespace th::query
