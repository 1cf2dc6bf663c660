#include "cli/develop/rehearsal.h"

#include "base/codec.h"
#include "cli/printing.h"
#include "partial/labels.h"
#include "partial/settle.h"
#include "partial/windows.h"
#include "shard/run/plain_run.h"
#include "tallyhost/abi/partial.h"
#include "tallyhost/abi/show.h"

namespace th::develop {
namespace {

constexpr std::size_t kPartitionsShown = 16;

Result<Disclosure> undisclosed(Bytes output, const abi::Budget& budget) {
  Partial partial;
  TH_TRY(partial.add(std::move(output), budget));
  return std::move(partial).disclose(kUndisclosed, budget);
}

}  // namespace

Rehearsal::Rehearsal(const SampleTables& tables, std::shared_ptr<const Program> program,
                     std::vector<std::string> granted)
    : tables_(tables),
      version_{.tables = std::move(granted)},
      scope_{
          .catalog = std::make_shared<Catalog>(tables.catalog()), .version = &version_, .program = std::move(program)} {
}

Result<abi::Response> Rehearsal::call(const abi::Request& request) {
  const abi::Manifest& manifest = scope_.program->manifest();
  scope_.route = TH_TRY(match_route(manifest, request.method, request.path));
  scope_.budget = grant_budget(manifest.routes[scope_.route].budget, limits_);
  abi::Decision decision = TH_TRY(scope_.program->handle(scope_.route, request, allowance()));
  for (std::uint64_t plans = 0; std::holds_alternative<abi::Plan>(decision); ++plans) {
    if (plans == limits_.plans_per_call) return fail(Code::budget, "plans", "a call may run {} plans", plans);
    decision = TH_TRY(follow(std::get<abi::Plan>(std::move(decision))));
  }
  return std::get<abi::Response>(std::move(decision));
}

Result<abi::Decision> Rehearsal::follow(abi::Plan plan) {
  const BoundPlan bound = TH_TRY(bind_plan(scope_, std::move(plan), limits_));
  const Job job = TH_TRY(decode<Job>(bound.job));
  scope_.budget = job.budget;
  const abi::Stage& stage = scope_.program->manifest().stages[bound.stage];
  fmt::print(stderr, "{} runs on {} of {} partitions\n", printable(stage.name), bound.targets.partitions.size(),
             scope_.catalog->partitions);
  std::vector<std::shared_ptr<const PartitionVersion>> versions;
  std::vector<Feed::Shard> shards;
  for (const PartitionId partition : bound.targets.partitions) {
    shards.push_back({shards.size(), versions.emplace_back(tables_.version(partition)).get()});
  }
  const Bytes merged = TH_TRY(run_apart(bound, job, shards));
  fmt::print(stderr, "  merged{}: {}\n", job.windows.empty() ? "" : ", window 0", TH_TRY(show(bound.stage, merged)));
  return scope_.program->reduce(bound.stage, {bound.state, merged}, allowance());
}

// Each partition has an instance and a host of its own.
Result<Bytes> Rehearsal::run_apart(const BoundPlan& plan, const Job& job, std::span<const Feed::Shard> shards) const {
  const std::vector<PartitionId>& partitions = plan.targets.partitions;
  std::vector<Disclosure> hosts;
  const auto copies = std::make_shared<LabelCache>();
  for (std::size_t i = 0; i < partitions.size(); ++i) {
    std::vector<Disclosure> windows;
    for (std::size_t window = 0; window < std::max<std::size_t>(job.windows.size(), 1); ++window) {
      Job part = job;
      if (!job.windows.empty()) part.narrow_to(job.windows[window]);
      const auto output = run_plainly(*scope_.program, part, plan.targets, shards[i], limits_.longest_deadline);
      if (!output) {
        return fail(output.error().code, output.error().reason, "partition {}: {}", partitions[i],
                    output.error().detail);
      }
      windows.push_back(TH_TRY(undisclosed(output->partial, scope_.budget)));
      if (i >= kPartitionsShown) continue;
      fmt::print(stderr, "  partition {}{}, {} rows, {} bytes: {}\n", partitions[i],
                 job.windows.empty() ? "" : fmt::format(", window {}", window), output->rows, output->partial.size(),
                 TH_TRY(show(plan.stage, output->partial)));
    }
    std::vector<Labelling> labellings;
    for (const Job::Reference& reference : job.references) {
      PlainOutput read = TH_TRY(
          run_plainly(*scope_.program, job.reading(reference), {partitions}, shards[i], limits_.longest_deadline));
      labellings.push_back(
          {reference.tally, TH_TRY(LabelPiece::of(TH_TRY(Tallies::read(std::move(read.partial))))), copies});
    }
    const auto sources = static_cast<std::uint32_t>(partitions.size());
    hosts.push_back(TH_TRY(disclose_together(windows, {job.orderings, &labellings}, sources, scope_.budget)));
  }
  return TH_TRY(settle(hosts, scope_.budget)).partial;
}

Result<std::string> Rehearsal::show(std::uint32_t stage, Bytes partial) const {
  const auto shown = scope_.program->reduce(stage, {Bytes(abi::kShowPartial), std::move(partial)}, allowance());
  // No cluster gives the guest all keys of a top, so this may pass a cap that the call does not.
  if (!shown && shown.error().code == Code::budget) return "(too large to show)";
  if (!shown) return std::unexpected(shown.error());
  const auto* const response = std::get_if<abi::Response>(&*shown);
  return response != nullptr ? printable(response->body) : "";
}

}  // namespace th::develop
