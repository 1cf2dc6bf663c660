#include "node/table_keeper.h"

#include "api/found_table.h"
#include "base/check.h"
#include "base/codec.h"
#include "base/limits.h"
#include "catalog/commands.h"
#include "partition/commands.h"
#include "partition/partition.h"

namespace th {

TableKeeper::TableKeeper(Env& env, Replicas& replicas, Cluster& cluster)
    : env_(env), replicas_(replicas), cluster_(cluster), timer_(env.loop) {
  // At once, so that the tables come before the writes that have waited for a leader.
  replicas.on_leader_change([this](GroupId group, LeaderHint /*hint*/) { compare(group); });
  timer_.start(env.limits.sweep_interval, [this] { sweep(); });
}

void TableKeeper::sweep() {
  for (const GroupId group : replicas_.groups()) compare(group);
  std::vector<Proposal> repairs;
  for (const auto& [table, swap] : std::exchange(swaps_, {})) {
    repairs.push_back({kCatalogGroup, encode(CatalogCommand(swap))});
    strays_.erase(swap.successor.table);
  }
  for (const auto& [table, repeat] : std::exchange(strays_, {}))
    repairs.push_back({kCatalogGroup, encode(CatalogCommand(repeat))});
  for (const auto& [table, recall] : std::exchange(recalls_, {}))
    repairs.push_back({kCatalogGroup, encode(CatalogCommand(recall))});
  const Duration interval = env_.limits.sweep_interval;
  if (!repairs.empty())
    cluster_.proposer().submit(std::move(repairs), interval, [](const std::vector<Result<Bytes>>&) {});
  timer_.start(interval, [this] { sweep(); });
}

bool TableKeeper::note_swaps(const PartitionVersion& stored) {
  bool found = false;
  for (const auto& [name, table] : cluster_.catalog()->tables) {
    const TableId successor = stored.successor_of(table.id, table.first_generation());
    if (!successor) continue;
    const Schema& schema = stored.find(successor)->layout->shape->schema;
    swaps_[table.id] = {table.id, {successor, stored.table_versions().at(successor), schema}};
    found = true;
  }
  return found;
}

void TableKeeper::compare(GroupId group) {
  const Catalog& catalog = *cluster_.catalog();
  if (kind_of(group) != GroupKind::partition || !replicas_.leads(group) || catalog.is_standby()) return;
  const auto partition = std::static_pointer_cast<Partition>(replicas_.machine(group));
  if (!partition) return;
  const auto stored = partition->version();
  if (note_swaps(*stored) || catalog.lost.empty()) return;
  std::map<TableId, std::uint64_t> versions = stored->table_versions();
  for (const auto& [name, table] : catalog.tables) {
    const auto known = versions.extract(table.id);
    if (known && known.mapped() > catalog.coming_table(name).version)
      recalls_[table.id] = {table.id, known.mapped(), stored->find(table.id)->layout->shape->schema};
    if (known && known.mapped() >= table.version) continue;
    TH_PROBE("node.table_put_again");
    PutTable put{table.id, table.version, table.schema};
    put.first_generation.set(env_.level, *table.first_id);
    replicas_.propose(
        group, encode<PartitionCommand>(put), [](const Result<Bytes>& /*the next sweep makes up for a failure*/) {},
        /*from_reserve=*/true);
  }
  for (const auto& [id, version] : versions) {
    if (!catalog.has_dropped(id)) continue;
    strays_[id].table = id;
    strays_[id].found.set(env_.level, found_in(*stored, id, version));
  }
}

}  // namespace th
