#include "call/scatter.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/planted.h"

namespace th {
namespace {

constexpr Duration kRetryStep = 4ms;  // Each retry of a call waits this much longer than the last: its budget.
constexpr std::size_t kNamedPartitions = 16;
constexpr std::size_t kMostPartsOfAShare = 16;
constexpr std::size_t kRepliesWorthAWorker = 32;
// A host that is told of so many others finds no room for a key in its share of the caps.
constexpr std::uint32_t kCountlessSources = 1U << 24;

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
                 Pinning* pinning, Instant deadline, Grouping grouping, Replies replies, Done<> done)
    : env_(env),
      router_(router),
      waves_(waves),
      scope_(scope),
      plan_(plan),
      pinning_(pinning),
      deadline_(deadline),
      grouping_(grouping),
      done_(std::move(done)),
      gate_(plan.targets.partitions, scope.catalog->partitions),
      sources_(replies == Replies::brief ? kCountlessSources : 0),
      retry_timer_(env.loop),
      began_(env.loop.now()),
      departed_(std::make_shared<Instant>(began_)) {
  if (plan.targets.partitions.empty()) {
    retry_timer_.start({}, [this] { done_({}); });
    return;
  }
  std::vector<std::uint32_t> all(plan.targets.partitions.size());
  std::iota(all.begin(), all.end(), 0);
  if (!awaits_new_leaders()) {
    ask(all, Paths::Prefer::relays);
    return;
  }
  waiting_[std::to_underlying(Paths::Prefer::relays)] = std::move(all);
  ask_waiting();
}

Scatter::~Scatter() {
  for (const Part& part : parts_) {
    if (part.ask) waves_.withdraw(part.ask, deadline_);
    if (part.report && part.report->kept) waves_.release({part.host, part.report->kept});
  }
}

NodeId Scatter::preferred_leader(PartitionId partition) const {
  return scope_.catalog->placement[group_of(partition).value].front();
}

std::uint32_t Scatter::position_of(PartitionId partition) const {
  return static_cast<std::uint32_t>(std::ranges::lower_bound(partitions(), partition) - partitions().begin());
}

void Scatter::ask(std::span<const std::uint32_t> positions, Paths::Prefer prefer) {
  if (grouping_ == Grouping::stand_ins_apart || grouping_ == Grouping::by_leader)
    return ask_together(positions, prefer);
  if (grouping_ != Grouping::as_planned) return ask_in_small_shares(positions, prefer);
  std::map<NodeId, std::vector<std::uint32_t>> shares;
  for (const std::uint32_t position : positions) shares[preferred_leader(partitions()[position])].push_back(position);
  sources_ = std::max(sources_, static_cast<std::uint32_t>(shares.size()));
  for (const auto& [node, share] : shares) ask_together(share, prefer);
}

// Each order has half of a share as it was with all data nodes, since the partitions need not be alike.
void Scatter::ask_in_small_shares(std::span<const std::uint32_t> positions, Paths::Prefer prefer) {
  std::size_t parts = 2;
  // A host keeps the partials of all its orders, so together they must still fit the cap on memory.
  if (grouping_ == Grouping::as_on_more_hosts)
    parts = std::clamp(scope_.budget.memory_bytes / std::max<std::uint64_t>(scope_.budget.partial_bytes, 1), parts,
                       kMostPartsOfAShare);
  const std::size_t most =
      std::max<std::size_t>(partitions().size() / std::max<std::size_t>(parts * data_nodes(), 1), 1);
  std::map<NodeId, std::vector<std::uint32_t>> shares;
  for (const std::uint32_t position : positions)
    shares[router_.leader(group_of(partitions()[position]))].push_back(position);
  sources_ = std::max(sources_, static_cast<std::uint32_t>(positions.size() / most));
  for (const auto& [node, share] : shares) {
    for (std::size_t first = 0; first < share.size(); first += most)
      ask_together(std::span(share).subspan(first, std::min(most, share.size() - first)), prefer);
  }
}

bool Scatter::lacks_a_host() const {
  return std::ranges::any_of(scope_.catalog->nodes | std::views::values, [](const NodeInfo& node) {
    return node.profile.role == NodeRole::data && node.state != NodeState::active && node.state != NodeState::removed;
  });
}

bool Scatter::has_large_shares() const {
  std::map<NodeId, std::uint32_t> shares;
  std::uint32_t largest = 0;
  const std::uint32_t count = scope_.catalog->partitions;
  for (std::uint32_t each = 0; each < count; ++each)
    largest = std::max(largest, ++shares[preferred_leader(PartitionId(each))]);
  return lacks_a_host() || (largest - 1) * data_nodes() >= count;
}

std::size_t Scatter::data_nodes() const {
  return std::ranges::count_if(scope_.catalog->nodes | std::views::values, [](const NodeInfo& node) {
    return node.profile.role == NodeRole::data && node.state != NodeState::removed;
  });
}

// Replies that have parts of one share may repeat each other's keys, so only the largest of them all counts.
std::uint64_t Scatter::least_bytes_as_planned() const {
  // The shares of the healthy cluster may be gone from the catalog, or any of these may have gone through one relay.
  const bool all_disturbed = lacks_a_host() || lacked_a_relay_;
  std::uint64_t undisturbed_bytes = 0;
  std::uint64_t largest_other_bytes = 0;
  for (const Part& part : parts_) {
    if (!part.report) continue;
    const std::uint64_t bytes = part.report->partial->size();
    const auto is_disturbed = [this](PartitionId partition) {
      return stood_in_for_.contains(preferred_leader(partition));
    };
    if (all_disturbed || std::ranges::any_of(part.partitions, is_disturbed)) {
      largest_other_bytes = std::max(largest_other_bytes, bytes);
    } else {
      undisturbed_bytes += bytes;
    }
  }
  return undisturbed_bytes + largest_other_bytes;
}

void Scatter::ask_together(std::span<const std::uint32_t> positions, Paths::Prefer prefer) {
  if (positions.empty()) return;
  std::vector<Paths::Wanted> wanted(positions.size());
  std::ranges::transform(positions, wanted.begin(), [&, has_detours = router_.has_detours()](std::uint32_t position) {
    const GroupId group = group_of(partitions()[position]);
    const Way way = has_detours ? router_.way(group) : Way{router_.leader(group)};
    // A call that has lost time already does not try a link that the router has given up.
    if (way.via && retries_ > 0) waves_.paths().shun(way.to, env_.loop.now());
    return Paths::Wanted{position, way.to, way.via};
  });
  // Stored sums belong to single partitions. For those, a second order would only cost the stand-in time.
  const bool sets_apart = grouping_ == Grouping::stand_ins_apart && !plan_.targets.keys &&
                          (router_.hosts_keep_sets() || plan_.is_composite || scope_.is_query);
  const std::span<const NodeId> planned = router_.preferred_leaders(*scope_.catalog);
  for (Paths::Wanted& one : wanted) {
    const PartitionId partition = partitions()[one.position];
    const NodeId preferred = planned.empty() ? preferred_leader(partition) : planned[group_of(partition).value];
    if (one.host == preferred) continue;
    stood_in_for_.insert(preferred);
    if (sets_apart) one.in_place_of = preferred;
  }
  const Instant now = env_.loop.now();
  Paths::Split split = waves_.paths().split(plan_.targets, wanted, prefer, now);
  sources_ = std::max(sources_, split.hosts);
  lacked_a_relay_ |= split.lacks_a_relay;
  for (Paths::Share& share : split.shares) {
    const auto tag = static_cast<std::uint32_t>(parts_.size());
    Part& part = parts_.emplace_back(share.node, static_cast<std::uint32_t>(positions_.size()) + share.begin);
    for (const std::uint32_t position : split.positions_of(share)) part.partitions.push_back(partitions()[position]);
    // If this relay fails too, the router then knows a follower that will do.
    if (share.is_detour) router_.doubt(group_of(part.partitions.front()));
    part.legs = std::move(share.legs);
    part.asked = now;
    part.ask = waves_.order(share.node, part.legs.size(), *this, tag);
  }
  if (plan_.targets.keys) positions_.insert(positions_.end(), split.positions.begin(), split.positions.end());
  if (first_orders_ > 0) return;
  first_orders_ = parts_.size();
  waves_.tell_departure(departed_);
  timing_.gap_us = count_us(waves_.rest_of_gap());
}

Order Scatter::order_of(std::uint32_t tag) {
  const Part& part = parts_[tag];
  Order order{{}, (deadline_ - part.asked).count(), sources_, plan_.job, {}, part.legs};
  if (plan_.targets.keys) {
    order.targets = plan_.targets.select(std::span(positions_).subspan(part.first_position, part.partitions.size()));
  } else {
    order.targets.partitions.assign(part.partitions.begin(), part.partitions.end());
  }
  order.priority = scope_.priority;
  if (pinning_ != nullptr) pinning_->add_to(order, part.host);
  other_bytes_ += order.size_bytes();
  return order;
}

// What a relay could not get is asked for directly, since only its link to the host may be at fault.
void Scatter::ask_for_rest(const Part& part) {
  if (part.legs.empty()) return ask_again_later(part.partitions, part.host, Paths::Prefer::direct);
  for (std::size_t leg = 0; leg < part.legs.size(); ++leg) {
    const auto partitions = std::span(part.partitions).first(part.legs[leg].end).subspan(leg_begin(part.legs, leg));
    ask_again_later(partitions, part.legs[leg].host, Paths::Prefer::direct);
  }
}

void Scatter::ask_again_later(std::span<const PartitionId> partitions, NodeId failed_host, Paths::Prefer prefer) {
  std::vector<std::uint32_t>& waiting = waiting_[std::to_underlying(prefer)];
  refused_.resize(plan_.targets.partitions.size());
  for (const PartitionId partition : partitions) {
    if (gate_.filled(partition) && !planted(PlantedFault::slot_filled_twice)) continue;
    if (router_.leader(group_of(partition)) == failed_host) router_.doubt(group_of(partition));
    waiting.push_back(position_of(partition));
    refused_[waiting.back()] = true;
  }
  if (waiting.empty() || retry_timer_.pending()) return;
  TH_PROBE("partitions_asked_again");
  if (on_leaderless_ && retries_ > 1 && env_.loop.now() - began_ > env_.limits.suspect_after)
    std::exchange(on_leaderless_, nullptr)();
  retry_timer_.start(kRetryStep * retries_++, [this] { ask_waiting(); });
}

// Amid a planned change, a host has neither its old partitions nor its new ones, and so no caches for an order without
// keys. Waiting costs less than the scans would.
bool Scatter::awaits_new_leaders() const { return !plan_.targets.keys && router_.leaders_are_changing(); }

void Scatter::ask_waiting() {
  const Result<bool> goes_on = may_ask_again();
  if (!goes_on) return done_(std::unexpected(goes_on.error()));
  if (!*goes_on) return retry_timer_.start(kRetryStep, [this] { ask_waiting(); });
  if (awaits_new_leaders()) {
    TH_PROBE("call_awaited_new_leaders");
    return retry_timer_.start(kRetryStep, [this] { ask_waiting(); });
  }
  for (const auto way : {Paths::Prefer::relays, Paths::Prefer::direct}) {
    ask(std::exchange(waiting_[std::to_underlying(way)], {}), way);
  }
  waves_.hurry();
}

bool Scatter::has_moved(std::uint32_t tag) const {
  const Part& part = parts_[tag];
  for (std::size_t leg = 0; leg < part.legs.size(); ++leg) {
    for (std::uint32_t i = leg_begin(part.legs, leg); i < part.legs[leg].end; ++i) {
      if (router_.leader(group_of(part.partitions[i])) != part.legs[leg].host) return true;
    }
  }
  return false;
}

// For the partitions that an order has not brought.
void Scatter::note_loss(const Part& part) {
  trails_.resize(partitions().size());
  for (std::size_t at = 0, leg = 0; at < part.partitions.size(); ++at) {
    if (leg < part.legs.size() && at == part.legs[leg].end) ++leg;
    if (gate_.filled(part.partitions[at])) continue;
    Trail& trail = trails_[position_of(part.partitions[at])];
    trail.add(part.legs.empty() ? part.host : part.legs[leg].host, part.asked);
  }
}

Result<bool> Scatter::may_ask_again() {
  trails_.resize(partitions().size());
  for (const std::vector<std::uint32_t>& positions : waiting_) {
    for (const std::uint32_t position : positions) {
      if (!TH_TRY(trails_[position].may_go_on(waves_.breaks()))) return false;
    }
  }
  return true;
}

void Scatter::on_lost(std::uint32_t tag) {
  Part& part = parts_[tag];
  if (!part.legs.empty()) TH_PROBE("relay.lost");
  part.ask = {};
  note_loss(part);
  // The whole cell may be cut off, and its members are too many to be tried as relays in turn.
  for (std::size_t leg = 0; leg < part.legs.size(); ++leg)
    router_.doubt(group_of(part.partitions[leg_begin(part.legs, leg)]));
  ask_again_later(part.partitions, part.host, Paths::Prefer::relays);
}

void Scatter::on_report(std::uint32_t tag, std::shared_ptr<Report> report) {
  Part& part = parts_[tag];
  part.ask = {};
  last_host_ = report->last_host ? report->last_host : part.host;
  for (const Declined& declined : report->declined) router_.learn(group_of(declined.partition), declined.hint);
  const KeptId kept = report->kept;
  Result<> taken = take(part, std::move(report));
  if (kept && !part.report) waves_.release({part.host, kept});
  if (!taken) return done_(std::move(taken));
  if (!part.report || part.report->covered.size() < part.partitions.size()) {
    note_loss(part);
    ask_for_rest(part);
  }
  if (part.report && gate_.complete()) done_({});
}

Result<> Scatter::take(Part& part, std::shared_ptr<Report> offered) {
  Report& report = *offered;
  if (report.ends_call()) {
    Error& error = report.partial.error();
    failed_on_host_ = true;
    failed_through_relay_ = !part.legs.empty();
    if (error.code == Code::not_found) return fail(Code::failed, "table_missing", "{}", error.detail);
    return std::unexpected(std::move(error));
  }
  if (!report.partial || report.covered.empty()) return {};
  received_bytes_ += report.size_bytes();
  other_bytes_ += report.relayed_bytes;
  if (gate_.offer(part.partitions, report.covered) != Gate::Verdict::taken) {
    TH_PROBE("gate_dropped_reply");
    return {};
  }
  time(report);
  part.report = std::move(offered);
  // Combiner holds the call to the cap exactly. This stops far larger replies from piling up before that.
  if (received_bytes_ > 2 * scope_.budget.call_bytes + 1_MiB) {
    return fail(Code::budget, "partial_bytes", "the partials exceed the call's cap of {} bytes",
                scope_.budget.call_bytes);
  }
  return received_bytes_ > ReplyPiece::kMostBytes ? lease_.adopt(received_bytes_) : Result<>();
}

void Scatter::time(const Report& taken) {
  worked_us_ += taken.worked_us;
  ++taken_;
  const bool is_last = gate_.complete();
  const auto mark = [&](std::uint32_t& time_us, std::size_t tenths) {
    if (time_us == 0 && (is_last || 10 * taken_ >= tenths * first_orders_))
      time_us = count_us(env_.loop.now() - *departed_);
  };
  mark(timing_.half_us, 5);
  mark(timing_.most_us, 9);
  if (!is_last) return;
  timing_.wave_us = count_us(*departed_ - began_);
  timing_.gap_us = std::min(timing_.gap_us, timing_.wave_us);
  timing_.all_us = count_us(env_.loop.now() - *departed_);
  timing_.mean_work_us = static_cast<std::uint32_t>(worked_us_ / taken_);
  timing_.last_work_us = taken.worked_us;
  timing_.last_waits = *taken.waits;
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
  ask_again_later(partitions, part.host, Paths::Prefer::relays);
}

void Scatter::discard_replies() {
  if (parts_.size() < kRepliesWorthAWorker) return;
  std::vector<std::shared_ptr<const Report>> reports;
  reports.reserve(parts_.size());
  for (Part& part : parts_) {
    if (part.report && part.report->kept) waves_.release({part.host, part.report->kept});
    reports.push_back(std::move(part.report));
  }
  env_.executor.post(Pool::request, [reports = std::move(reports)] {});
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
