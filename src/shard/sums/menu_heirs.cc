#include "shard/sums/menu_heirs.h"

#include "base/codec.h"
#include "shard/run/find_program.h"
#include "shard/run/heir.h"
#include "shard/sums/family.h"

namespace th::sums {

std::vector<Heir> heirs_of_deploy(const Menu& menu, const Artifacts& artifacts, const Digest& live,
                                  const Digest& next) {
  const auto tallies_of = [&](const Job& job) {
    return encode(artifacts.find(job.native)->manifest().stages[job.stage].tallies);
  };
  std::vector<Heir> heirs;
  for (const Menu::Item& item : menu.items()) {
    Job job = item->job;
    if (job.native != live || !pass_to_heir(artifacts, job, next)) continue;
    const bool has_same_tallies = tallies_of(job) == tallies_of(item->job);
    heirs.push_back({item, std::move(job), artifacts.find(next), has_same_tallies});
  }
  return heirs;
}

std::vector<Heir> heirs_of_swap(const Menu& menu, const Artifacts& artifacts, TableId table, const TableInfo& stage) {
  std::vector<Heir> heirs;
  for (const Menu::Item& item : menu.items()) {
    Columns used;  // A new schema may lack some.
    add_columns(item->job.inputs[0], used);
    const bool fits = std::ranges::all_of(used, [&](ColumnId id) { return stage.schema.find(id) != nullptr; });
    auto program = item->table() == table && fits ? find_program(artifacts, item->job) : nullptr;
    if (program) heirs.emplace_back(item, item->job, std::move(program)).job.inputs[0].table = stage.id;
  }
  return heirs;
}

std::vector<Use> wishes_for(std::vector<Heir> heirs) {
  std::vector<Use> wishes;
  for (Heir& heir : heirs) {
    const Result<SumsKey> key = key_of(*heir.program, heir.job);
    if (!key) continue;
    wishes.push_back({*key, kWorthOfATable, MenuItem{*key, std::move(heir.job), heir.parent->asked}});
    if (heir.has_same_tallies) wishes.back().follows = heir.parent->key.function;
  }
  return wishes;
}

}  // namespace th::sums
