#pragma once

#include <functional>

#include "catalog/changes.h"

// A table's rows are replaced by filling a *stage*, a hidden table with a new id, and giving it the name in one entry.
//
// No acknowledged write vanishes in that swap, and no erased row returns:
//
//   1. The stage's job fences the old table in every partition at the catalog version that opened the stage. A write
//      from an older catalog has then either been applied, before the stage's first row, or is refused.
//   2. A node whose catalog has the stage refuses inserts and updates. A delete names the stage, and so acts on both
//      tables in one entry. If its keys may mean other rows there, the node first commits AbandonStage, and then looks
//      the table up again. The catalog's log orders that with the swap: one of them finds no stage.
//   3. After the swap the table is closing until every partition has dropped the old one. So a node with an old catalog
//      cannot read the old rows once a write to the new ones has been acknowledged.
//
// A *mirror* has one source that may insert and update. It is fenced in the same way.
namespace th {

// Reasons of Code::conflict.
inline constexpr const char* kStageGone = "stage_gone";
inline constexpr const char* kNeedsUpgrade = "needs_upgrade";

// Whether rows of `table`, which is the table of that name or its stage, may be inserted or updated. A refusal rests on
// this copy of the catalog, and has the reason "being_replaced" or "mirror". While is_fencing(), it is retryable
// instead.
Result<> check_writable(const Catalog& catalog, const std::string& name, const TableInfo& table, bool is_its_mirror);

// Whether the fence of the table's stage, or of its mirror, has yet to reach some partition. Until it has, another node
// may take writes, so no client is told of the stage or the mirror.
bool is_fencing(const Catalog& catalog, const std::string& name, const TableInfo& table);

// What must be committed before rows of `table` are deleted or purged, if anything.
std::optional<AbandonStage> voiding_of_stage(const Catalog& catalog, const std::string& name, const TableInfo& table);

// Whether some partition may still have the rows that a swap has replaced. Until then, nothing reads or writes the new
// ones, since a node with an old catalog could read the old ones afterwards.
bool is_swapping(const Catalog& catalog, std::string_view name);

std::unexpected<Error> still_swapping(std::string_view name);
std::unexpected<Error> stage_gone(const std::string& name);
// Fails with kNeedsUpgrade below that level.
Result<> check_staging_level(Level level, Level needed = kStagingLevel);

// The names in Catalog::table_jobs of the jobs that list no table: that of a stage, a fence or a repeated drop, and
// that which drops the generation that a swap has replaced.
std::string job_of(TableId table);
std::string job_of_swap(std::string_view name);

// Only its owner and admins may renew, swap or abandon a stage, or begin another in its place.
Result<> check_stage_owner(const Catalog& catalog, const CatalogChange& change, PrincipalId writer);
// After the change has been made.
void note_stage_owner(Catalog& catalog, const CatalogChange& change, PrincipalId author);

// For apply_change().
Result<> run(Catalog& catalog, const BeginStage& begin, std::uint64_t id_seed);
Result<> run(Catalog& catalog, const RenewStage& renew);
Result<> run(Catalog& catalog, const SwapStage& swap);
Result<> run(Catalog& catalog, const AbandonStage& abandon);
Result<> run(Catalog& catalog, const SetMirror& set);
Result<> run(Catalog& catalog, const ReopenTable& reopen);
Result<> run(Catalog& catalog, const DisownForgotten& disown);

// For RecallSwap. The table keeps its mirror, and stays as closed to its sources as it is.
void swap_again(Catalog& catalog, const std::string& name, TableId successor, std::uint64_t version, Schema schema);

// For swaps that may have yet to reach a partition which has lost the new rows. See queue_salvage().
void salvage_before_swaps(Catalog& catalog);

void drop_stages_if(Catalog& catalog, const std::function<bool(const StagedTable&)>& is_over);
// Those whose table has been altered or dropped.
void drop_outdated_stages(Catalog& catalog);
// For a catalog that may have gone back in time. A swap that it has forgotten may have made a stage the only copy of
// the rows, so the partitions keep them as they keep a forgotten table. See Catalog::disowns_forgotten_tables.
void forget_stages(Catalog& catalog);
// Closes every table to its sources and forgets the stages, if the catalog has other costly losses than `before`.
void note_losses_since(const Catalog& before, Catalog& catalog);
// Does the same however few disks were named.
void note_rescue(Catalog& catalog);

}  // namespace th
