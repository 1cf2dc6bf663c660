#pragma once

#include "query/plan/block.h"

// Subqueries that name outer columns anywhere, as LATERAL ones may. Each is run once, for all bindings of its Domain,
// and joined to the outer rows by the number of their binding. In
//
//   SELECT m.id, (SELECT ts FROM payments WHERE merchant = m.id ORDER BY ts DESC LIMIT 1) FROM merchants m WHERE ...
//
// the domain has the ids that pass WHERE. They narrow the scan of `payments`, as in any join, and LIMIT becomes a
// row_number() for each of them.
namespace th::query {

// The branches were bound with this domain outside.
Result<Source> dependent_source(Context& context, std::vector<Block> branches, const Domain& domain,
                                bool is_left = false);

// As subquery_term(), for a block that was bound with this domain outside.
Result<TermId> dependent_term(Context& context, const Syntax& value, std::span<const TermId> subjects, Block block,
                              const Domain& domain);

// Joins the `wanted` columns of the source's rows that pass `where`. The flow has all that its domain rests on.
Result<Flow> join_dependent(Context& context, JoinKind kind, Flow flow, Source source, std::span<const TermId> where,
                            std::vector<TermId> wanted, std::vector<TermId> on);

}  // namespace th::query
