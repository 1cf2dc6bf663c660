#include "cluster/changer.h"

#include "base/limits.h"

namespace th::cluster {
namespace {

constexpr Duration kPollGap = 20ms;

const std::string* table_of(const CatalogChange& change) {
  if (const auto* define = std::get_if<DefineTable>(&change)) return &define->name;
  if (const auto* remove = std::get_if<RemoveTable>(&change)) return &remove->name;
  return nullptr;
}

}  // namespace

void submit_command(Proposer& proposer, const CatalogCommand& command, Duration timeout, Done<> done) {
  proposer.submit({{kCatalogGroup, encode(command)}}, timeout,
                  [done = std::move(done)](const std::vector<Result<Bytes>>& outcomes) mutable {
                    done([&]() -> Result<> { return TH_TRY(decode<Result<>>(TH_TRY(outcomes[0]))); }());
                  });
}

Changer::Changer(Context context, Proposer& proposer, Refresher& refresher, Sweeper& sweeper)
    : context_(context), proposer_(proposer), refresher_(refresher), sweeper_(sweeper) {}

void Changer::change(CatalogChange change, Done<> done) {
  const Instant deadline = context_.env.loop.now() + context_.env.limits.catalog_change_deadline;
  auto job = std::make_unique<Job>(std::move(change), deadline, std::move(done));
  const auto* declared = std::get_if<DeclareLost>(&job->change);
  if (declared == nullptr || context_.catalog->find(declared->node) == nullptr) return commit(std::move(job));
  const NodeId node = declared->node;
  sweeper_.sweep({}, {node}, [this, job = std::move(job)](const Sweeper::Beats& beats) mutable {
    std::get<DeclareLost>(job->change).running = beats.empty() ? Incarnation() : beats.front().member.incarnation;
    spread_loss(std::move(job));
  });
}

// The catalog's own replicas may be waiting for the lost node, so the word cannot wait to be committed.
void Changer::spread_loss(JobPtr job) {
  const Catalog& catalog = *context_.catalog;
  const auto lost = lost_members(catalog, std::get<DeclareLost>(job->change));
  if (!lost) return job->done(std::unexpected(lost.error()));
  sweeper_.sweep({.lost = *lost}, catalog.current_nodes(),
                 [this, job = std::move(job)](const Sweeper::Beats& /*beats*/) mutable { commit(std::move(job)); });
}

void Changer::commit(JobPtr job) {
  const RequestChange request{context_.env.loop.random(), context_.catalog->version, job->change};
  const Duration timeout = time_left(*job);
  submit_command(proposer_, request, timeout, [this, job = std::move(job)](Result<> outcome) mutable {
    if (outcome) return await_effect(std::move(job));
    if (outcome.error().reason != "forming" || time_left(*job) == 0ms) return job->done(std::move(outcome));
    context_.env.loop.start_timer(kPollGap, [this, job = std::move(job)]() mutable { commit(std::move(job)); });
  });
}

void Changer::await_effect(JobPtr job) {
  const Duration timeout = time_left(*job);
  refresher_.refresh(timeout, [this, job = std::move(job)](Result<> refreshed) mutable {
    const std::string* table = table_of(job->change);
    if (table != nullptr && context_.catalog->table_jobs.contains(*table)) {
      if (time_left(*job) == 0ms) {
        return job->done(fail(Code::unavailable, "no_leader",
                              "the change of table {} is recorded, and will end once every partition has a leader",
                              *table));
      }
      context_.env.loop.start_timer(kPollGap, [this, job = std::move(job)]() mutable { await_effect(std::move(job)); });
      return;
    }
    if (!refreshed) return job->done(std::move(refreshed));
    // A node that the catalog's leader has given up on may still serve the others.
    sweeper_.spread(context_.catalog->current_nodes(), [job = std::move(job)] { job->done({}); });
  });
}

}  // namespace th::cluster
