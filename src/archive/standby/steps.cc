#include "archive/standby/steps.h"

#include "partition/commands.h"
#include "results/commands.h"

namespace th::archive {
namespace {

constexpr Duration kStepTimeout = 10s;
constexpr Duration kRetryPause = 100ms;

}  // namespace

GroupStep leap(GroupId group, std::uint64_t least, std::uint64_t most, std::uint64_t to, Bytes body) {
  GroupStep made{group, {most, std::move(body)}};
  made.step.leap.set(kStandbyLevel, {least, to});
  return made;
}

std::vector<GroupStep> for_all_groups(const Catalog& catalog, const std::function<GroupStep(GroupId)>& step) {
  std::vector<GroupStep> steps;
  for (GroupId group = result_group(0); group.value < catalog.placement.size(); group = group.next())
    steps.push_back(step(group));
  return steps;
}

void StepSender::send(const std::vector<GroupStep>& steps, Fn<void(Counts)> done) {
  std::vector<Proposal> proposals;
  proposals.reserve(steps.size());
  for (const auto& [group, step] : steps) {
    const bool holds_rows = kind_of(group) == GroupKind::partition;
    proposals.push_back({group, holds_rows ? encode(PartitionCommand(step)) : encode(ResultCommand(step)),
                         /*from_reserve=*/step.body.empty()});
  }
  submit(std::move(proposals), {}, std::move(done));
}

void StepSender::submit(std::vector<Proposal> open, Counts counts, Fn<void(Counts)> done) {
  if (open.empty()) return done(std::move(counts));
  std::vector<Proposal> proposals = open;
  auto take = [this, open = std::move(open), counts = std::move(counts),
               done = std::move(done)](std::vector<Result<Bytes>> outcomes) mutable {
    std::vector<Proposal> again;
    trouble_.clear();
    for (std::size_t at = 0; at < open.size(); ++at) {
      const RestoreOutcome count = [&]() -> RestoreOutcome {
        return TH_TRY(decode<RestoreOutcome>(TH_TRY(outcomes[at])));
      }();
      if (!count && outcomes[at] && !count.error().retryable()) return connection_->end(count.error());
      if (count) {
        counts[open[at].group] = *count;
      } else {
        trouble_ = fmt::format("group {}: {}", open[at].group, count.error().detail);
        again.push_back(std::move(open[at]));
      }
    }
    if (again.empty()) return done(std::move(counts));
    context_.env.loop.start_timer(kRetryPause,
                                  connection_->guard([this, again = std::move(again), counts = std::move(counts),
                                                      done = std::move(done)]() mutable {
                                    submit(std::move(again), std::move(counts), std::move(done));
                                  }));
  };
  context_.cluster.proposer().submit(std::move(proposals), kStepTimeout, connection_->guard(std::move(take)));
}

}  // namespace th::archive
