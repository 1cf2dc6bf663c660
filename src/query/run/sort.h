#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// Of two rows whose keys have not overflown.
std::weak_ordering compare_rows(const Relation& relation, std::span<const SortKey> keys, Row a, Row b);

// The numbers of the first `most` rows in that order. Ties keep theirs.
Result<std::vector<Row>> sorted_rows(const Relation& relation, std::span<const SortKey> keys, Work& work,
                                     std::uint64_t most = UINT64_MAX);

// Ascending, with nulls last.
std::vector<SortKey> first_columns(std::size_t count);

}  // namespace th::query
