#pragma once

#include "query/plan/block.h"

// Joins that hosts do row by row, where groups by the join's key would be too many to send. The block's table then has
// the others' columns as its own. That is a scan each time, while those groups may come from stored sums.
namespace th::query {

// With other tables or with subqueries.
bool has_joins(const Context& context, const Block& block);

// Whether more rows of a stored source pass the conditions than could be sent as keys.
Result<bool> has_too_many_rows(Context& context, const Source& source, std::vector<TermId> where);

// Rows with equal partition keys lie in one partition, so a join or a subquery by those keys stays there. Any other
// needs the small side sent to every host, which is done only for the tables that Surroundings::sends_rows_to() names.
Result<> move_joins_to_hosts(Context& context, Block& block);

// For a subquery over one table, whose rows match if they pass `conditions`. Nothing unless those tie its partition key
// to an outer one, and too many of its rows pass the rest.
Result<std::shared_ptr<const HostJoin>> match_on_hosts(Context& context, const Source& source,
                                                       std::span<const TermId> conditions);

// Whether more than so many pass the conditions.
Result<bool> has_more_rows(Context& context, const Source& source, std::vector<TermId> where, std::uint64_t rows);

}  // namespace th::query
