#include "catalog/reconcile.h"

#include <algorithm>

namespace th {
namespace {

bool has_every_edit(const Catalog& copy, const Catalog& group) {
  return group.last_edit == 0 || group.last_edit == copy.last_edit ||
         std::ranges::count(copy.outcomes, group.last_edit, &ChangeOutcome::id) > 0;
}

// The partitions may have gone back in time as well, so they are told again of every table that differs.
void take_tables(Catalog& merged, const Catalog& group, const Catalog& copy) {
  merged.tables = copy.tables;
  merged.table_jobs = copy.table_jobs;
  for (const auto& [name, table] : copy.tables) {
    const auto known = group.tables.find(name);
    if (known == group.tables.end() || known->second.id != table.id || known->second.version != table.version)
      merged.table_jobs.try_emplace(name, TableJob{table});
  }
  for (const auto& [name, table] : group.tables) {
    if (!copy.tables.contains(name))
      merged.table_jobs.try_emplace(name, TableJob{.table = {table.id, table.version + 1}, .drop = true});
  }
}

}  // namespace

bool overshadows(const Catalog& copy, const Catalog& group) {
  return copy.cluster == group.cluster && copy.version >= group.version && !group.includes(copy.stamp());
}

Catalog reconcile(const Catalog& group, const Catalog& copy, std::uint64_t seed) {
  Catalog merged = group;
  merged.version = std::max(group.version, copy.version) + 1;
  merged.lineage = {seed | 1U};
  merged.intents.clear();
  for (const auto& [artifact, stages] : copy.demoted) merged.demoted[artifact].insert(stages.begin(), stages.end());
  merged.last_table = std::max(group.last_table, copy.last_table);
  merged.last_principal = std::max(group.last_principal, copy.last_principal);
  merged.narrowed_at = merged.version;
  if (!has_every_edit(copy, group)) return merged;

  take_tables(merged, group, copy);
  merged.services = copy.services;
  merged.service_removed_at = copy.service_removed_at;
  merged.ever_deployed = copy.ever_deployed;
  merged.former_keys = copy.former_keys;
  merged.principals = copy.principals;
  merged.keyed_changes = copy.keyed_changes;
  merged.last_edit = copy.last_edit;
  merged.restoring = copy.restoring;
  merged.restored_from = copy.restored_from;
  merged.restored_term = copy.restored_term;
  return merged;
}

}  // namespace th
