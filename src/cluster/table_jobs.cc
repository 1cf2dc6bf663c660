#include "cluster/table_jobs.h"

#include "base/check.h"
#include "catalog/commands.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

constexpr std::size_t kMostRunning = 8;
constexpr Duration kAttemptTimeout = 5s;
constexpr Duration kRetryGap = 200ms;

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
    if (running_.size() >= kMostRunning || !running_.insert(name).second) continue;
    std::vector<GroupId> groups;
    for (PartitionId id; id.value < context_.catalog->partitions; id = id.next()) groups.push_back(group_of(id));
    deliver(name, job, groups);
  }
}

void TableJobs::deliver(const std::string& name, const TableJob& job, const std::vector<GroupId>& groups) {
  const TableInfo& table = job.table;
  const Bytes command =
      encode(job.drop ? PartitionCommand(DropTable{table.id}) : PutTable{table.id, table.version, table.schema});
  std::vector<Proposal> proposals;
  for (const GroupId group : groups) proposals.push_back({group, command, /*from_reserve=*/true});
  proposer_.submit(std::move(proposals), kAttemptTimeout, [=, this](const std::vector<Result<Bytes>>& outcomes) {
    std::vector<GroupId> missed;
    for (std::size_t i = 0; i < groups.size(); ++i) {
      if (!outcomes[i]) missed.push_back(groups[i]);
    }
    if (missed.empty()) return finish(name, job);
    TH_PROBE("cluster.table_job_retried");
    context_.env.loop.start_timer(kRetryGap, [=, this] {
      if (!context_.replicas.leads(kCatalogGroup)) return end(name);
      deliver(name, job, missed);
    });
  });
}

void TableJobs::finish(const std::string& name, const TableJob& job) {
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
