#include "call/scatter.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/planted.h"

namespace th {
namespace {

constexpr Duration kRetryStep = 4ms;  // Each retry of a call waits this much longer than the last: its budget.
constexpr std::size_t kNamedPartitions = 16;

// Whether the fault is one host's own, so that asking again, perhaps elsewhere, can mend it.
bool local_fault(const Error& error) { return error.code == Code::io || error.code == Code::corrupt; }

std::string name_partitions(const std::vector<PartitionId>& partitions) {
  std::string names = partitions.size() == 1 ? "partition" : "partitions";
  for (std::size_t i = 0; i < std::min(partitions.size(), kNamedPartitions); ++i) {
    names += fmt::format("{} {}", i == 0 ? "" : ",", partitions[i]);
  }
  if (partitions.size() > kNamedPartitions) names += fmt::format(" and {} more", partitions.size() - kNamedPartitions);
  return names;
}

}  // namespace

Scatter::Scatter(Env& env, Router& router, Waves& waves, const CallScope& scope, const BoundPlan& plan,
                 Instant deadline, Done<> done)
    : env_(env),
      router_(router),
      waves_(waves),
      scope_(scope),
      plan_(plan),
      deadline_(deadline),
      done_(std::move(done)),
      gate_(plan.targets.partitions, scope.catalog->partitions),
      retry_timer_(env.loop) {
  if (plan.targets.partitions.empty()) {
    retry_timer_.start({}, [this] { done_({}); });
    return;
  }
  std::vector<std::uint32_t> all(plan.targets.partitions.size());
  std::iota(all.begin(), all.end(), 0);
  ask(all);
}

Scatter::~Scatter() {
  for (const Part& part : parts_) {
    if (part.ask) waves_.cancel(part.ask);
    if (part.report && part.report->kept) waves_.release({part.host, part.report->kept});
  }
}

void Scatter::ask(std::span<const std::uint32_t> positions) {
  std::vector<std::pair<NodeId, Targets>> shares;
  absl::flat_hash_map<NodeId, std::size_t> share_of(std::min(positions.size(), scope_.catalog->nodes.size()));
  for (const std::uint32_t position : positions) {
    const NodeId host = router_.leader(group_of(plan_.targets.partitions[position]));
    const auto [share, added] = share_of.try_emplace(host, shares.size());
    if (added) {
      shares.emplace_back(host, Targets{})
          .second.partitions.reserve(positions.size() / scope_.catalog->nodes.size() + 2);
    }
    shares[share->second].second.append(plan_.targets, position);
  }
  sources_ = std::max(sources_, static_cast<std::uint32_t>(shares.size()));
  const std::int64_t time_left_us = (deadline_ - env_.loop.now()).count();
  for (auto& [host, targets] : shares) {
    sent_bytes_ += plan_.job.size() + 2 * targets.partitions.size() + (targets.keys ? 9 * targets.key_ends.back() : 0);
    const auto tag = static_cast<std::uint32_t>(parts_.size());
    Part& part = parts_.emplace_back(host, targets.partitions);
    part.ask = waves_.order(host, {{}, time_left_us, sources_, plan_.job, std::move(targets)}, *this, tag);
  }
}

void Scatter::ask_again_later(std::span<const PartitionId> partitions, NodeId failed_host) {
  const std::vector<PartitionId>& all = plan_.targets.partitions;
  refused_.resize(all.size());
  for (const PartitionId partition : partitions) {
    if (gate_.filled(partition) && !planted(PlantedFault::slot_filled_twice)) continue;
    if (router_.leader(group_of(partition)) == failed_host) router_.doubt(group_of(partition));
    waiting_.push_back(static_cast<std::uint32_t>(std::ranges::lower_bound(all, partition) - all.begin()));
    refused_[waiting_.back()] = true;
  }
  if (waiting_.empty() || retry_timer_.pending()) return;
  TH_PROBE("partitions_asked_again");
  retry_timer_.start(kRetryStep * retries_++, [this] { ask(std::exchange(waiting_, {})); });
}

void Scatter::on_lost(std::uint32_t tag) {
  Part& part = parts_[tag];
  part.ask = {};
  ask_again_later(part.partitions, part.host);
}

void Scatter::on_report(std::uint32_t tag, Report report) {
  Part& part = parts_[tag];
  part.ask = {};
  last_host_ = part.host;
  for (const Declined& declined : report.declined) router_.learn(group_of(declined.partition), declined.hint);
  Result<> taken = take(part, std::move(report));
  if (!taken) return done_(std::move(taken));
  if (!part.report || part.report->covered.size() < part.partitions.size()) ask_again_later(part.partitions, part.host);
  if (part.report && gate_.complete()) done_({});
}

Result<> Scatter::take(Part& part, Report report) {
  if (!report.partial) {
    Error& error = report.partial.error();
    if (local_fault(error)) return {};
    if (error.code == Code::not_found) return fail(Code::failed, "table_missing", "{}", error.detail);
    return std::unexpected(std::move(error));
  }
  if (report.covered.empty()) return {};
  received_bytes_ += report.partial->size() + 3 * report.covered.size();
  if (gate_.offer(part.partitions, report.covered) != Gate::Verdict::taken) {
    TH_PROBE("gate_dropped_reply");
    return {};
  }
  part.report = std::make_shared<const Report>(std::move(report));
  // Combiner holds the call to the cap exactly. This stops far larger replies from piling up before that.
  if (received_bytes_ > 2 * scope_.budget.call_bytes + 1_MiB) {
    return fail(Code::budget, "partial_bytes", "the partials exceed the call's cap of {} bytes",
                scope_.budget.call_bytes);
  }
  return {};
}

void Scatter::evict(std::uint32_t number) {
  Part& part = parts_[number];
  const auto report = std::exchange(part.report, nullptr);
  TH_PROBE("reply_evicted");
  waves_.release({part.host, report->kept});
  received_bytes_ -= report->partial->size();
  gate_.evict(report->covered);
  std::vector<PartitionId> partitions;
  for (const Covered& covered : report->covered) partitions.push_back(covered.partition);
  ask_again_later(partitions, part.host);
}

Error Scatter::explain_wait() const {
  std::vector<PartitionId> leaderless;
  std::vector<PartitionId> slow;
  for (std::size_t position = 0; position < plan_.targets.partitions.size(); ++position) {
    const PartitionId partition = plan_.targets.partitions[position];
    if (!gate_.filled(partition)) (!refused_.empty() && refused_[position] ? leaderless : slow).push_back(partition);
  }
  if (!leaderless.empty())
    return {Code::unavailable, "no_leader", "no leader answered for " + name_partitions(leaderless)};
  if (slow.empty()) return {Code::deadline, "slow_partitions", "the deadline passed while merging the partials"};
  return {Code::deadline, "slow_partitions", "the deadline passed while waiting for " + name_partitions(slow)};
}

}  // namespace th
