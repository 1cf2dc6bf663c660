#pragma once

#include <absl/functional/function_ref.h>

#include "query/plan/block.h"
#include "query/run/group.h"

namespace th::query {

// The rows that the coordinator groups, and how.
struct Grouping {
  Flow rows;  // The keys come first.
  GroupPlan plan;
};

// Finds exact percentiles although only a few of the values travel.
//
// Hosts count each group's values in buckets. Each further round splits the buckets in which a percentile has fallen,
// and merges all others, until those have one value each. Such a round has all of the block's aggregates, and the count
// below each value. So it proves its answer for its own snapshot, and the earlier ones only guide it. If writes have
// moved a percentile to a coarse bucket meanwhile, that costs more rounds, whose fine buckets reach further.
// Quotients are sought by their floats, and one more round sends the exact values of those that were found.
//
// `group` plans the block's grouping, and is called with other terms in its percentiles for each round.
Result<Grouping> narrow_percentiles(Context& context, Block& block, absl::FunctionRef<Result<Grouping>()> group);

// 64 bits for each group of these keys.
Result<TermId> hash_of(Terms& terms, std::span<const TermId> keys);

// Whether the term has buckets that hold for one round only.
bool is_narrowed(const Term& term);

}  // namespace th::query
