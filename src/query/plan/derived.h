#pragma once

#include "query/plan/block.h"

// Sources whose rows the coordinator makes: those of other selects, tables in memory, series and domains.
namespace th::query {

// Its columns are the outputs of the branches, each converted to the type that holds it in all of them.
Result<Source> derived_source(Context& context, std::vector<Block> branches, bool is_left = false);
Result<Source> full_join_source(Context& context, Block left, Block right);
Result<Source> series_source(Context& context, TermId times);

// Whether a stored table is read for its rows.
bool reads_tables(const Source& source);
// Whether its rows depend on those of other sources.
bool is_lateral(const Context& context, const Source& source);

// The `wanted` columns of a source that is not stored, in the rows that pass the conditions. It uses its branches up.
Result<Flow> plan_source(Context& context, Source& source, std::span<const TermId> conditions,
                         std::span<const TermId> wanted);

}  // namespace th::query
