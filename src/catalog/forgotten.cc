#include "catalog/forgotten.h"

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/generations.h"
#include "catalog/ids.h"

namespace th {
namespace {

constexpr std::string_view kRecovered = "recovered_";

bool is_being_recovered(const Catalog& catalog, TableId first_generation) {
  return std::ranges::any_of(catalog.table_jobs, [&](const auto& named) {
    const auto& [name, job] = named;
    return name.starts_with(kRecovered) && !job.drop && !catalog.tables.contains(name) &&
           job.table.first_generation() == first_generation;
  });
}

}  // namespace

void hold_recalled_expiry(Catalog& catalog, const std::string& name, const Schema& recalled) {
  if (catalog.level < kPinningLevel || recalled.retention_s == 0 || contains(*catalog.held_tables, name)) return;
  std::vector<std::string> held = *catalog.held_tables;
  held.push_back(name);
  catalog.held_tables.set(catalog.level, std::move(held));
}

bool may_be_newest(const Catalog& catalog, const FoundTable& found) {
  const auto is_its_first = [&](const auto& named) { return named.second.id == found.first_generation; };
  return is_being_recovered(catalog, found.first_generation) || std::ranges::any_of(catalog.tables, is_its_first);
}

void recover_if_forgotten(Catalog& catalog, const FoundTable& found) {
  const auto is_known = [&](TableId id) { return id <= catalog.last_table || contains(catalog.drawn_tables, id); };
  const auto succeeds_it = [&](const auto& named) { return named.second.first_generation() == found.first_generation; };
  const std::string name = fmt::format("{}{}", kRecovered, found.id.value);
  if (is_stage_id(found.first_generation) || is_known(found.id) || is_known(found.first_generation) ||
      std::ranges::any_of(catalog.tables, succeeds_it) || is_being_recovered(catalog, found.first_generation) ||
      catalog.tables.contains(name) || catalog.table_jobs.contains(name) || !validate(found.schema))
    return;
  TableInfo table{found.id, found.version, found.schema};
  if (found.first_generation != found.id) table.first_id.set(catalog.level, found.first_generation);
  catalog.drawn_tables.push_back(found.id);
  catalog.table_jobs[name] = {std::move(table)};
  hold_recalled_expiry(catalog, name, found.schema);
}

bool queue_salvage(Catalog& catalog, const FoundTable& found) {
  if (is_being_salvaged(catalog, found.id)) return true;
  const auto succeeds_it = [&](const auto& named) { return named.second.first_generation() == found.first_generation; };
  const TableId heir = derived_table_id(checksum(encode(found.id), catalog.losses()));
  const std::string name = fmt::format("{}{}", kRecovered, heir.value);
  if (catalog.level < kPinningLevel || std::ranges::none_of(catalog.tables, succeeds_it) ||
      contains(catalog.drawn_tables, heir) || catalog.tables.contains(name) || catalog.table_jobs.contains(name) ||
      !validate(found.schema))
    return false;
  catalog.drawn_tables.push_back(heir);
  TableJob& job = catalog.table_jobs[name] = {{heir, found.version, found.schema}};
  job.salvages.set(catalog.level, found.id);
  return true;
}

bool is_being_salvaged(const Catalog& catalog, TableId table) {
  return std::ranges::any_of(catalog.table_jobs, [&](const auto& named) { return *named.second.salvages == table; });
}

}  // namespace th
