#include "catalog/staging.h"

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/columns.h"
#include "catalog/commands.h"
#include "catalog/generations.h"
#include "catalog/ids.h"

namespace th {
namespace {

std::unexpected<Error> being_replaced(const std::string& name) {
  return fail(Code::conflict, "being_replaced",
              "table {} is being replaced, and what is written now would vanish with its old rows; send it again once "
              "the replacement has ended",
              name);
}

std::unexpected<Error> is_mirror(const std::string& name, const std::string& source) {
  return fail(Code::conflict, "mirror",
              "table {} is a mirror of {}, which alone inserts and updates its rows; write to that source, or end the "
              "mirror with --end",
              name, source);
}

// The table, for a change of its marks.
Result<TableInfo*> settled_table(Catalog& catalog, const std::string& name, TableId id) {
  TH_TRY(check_staging_level(catalog.level));
  const auto table = catalog.tables.find(name);
  if (table == catalog.tables.end() || table->second.id != id)
    return fail(Code::not_found, "unknown_table", "table {} has been dropped or replaced", name);
  if (catalog.table_jobs.contains(name) || is_swapping(catalog, name)) return table_busy(name);
  return &table->second;
}

Result<StagedTable> open_stage(const Catalog& catalog, const std::string& name, TableId id) {
  const StagedTable* stage = catalog.stage_of(name);
  if (stage == nullptr || stage->table.id != id) return stage_gone(name);
  return *stage;
}

bool is_swapped_in(const Catalog& catalog, const std::string& name, TableId stage) {
  const TableInfo* live = catalog.find_table(name);
  return live != nullptr && live->id == stage;
}

void put_stage(Catalog& catalog, const std::string& name, std::optional<StagedTable> stage) {
  auto staged = *catalog.staged;
  staged.erase(name);
  if (stage) staged.emplace(name, *std::move(stage));
  catalog.staged.set(catalog.level, std::move(staged));
}

// The job puts `table` into every partition, and fences `fenced` at the version that this change is about to make.
void queue_fence(Catalog& catalog, const TableInfo& table, TableId fenced) {
  TableJob job{table};
  job.fence.set(catalog.level, {fenced, catalog.version + 1});
  catalog.table_jobs[job_of(table.id)] = std::move(job);
}

TableJob drop_of(const TableInfo& table) { return {.table = {table.id, table.version + 1}, .drop = true}; }

// The job keeps what a salvage needs to know.
void queue_swap(Catalog& catalog, const std::string& name, const TableInfo& replaced) {
  TableJob& job = catalog.table_jobs[job_of_swap(name)] = drop_of(replaced);
  if (catalog.level >= kPinningLevel) job.table.schema = replaced.schema;
}

}  // namespace

Result<> check_writable(const Catalog& catalog, const std::string& name, const TableInfo& table, bool is_its_mirror) {
  const bool is_being_replaced = voiding_of_stage(catalog, name, table).has_value();
  if (!is_being_replaced && (table.mirror->empty() || is_its_mirror || catalog.stage_of(name) != nullptr)) return {};
  if (is_fencing(catalog, name, table)) return table_busy(name);
  return is_being_replaced ? being_replaced(name) : is_mirror(name, *table.mirror);
}

bool is_fencing(const Catalog& catalog, const std::string& name, const TableInfo& table) {
  const StagedTable* stage = catalog.stage_of(name);
  const auto job = catalog.table_jobs.find(job_of(stage != nullptr ? stage->table.id : table.id));
  return job != catalog.table_jobs.end() && !job->second.fence.is_left_out();
}

std::optional<AbandonStage> voiding_of_stage(const Catalog& catalog, const std::string& name, const TableInfo& table) {
  const StagedTable* stage = catalog.stage_of(name);
  if (stage == nullptr || stage->table.id == table.id) return std::nullopt;
  return AbandonStage{name, stage->table.id};
}

bool is_swapping(const Catalog& catalog, std::string_view name) {
  return !catalog.table_jobs.empty() && catalog.table_jobs.contains(job_of_swap(name));
}

std::unexpected<Error> still_swapping(std::string_view name) {
  return fail(Code::unavailable, "table_busy", "some partition has yet to drop the rows that table {} had", name);
}

std::unexpected<Error> stage_gone(const std::string& name) {
  return fail(Code::conflict, kStageGone,
              "the replacement of table {} was given up, and changed nothing: rows were deleted or purged, the table "
              "was altered or dropped, disks were declared lost, another replacement began, or this one was silent "
              "for too long; run it again",
              name);
}

Result<> check_staging_level(Level level, Level needed) {
  if (level >= needed) return {};
  return fail(Code::conflict, kNeedsUpgrade,
              "this needs level {}, and the cluster is at level {}; upgrade every node, and run `tallyhost upgrade "
              "finish`",
              needed, level);
}

std::string job_of(TableId table) { return fmt::format("#{}", table); }
std::string job_of_swap(std::string_view name) { return fmt::format("{}#", name); }

Result<> check_stage_owner(const Catalog& catalog, const CatalogChange& change, PrincipalId writer) {
  const auto foreign_stage = [&](const std::string& name) {
    const StagedTable* stage = catalog.stage_of(name);
    return stage != nullptr && *stage->owner && *stage->owner != writer ? stage->table.id : TableId();
  };
  return std::visit(
      [&]<class Change>(const Change& one) -> Result<> {
        if constexpr (std::is_same_v<Change, BeginStage>) {
          if (!foreign_stage(one.name)) return {};
          if (!one.mirror.empty() && one.mirror == *catalog.stage_of(one.name)->table.mirror) return {};  // A takeover.
          return fail(Code::conflict, "being_replaced",
                      "another principal is replacing table {}; run this again once that has ended", one.name);
        } else if constexpr (std::is_same_v<Change, RenewStage> || std::is_same_v<Change, SwapStage> ||
                             std::is_same_v<Change, AbandonStage>) {
          if (!one.stage || foreign_stage(one.name) != one.stage) return {};
          return fail(Code::forbidden, "no_right", "another principal has begun this replacement of table {}",
                      one.name);
        }
        return {};
      },
      change);
}

void note_stage_owner(Catalog& catalog, const CatalogChange& change, PrincipalId author) {
  const auto* begin = std::get_if<BeginStage>(&change);
  if (begin == nullptr) return;
  StagedTable stage = *catalog.stage_of(begin->name);
  stage.owner.set(catalog.level, author);
  put_stage(catalog, begin->name, std::move(stage));
}

Result<> run(Catalog& catalog, const BeginStage& begin, std::uint64_t id_seed) {
  const StagedTable* other = catalog.stage_of(begin.name);
  if (other != nullptr && other->holder == begin.holder) return {};
  // From level 4 on, a request that names no id means whichever generation has the name.
  const TableInfo* named = catalog.level >= kPinningLevel && !begin.table ? catalog.find_table(begin.name) : nullptr;
  const TableInfo& live = *TH_TRY(settled_table(catalog, begin.name, named != nullptr ? named->id : begin.table));
  if (live.version != begin.version)
    return fail(Code::conflict, "table_altered", "table {} has been altered meanwhile; run this again", begin.name);
  if (!live.mirror->empty() && *live.mirror != begin.mirror) return is_mirror(begin.name, *live.mirror);
  StagedTable stage{live, live.id, live.version, begin.holder};
  if (const std::optional<Schema>& wanted = *begin.schema) {
    TH_TRY(validate(*wanted));
    stage.table.schema = schema_of_stage(live, *wanted, catalog.level, catalog.version + 1);
    if (catalog.level >= kPinningLevel && !*begin.forgets_deleted && strands_deleted(live.schema, stage.table.schema)) {
      return fail(Code::conflict, "forgets_deleted",
                  "under another partition_by, table {} forgets the versions at which rows were deleted, so a late "
                  "write could bring one back. If none can come, give --forget-deleted",
                  begin.name);
    }
    if (stage.table.schema != live.schema) ++stage.table.version;
  }
  drop_stages_if(catalog, [&](const StagedTable& other_stage) { return other_stage.replaces == live.id; });
  stage.table.id = new_stage_id(catalog, id_seed);
  stage.table.keeps_sources = true;
  stage.table.marks_plain_rows.set(catalog.level, true);
  stage.table.first_id.set(catalog.level, live.first_generation());
  stage.table.mirror.set(catalog.level, begin.mirror);
  stage.table.checked_losses.set(catalog.level, catalog.losses());
  queue_fence(catalog, stage.table, live.id);
  put_stage(catalog, begin.name, std::move(stage));
  return {};
}

Result<> run(Catalog& catalog, const RenewStage& renew) {
  if (is_swapped_in(catalog, renew.name, renew.stage)) return {};
  StagedTable stage = TH_TRY(open_stage(catalog, renew.name, renew.stage));
  ++stage.renewals;
  put_stage(catalog, renew.name, std::move(stage));
  return {};
}

Result<> run(Catalog& catalog, const SwapStage& swap) {
  if (is_swapped_in(catalog, swap.name, swap.stage)) return {};
  const StagedTable stage = TH_TRY(open_stage(catalog, swap.name, swap.stage));
  TableInfo& live = *TH_TRY(settled_table(catalog, swap.name, stage.replaces));
  if (catalog.table_jobs.contains(job_of(swap.stage))) return table_busy(swap.name);
  if (live.version != stage.replaces_version || catalog.is_closed_to_sources(stage.table)) return stage_gone(swap.name);
  if (stage.table.version != live.version) {
    // Without a heritage it could misplace deleted versions, and give a service's names to other columns.
    if (catalog.level >= kPinningLevel && stage.table.schema.heritage.is_left_out() &&
        (live.schema.version_by || catalog.ever_deployed)) {
      return fail(Code::conflict, "begun_before_upgrade",
                  "table {} cannot take a new schema that was begun before `upgrade finish`, and has not changed; run "
                  "the replacement again",
                  swap.name);
    }
    TH_TRY(check_readers_mark(catalog, swap.name, swap.checked));
    note_new_schema(catalog, swap.name, live, stage.table);
  }
  queue_swap(catalog, swap.name, live);
  live = stage.table;
  put_stage(catalog, swap.name, std::nullopt);
  return {};
}

Result<> run(Catalog& catalog, const AbandonStage& abandon) {
  if (!open_stage(catalog, abandon.name, abandon.stage)) return {};
  drop_stages_if(catalog, [&](const StagedTable& stage) { return stage.table.id == abandon.stage; });
  return {};
}

Result<> run(Catalog& catalog, const SetMirror& set) {
  TableInfo& table = *TH_TRY(settled_table(catalog, set.name, set.table));
  if (!table.mirror->empty() && *table.mirror != set.source) return is_mirror(set.name, *table.mirror);
  if (set.ends) {
    table.mirror.set(catalog.level, {});
    drop_stages_if(catalog, [&](const StagedTable& stage) {
      return stage.replaces == table.id && *stage.table.mirror == set.source;
    });
    return {};
  }
  if (*table.mirror == set.source) return {};
  if (catalog.stage_of(set.name) != nullptr) return being_replaced(set.name);
  if (catalog.table_jobs.contains(job_of(table.id))) return table_busy(set.name);
  table.mirror.set(catalog.level, set.source);
  queue_fence(catalog, table, table.id);
  return {};
}

Result<> run(Catalog& catalog, const ReopenTable& reopen) {
  TableInfo& table = *TH_TRY(settled_table(catalog, reopen.name, reopen.table));
  if (reopen.losses != catalog.losses()) {
    return fail(Code::conflict, "rescued", "more disks were declared lost meanwhile; check table {} again",
                reopen.name);
  }
  table.checked_losses.set(catalog.level, reopen.losses);
  return {};
}

Result<> run(Catalog& catalog, const DisownForgotten& disown) {
  TH_TRY(check_staging_level(catalog.level));
  if (catalog.restoring) return {};  // It lists its tables last.
  for (const FoundTable& found : *disown.found) recover_if_forgotten(catalog, found);
  for (const TableId table : disown.tables) {
    const auto found = std::ranges::find(*disown.found, table, &FoundTable::id);
    const bool is_described = found != disown.found->end();
    if (is_described && may_be_newest(catalog, *found)) continue;
    const auto is_its_job = [&](const auto& each) { return each.second.table.id == table; };
    if (catalog.find_table(table).second != nullptr || std::ranges::any_of(catalog.table_jobs, is_its_job)) continue;
    if (!is_described || !queue_salvage(catalog, *found)) queue_drop_again(catalog, table);
  }
  return {};
}

void swap_again(Catalog& catalog, const std::string& name, TableId successor, std::uint64_t version, Schema schema) {
  TableInfo& live = catalog.tables.at(name);
  if (catalog.level >= kPinningLevel) {
    TableInfo next{successor, version, schema};
    next.first_id.set(catalog.level, live.first_generation());
    note_new_schema(catalog, name, live, next);
  }
  catalog.table_jobs.erase(name);  // It alters the generation that has gone.
  queue_swap(catalog, name, live);
  live.first_id.set(catalog.level, live.first_generation());
  live.id = successor;
  live.version = version;
  live.schema = std::move(schema);
  live.keeps_sources = true;
  live.marks_plain_rows.set(catalog.level, true);
  // A catalog that went back by itself may still list the successor as a stage.
  if (const StagedTable* stage = catalog.stage_of(name); stage != nullptr && stage->table.id == successor)
    put_stage(catalog, name, std::nullopt);
  catalog.table_jobs[job_of(successor)] = {live};
  if (!contains(catalog.drawn_tables, successor)) catalog.drawn_tables.push_back(successor);
  drop_outdated_stages(catalog);
  salvage_before_swaps(catalog);
}

void salvage_before_swaps(Catalog& catalog) {
  for (const auto& [name, live] : catalog.tables) {
    const auto swap = catalog.table_jobs.find(job_of_swap(name));
    if (swap == catalog.table_jobs.end()) continue;
    const TableInfo& old = swap->second.table;
    queue_salvage(catalog, {old.id, live.first_generation(), old.version - 1, old.schema});
  }
}

void drop_stages_if(Catalog& catalog, const std::function<bool(const StagedTable&)>& is_over) {
  decltype(Catalog::staged)::Wrapped kept;
  for (const auto& [name, stage] : *catalog.staged) {
    if (is_over(stage)) {
      catalog.table_jobs[job_of(stage.table.id)] = drop_of(stage.table);
    } else {
      kept.emplace(name, stage);
    }
  }
  catalog.staged.set(catalog.level, std::move(kept));
}

void drop_outdated_stages(Catalog& catalog) {
  drop_stages_if(catalog, [&](const StagedTable& stage) {
    const auto [name, live] = catalog.find_table(stage.replaces);
    return live == nullptr || catalog.coming_table(*name).version != stage.replaces_version;
  });
}

void forget_stages(Catalog& catalog) {
  const auto staged = std::exchange(catalog.staged, {});
  for (const auto& [name, stage] : *staged) {
    if (is_swapped_in(catalog, name, stage.table.id)) continue;
    catalog.table_jobs.erase(job_of(stage.table.id));
    std::erase(catalog.drawn_tables, stage.table.id);
    catalog.disowns_forgotten_tables = false;
  }
}

// The declarations themselves shrink when a disk returns, which brings back no row.
void note_losses_since(const Catalog& before, Catalog& catalog) {
  const std::vector<Member> disks = catalog.costly_losses();
  if (disks == before.costly_losses()) return;
  catalog.loss_chain.set(catalog.level, checksum(encode(disks), before.losses()) | 1U);
  forget_stages(catalog);
}

void note_rescue(Catalog& catalog) {
  catalog.loss_chain.set(catalog.level, checksum(encode(catalog.lost), catalog.losses()) | 1U);
  forget_stages(catalog);
}

}  // namespace th
