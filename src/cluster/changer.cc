#include "cluster/changer.h"

#include "base/limits.h"
#include "base/planted.h"
#include "results/commands.h"

namespace th::cluster {
namespace {

constexpr Duration kPollGap = 20ms;
constexpr Duration kLeastFloorTime = 1s;

const std::string* table_of(const CatalogChange& change) {
  if (const auto* define = std::get_if<DefineTable>(&change)) return &define->name;
  if (const auto* remove = std::get_if<RemoveTable>(&change)) return &remove->name;
  return nullptr;
}

bool affects_calls(const CatalogChange& change) {
  return table_of(change) != nullptr || std::holds_alternative<ActivateService>(change) ||
         std::holds_alternative<RemoveService>(change);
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

void Changer::change(CatalogChange change, Done<Unheard> done) {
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
    job->outcome = outcome;
    // "Not found" may answer the repeat of a removal that was cut short, and so is as good as an acknowledgement.
    if (outcome || (outcome.error().code == Code::not_found && affects_calls(job->change))) {
      return await_effect(std::move(job));
    }
    if (outcome.error().reason != "forming" || time_left(*job) == 0ms)
      return job->done(std::unexpected(outcome.error()));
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
    if (!refreshed) return job->done(std::unexpected(refreshed.error()));
    // A node that the catalog's leader has given up on may still serve the others.
    sweeper_.spread(context_.catalog->current_nodes(),
                    [this, version = context_.catalog->version, job = std::move(job)](Unheard unheard) mutable {
                      if (!affects_calls(job->change)) return job->done(std::move(unheard));
                      raise_floors(std::move(job), version, std::move(unheard));
                    });
  });
}

void Changer::raise_floors(JobPtr job, std::uint64_t version, Unheard unheard) {
  const Bytes command = encode(ResultCommand(RaiseFloor{planted(PlantedFault::no_floor) ? 0 : version}));
  std::vector<Proposal> proposals;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal)
    proposals.push_back({result_group(ordinal), command});
  const Duration timeout = std::max(time_left(*job), kLeastFloorTime);
  proposer_.submit(
      std::move(proposals), timeout, [job = std::move(job), unheard = std::move(unheard)](const auto& outcomes) {
        if (const auto missed = std::ranges::count_if(outcomes, [](const Result<Bytes>& one) { return !one; })) {
          return job->done(
              fail(Code::unavailable, "not_everywhere",
                   "the change is recorded, but {} of {} result groups did not confirm it, so some calls may "
                   "not see it yet; send it again",
                   missed, outcomes.size()));
        }
        job->outcome ? job->done(unheard) : job->done(std::unexpected(job->outcome.error()));
      });
}

}  // namespace th::cluster
