#include "cluster/retention.h"

#include "base/contains.h"
#include "base/limits.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

constexpr std::int64_t kMicrosASecond = 1'000'000;

struct Rule {
  std::uint64_t version = 0;
  std::int64_t retention_s = 0;  // Zero keeps the rows.
};

// A job lasts for as long as any partition has no leader. The others have its version, and go by the longer retention.
// A table that is being altered has no stage.
Rule rule_of(const Catalog& catalog, const std::string& name, const TableInfo& table) {
  const auto job = catalog.table_jobs.find(name);
  if (job == catalog.table_jobs.end()) return {table.version, table.schema.retention_s};
  const TableInfo& coming = job->second.table;
  const auto [shorter_s, longer_s] = std::minmax(table.schema.retention_s, coming.schema.retention_s);
  return {coming.version, job->second.drop || shorter_s <= 0 ? 0 : longer_s};
}

}  // namespace

Retention::Retention(Context context, const Steward& steward)
    : context_(context), steward_(steward), timer_(context.env.loop) {
  // Nodes start out of step.
  const auto interval_us = static_cast<std::uint64_t>(context.env.limits.expire_rows_interval.count());
  schedule(Duration(context.env.loop.random() % (interval_us + 1)));
}

void Retention::schedule(Duration delay) {
  timer_.start(delay, [this] { expire(); });
}

void Retention::expire() {
  const Bulletin* bulletin = steward_.bulletin();
  if (bulletin == nullptr || !bulletin->wall_us || context_.catalog->time_us == 0 || context_.catalog->is_standby() ||
      steward_.is_ahead_of_losses())
    return schedule(context_.env.limits.sweep_interval);
  schedule(context_.env.limits.expire_rows_interval);
  const std::int64_t now_s = std::min(context_.catalog->time_us, *bulletin->wall_us) / kMicrosASecond;
  for (const auto& [name, table] : context_.catalog->tables_and_stages()) {
    if (contains(*context_.catalog->held_tables, name)) continue;
    const Rule rule = rule_of(*context_.catalog, name, *table);
    std::int64_t before_s = 0;
    std::int64_t before_us = 0;
    if (rule.retention_s <= 0 || __builtin_sub_overflow(now_s, rule.retention_s, &before_s) ||
        __builtin_mul_overflow(before_s, kMicrosASecond, &before_us)) {
      continue;
    }
    const Bytes command = encode(PartitionCommand(ExpireRows{table->id, before_us, rule.version}));
    for (const GroupId group : context_.replicas.groups()) {
      if (kind_of(group) != GroupKind::partition || !context_.replicas.leads(group)) continue;
      // The next round makes up for a failure.
      context_.replicas.propose(group, command, [](const Result<Bytes>& /*outcome*/) {}, /*from_reserve=*/true);
    }
  }
}

}  // namespace th::cluster
