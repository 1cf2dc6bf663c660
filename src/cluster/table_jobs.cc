#include "cluster/table_jobs.h"

#include "base/check.h"
#include "catalog/commands.h"
#include "catalog/staging.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

constexpr std::size_t kMostRunning = 8;
constexpr Duration kAttemptTimeout = 5s;
constexpr Duration kRetryGap = 200ms;

DropTable drop_of(const Catalog& catalog, const std::string& job_name, TableId table) {
  DropTable drop{table};
  for (const auto& [name, live] : catalog.tables) {
    if (job_name != job_of_swap(name) || live.first_id.is_left_out()) continue;
    drop.successor.set(kStagingLevel, live.id);
    drop.first_generation = live.first_id;
  }
  return drop;
}

PutTable put_of(const Catalog& catalog, const std::string& job_name, const TableJob& job) {
  PutTable put{job.table.id, job.table.version, job.table.schema, job.salvages};
  if (!job_name.contains('#')) put.first_generation.set(catalog.level, *job.table.first_id);
  return put;
}

bool counts_rows(const Bytes& outcome) {
  const auto put = decode<Result<WriteOutcome>>(outcome);
  return put && *put && (*put)->inserted > 0;
}

}  // namespace

TableJobs::TableJobs(Context context, Proposer& proposer) : context_(context), proposer_(proposer) {
  context.catalog.on_change([this] { start_pending(); });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint /*hint*/) {
    if (group == kCatalogGroup) start_pending();
  });
}

void TableJobs::start_pending() {
  if (!context_.replicas.leads(kCatalogGroup)) return;
  for (const auto& [name, job] : context_.catalog->table_jobs) {
    const auto running = running_.find(name);
    if (job.drop && is_being_salvaged(*context_.catalog, job.table.id)) {
      if (running != running_.end()) *running->second.called_off = true;
    } else if (running == running_.end() && running_.size() < kMostRunning) {
      running_.try_emplace(name);
      start(name, job);
    }
  }
}

// A stage is in every partition before its fence.
void TableJobs::start(const std::string& name, const TableJob& job) {
  const Catalog& catalog = *context_.catalog;
  const Bytes command =
      encode(job.drop ? PartitionCommand(drop_of(catalog, name, job.table.id)) : put_of(catalog, name, job));
  deliver(name, command, partitions(), [=, this] {
    if (job.fence.is_left_out()) return finish(name, job);
    RaiseTableFloor raise{job.fence->table, job.fence->catalog_version};
    if (job.table.id != raise.table) raise.stage.set(kStagingLevel, job.table.id);
    deliver(name, encode(PartitionCommand(raise)), partitions(), [=, this] { finish(name, job); });
  });
}

std::vector<GroupId> TableJobs::partitions() const {
  std::vector<GroupId> groups;
  for (PartitionId id; id.value < context_.catalog->partitions; id = id.next()) groups.push_back(group_of(id));
  return groups;
}

void TableJobs::deliver(const std::string& name, const Bytes& command, const std::vector<GroupId>& groups, Task then) {
  std::vector<Proposal> proposals;
  for (const GroupId group : groups) proposals.push_back({group, command, /*from_reserve=*/true});
  auto answered = [=, this, then = std::move(then)](const std::vector<Result<Bytes>>& outcomes) mutable {
    std::vector<GroupId> missed;
    for (std::size_t i = 0; i < groups.size(); ++i) {
      if (!outcomes[i]) missed.push_back(groups[i]);
      if (outcomes[i] && counts_rows(*outcomes[i])) running_.at(name).has_found_rows = true;
    }
    if (missed.empty()) return then();
    TH_PROBE("cluster.table_job_retried");
    context_.env.loop.start_timer(kRetryGap, [=, this, then = std::move(then)]() mutable {
      if (!context_.replicas.leads(kCatalogGroup) || *running_.at(name).called_off) return end(name);
      deliver(name, command, missed, std::move(then));
    });
  };
  proposer_.submit(std::move(proposals), context_.env.loop.now() + kAttemptTimeout, std::move(answered),
                   running_.at(name).called_off);
}

void TableJobs::finish(const std::string& name, TableJob job) {
  if (*job.salvages) job.drop = !running_.at(name).has_found_rows;
  context_.replicas.propose(kCatalogGroup, encode(CatalogCommand(FinishTableJob{name, job})),
                            [this, name](const Result<Bytes>& outcome) {
                              context_.catalog.absorb_local();
                              context_.env.loop.start_timer(outcome ? 0ms : kRetryGap, [this, name] { end(name); });
                            });
}

void TableJobs::end(const std::string& name) {
  running_.erase(name);
  start_pending();
}

}  // namespace th::cluster
