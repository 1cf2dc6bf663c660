#include "cluster/retention.h"

#include "base/limits.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

constexpr std::int64_t kMicrosASecond = 1'000'000;

// A job that only repeats the table's present version, as after a rescue, changes nothing.
bool is_changing(const Catalog& catalog, const std::string& name) {
  const auto job = catalog.table_jobs.find(name);
  return job != catalog.table_jobs.end() &&
         (job->second.drop || job->second.table.version != catalog.tables.at(name).version);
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
  if (bulletin == nullptr || !bulletin->wall_us || context_.catalog->time_us == 0)
    return schedule(context_.env.limits.sweep_interval);
  schedule(context_.env.limits.expire_rows_interval);
  const std::int64_t now_s = std::min(context_.catalog->expiry_time_us(), *bulletin->wall_us) / kMicrosASecond;
  for (const auto& [name, table] : context_.catalog->tables) {
    std::int64_t before_s = 0;
    std::int64_t before_us = 0;
    if (table.schema.retention_s <= 0 || is_changing(*context_.catalog, name) ||
        __builtin_sub_overflow(now_s, table.schema.retention_s, &before_s) ||
        __builtin_mul_overflow(before_s, kMicrosASecond, &before_us)) {
      continue;
    }
    const Bytes command = encode(PartitionCommand(ExpireRows{table.id, before_us, table.version}));
    for (const GroupId group : context_.replicas.groups()) {
      if (kind_of(group) != GroupKind::partition || !context_.replicas.leads(group)) continue;
      // The next round makes up for a failure.
      context_.replicas.propose(
          group, command, [](const Result<Bytes>& /*outcome*/) {}, /*from_reserve=*/true);
    }
  }
}

}  // namespace th::cluster
