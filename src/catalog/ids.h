#pragma once

#include "catalog/catalog.h"

// Rows, results and keys are stored under the ids of their table and principal. A catalog that goes on from an old disk
// forgets its latest ids, so a counter would give them out again. They are therefore drawn from 31 bits: never one that
// the catalog remembers, and a forgotten one once in two billion times.
//
// The `seed` is random, and comes with the log entry. It is zero in the entries of releases before 0.7.0, which count.
namespace th {

TableId new_table_id(Catalog& catalog, std::uint64_t seed);

// The same for the same hash. It is neither a stage's nor one that was counted.
TableId derived_table_id(std::uint64_t hash);

// A stage's id has the 32nd bit set. A table may be replaced every few minutes for years, so the catalog remembers only
// the latest of those that have gone. If a forgotten one is drawn again, the partitions refuse that stage, and the next
// try gets another.
TableId new_stage_id(Catalog& catalog, std::uint64_t seed);
bool is_stage_id(TableId id);

// Without rights or tokens.
PrincipalInfo new_principal(Catalog& catalog, std::string_view name, std::uint64_t seed);

}  // namespace th
