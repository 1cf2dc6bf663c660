#include "shard/host/shard_host.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "shard/run/find_program.h"
#include "shard/run/likeness.h"
#include "shard/run/stage_run.h"
#include "shard/run/versions.h"

namespace th {
namespace {

// Splitting an order shortens its wait and adds to its cost, which matters once there are other orders.
constexpr Duration kWorthAnIdleWorker = 3ms;
constexpr Duration kWorthABusyWorker = 25ms;
// An order with no more time than this is left to its deadline.
constexpr Duration kEndsSoon = 1s;

// Null unless the node has a sound replica.
std::shared_ptr<const PartitionVersion> version_of(const Replicas& replicas, GroupId group) {
  const auto machine = replicas.machine(group);
  return machine ? static_cast<const Partition&>(*machine).version() : nullptr;
}

// Whether one call needs both, as when its plan has this host's partitions in several shares.
bool continues(const Order& order, const Order& next) {
  const auto& [earlier, later] = std::tie(order.targets.partitions, next.targets.partitions);
  return !order.targets.keys && !earlier.empty() && !later.empty() && earlier.back() < later.front() &&
         order.job == next.job;
}

HostWaits waits_of(const OrderRun::Outcome& outcome, Duration fence, Duration since_fence) {
  return {count_us(fence), count_us(since_fence - outcome.worked - outcome.parked), count_us(outcome.parked)};
}

}  // namespace

struct ShardHost::FencedWave {
  struct Entry {
    LeaderHint hint;
    std::shared_ptr<const PartitionVersion> version;  // Null if the fence failed.
  };

  const Entry& operator[](PartitionId partition) const { return entries[slots[partition.value] - 1]; }

  std::vector<std::uint32_t> slots;  // By partition: its entry, counted from 1.
  std::vector<Entry> entries;
  // Such a wave is taken whole. One call can have several orders here, and must not be refused for those alone.
  bool found_host_idle = false;
  Instant fenced;
};

ShardHost::ShardHost(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Cluster& cluster)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      artifacts_(artifacts),
      cluster_(cluster),
      meter_(cluster.meter()),
      scheduler_(env, Pool::scan),
      kept_(env, bus),
      runner_(
          env, scheduler_, [&replicas](PartitionId partition) { return version_of(replicas, group_of(partition)); },
          [&replicas](PartitionId partition) { return replicas.leads(group_of(partition)); }),
      comparison_(env, scheduler_),
      waves_(env.metrics.counter("shard_waves_total", "Waves received from coordinators")),
      invocations_(env.metrics.counter("shard_invocations_total", "Partitions that a function ran over")),
      rows_(env.metrics.counter("shard_rows_total", "Rows delivered to functions")),
      worked_s_(env.metrics.counter("shard_seconds_total", "Workers' time in scans, functions and merges")) {
  meter_.watch({[this] { return scheduler_.busy(); }, [this] { return scheduler_.busy_with_calls(); },
                [this] { return scheduler_.queueing_delay(); }, [this] { return runner_.sums().disk_delay(); }});
  bus.on<Wave>([this](NodeId from, Wave wave) { on_wave(from, std::move(wave)); });
  bus.on_peer_reset([this](NodeId peer, Lane lane) {
    if (lane == Lane::calls) orphan_orders(peer);
  });
}

// The coordinator has died, or orders them again. One that has not noticed the break does so when they report it.
void ShardHost::orphan_orders(NodeId coordinator) {
  const Instant beyond = env_.loop.now() + kEndsSoon;
  for (auto& [name, order] : open_) {
    if (name.first != coordinator || order.deadline <= beyond) continue;
    order.is_orphaned = true;
    order.withdrawn->store(true);
  }
  forwarder_->withdraw_all(coordinator, beyond);
}

ReplyBox& ShardHost::box(NodeId coordinator) {
  return boxes_.try_emplace(coordinator, env_, bus_, scheduler_, kept_, coordinator).first->second;
}

void ShardHost::on_wave(NodeId from, Wave wave) {
  waves_.Increment();
  ReplyBox& replies = box(from);
  replies.owe(wave.orders.size() + wave.questions.size(), Duration(wave.hold_us));
  for (const KeptId id : wave.releases) kept_.release(id);
  for (const PinId id : *wave.unpins) pins_.release(id);
  for (Question& question : wave.questions) {
    const AskId id = question.id;
    const Instant deadline = env_.loop.now() + Duration(question.time_left_us);
    kept_.answer(from, std::move(question), [&replies, id, deadline](Result<Bytes> bytes) {
      replies.add(Answer{id, std::move(bytes)}, deadline);
    });
  }
  for (const Poll& poll : wave.polls) {
    if (poll.hosts.empty()) {
      replies.add(Testimony{poll.coordinator, poll.id, replicas_.testify()});
    } else {
      forwarder_->forward(poll, replies);
    }
  }
  std::array<std::vector<Order>, 2> by_fence;
  const Instant now = env_.loop.now();
  for (Order& order : wave.orders) {
    if (order.legs.empty()) {
      open_.try_emplace({from, order.id}, Open{now + Duration(order.time_left_us)});
      by_fence[order.witnessed ? 1 : 0].push_back(std::move(order));
    } else {
      forwarder_->forward(std::move(order), replies);
    }
  }
  for (const AskId id : wave.withdrawals) {
    const auto found = open_.find({from, id});
    found != open_.end() ? found->second.withdrawn->store(true) : forwarder_->withdraw(from, id);
  }
  for (std::vector<Order>& orders : by_fence) {
    if (!orders.empty()) fence(from, std::move(orders));
  }
}

void ShardHost::fence(NodeId from, std::vector<Order> orders) {
  const Majority majority = orders.front().witnessed ? Majority::witnessed : Majority::asked_here;
  auto wave = std::make_shared<FencedWave>();
  wave->found_host_idle = open_orders_ == 0;
  open_orders_ += orders.size();
  std::vector<GroupId> groups;
  for (const Order& order : orders) {
    for (const PartitionId partition : order.targets.partitions) {
      if (partition.value >= wave->slots.size()) wave->slots.resize(2 * (std::size_t{partition.value} + 1));
      if (wave->slots[partition.value] != 0) continue;
      groups.push_back(group_of(partition));
      wave->slots[partition.value] = static_cast<std::uint32_t>(groups.size());
    }
  }
  auto on_fenced = [this, from, groups, wave, orders = std::move(orders),
                    arrived = env_.loop.now()](std::vector<Fenced> outcomes) mutable {
    wave->fenced = env_.loop.now();
    wave->entries.reserve(groups.size());
    for (std::size_t i = 0; i < groups.size(); ++i) {
      auto& entry = wave->entries.emplace_back(outcomes[i].hint);
      if (outcomes[i].passed) entry.version = version_of(replicas_, groups[i]);
      if (!entry.version || entry.version->index() == outcomes[i].index) continue;
      // Since the fence, a replica may have gone back in a repair, or on past a leader that has taken over.
      if (entry.version->index() < outcomes[i].index || !replicas_.leads(groups[i])) entry.version = nullptr;
    }
    std::shared_ptr<MemoryAccount::Holder> call;
    for (std::size_t at = 0; at < orders.size(); ++at) {
      if (!call) call = std::make_shared<MemoryAccount::Holder>();
      const bool goes_on = at + 1 < orders.size() && continues(orders[at], orders[at + 1]);
      load_program({from, arrived, std::move(orders[at]), {}, wave, goes_on ? call : std::exchange(call, nullptr)});
    }
  };
  replicas_.fence(std::move(groups), env_.limits.fence_patience, std::move(on_fenced), majority, Reach::acknowledged);
}

void ShardHost::load_program(Accepted accepted) {
  auto job = decode<Job>(accepted.order.job);
  if (!job) return reply(accepted.coordinator, {.id = accepted.order.id, .partial = std::unexpected(job.error())});
  accepted.job = *std::move(job);
  const Digest native = accepted.job.native;
  if (auto program = find_program(artifacts_, accepted.job)) return run(std::move(accepted), std::move(program));

  TH_PROBE("order_met_cold_artifact");
  const NodeId source = accepted.coordinator;
  artifacts_.load(
      native, source, [this, accepted = std::move(accepted)](Result<std::shared_ptr<const Program>> program) mutable {
        if (program) return run(std::move(accepted), *std::move(program));
        reply(accepted.coordinator,
              {.id = accepted.order.id, .partial = fail(Code::io, "artifact", "{}", program.error().detail)});
      });
}

void ShardHost::run(Accepted accepted, std::shared_ptr<const Program> program) {
  Report report{.id = accepted.order.id};
  std::vector<OrderRun::Shard> shards;
  const std::vector<PartitionId>& partitions = accepted.order.targets.partitions;
  shards.reserve(partitions.size());
  report.covered.reserve(partitions.size());
  for (std::size_t position = 0; position < partitions.size(); ++position) {
    const FencedWave::Entry& entry = (*accepted.wave)[partitions[position]];
    if (entry.version) {
      shards.push_back({position, entry.version.get()});
      report.covered.push_back({partitions[position], entry.hint.term});
    } else {
      report.declined.push_back({partitions[position], entry.hint});
    }
  }
  if (shards.empty()) return reply(accepted.coordinator, std::move(report));
  if (open_orders_ > env_.limits.queued_orders && !accepted.wave->found_host_idle) {
    report.partial = fail(Code::unavailable, "overloaded", "node {} has too much work queued", env_.self);
    return reply(accepted.coordinator, std::move(report));
  }

  const Instant deadline = accepted.arrived + Duration(accepted.order.time_left_us);
  const Instant fenced = accepted.wave->fenced;
  const auto open = open_.find({accepted.coordinator, accepted.order.id});
  OrderRun::Setup setup{.order = std::move(accepted.order),
                        .job = std::move(accepted.job),
                        .program = std::move(program),
                        .shards = std::move(shards),
                        .pinned = std::move(accepted.wave),
                        .deadline = deadline,
                        .worth_a_worker = open_orders_ == 1 ? kWorthAnIdleWorker : kWorthABusyWorker,
                        .withdrawn = open != open_.end() ? open->second.withdrawn : nullptr,
                        .holder = accepted.call};
  setup.dear = setup.turn().cost > env_.limits.call_wait_target;
  Fn<void(OrderRun::Outcome&)> pin = setup.order.pin->id ? pins_.apply(setup, report.covered) : nullptr;
  if (const Result<> readable = check_versions(setup.job, *setup.program, setup.shards); !readable) {
    report.partial = std::unexpected(readable.error());
    return reply(accepted.coordinator, std::move(report));
  }
  setup.likeness = likeness_of(setup.job, setup.order.targets, *setup.shards[0].version);
  auto on_outcome =
      [this, deadline, coordinator = accepted.coordinator, report = std::move(report), arrived = accepted.arrived,
       fenced, wants_receipt = setup.job.wants_receipt, pin = std::move(pin), call = std::move(accepted.call),
       job = setup.order.targets.keys ? 0 : checksum(setup.order.job)](OrderRun::Outcome outcome) mutable {
        report.waits.set(env_.level, waits_of(outcome, fenced - arrived, env_.loop.now() - fenced));
        record_load(report, outcome);
        if (pin) pin(outcome);
        complete(report, std::move(outcome), coordinator, deadline, wants_receipt || pin, job, call);
        reply(coordinator, std::move(report), deadline);
      };
  composites_.run(std::move(setup), std::move(on_outcome));
}

void ShardHost::record_load(const Report& report, const OrderRun::Outcome& outcome) {
  const bool is_steady = outcome.disclosure && !outcome.dear && outcome.worked <= env_.limits.call_wait_target;
  for (std::size_t shard = 0; shard < std::min(outcome.details.size(), report.covered.size()); ++shard)
    meter_.record(report.covered[shard].partition, outcome.details[shard].run_us, is_steady, outcome.pooled);
}

void ShardHost::complete(Report& report, OrderRun::Outcome outcome, NodeId coordinator, Instant deadline,
                         bool wants_details, std::uint64_t job, const std::shared_ptr<MemoryAccount::Holder>& call) {
  if (outcome.details.size() != report.covered.size()) {
    report.partial = broken_assertion("a host ran as many partitions as it reports");
    return;
  }
  std::uint64_t read_rows = 0;
  for (const CoveredDetail& detail : outcome.details) {
    report.rows += detail.rows;
    read_rows += detail.read_rows;
  }
  const auto slowest = std::ranges::max_element(outcome.details, {}, &CoveredDetail::run_us);
  report.slowest = report.covered[slowest - outcome.details.begin()].partition;
  report.slowest_us = outcome.pooled ? 0 : std::max(static_cast<std::uint32_t>(slowest->run_us), 1U);
  report.worked_us = static_cast<std::uint32_t>(outcome.worked.count());
  report.queue_us.set(env_.level, static_cast<std::uint32_t>(scheduler_.queueing_delay().count()));
  invocations_.Increment(static_cast<double>(outcome.details.size()));
  rows_.Increment(static_cast<double>(read_rows));
  worked_s_.Increment(std::chrono::duration<double>(outcome.worked).count());
  if (wants_details) report.details = std::move(outcome.details);
  for (CoveredDetail& detail : report.details) detail.host = env_.self;

  report.partial = [&]() -> Result<Bytes> {
    Disclosure disclosure = TH_TRY(std::move(outcome.disclosure));
    if (disclosure.kept) {
      const MemoryAccount::Scope scope(call);
      const bool is_large = KeptStore::is_large(env_.limits, disclosure.kept->size_bytes());
      report.kept = TH_TRY(kept_.keep(std::move(disclosure.kept),
                                      is_large ? origin_of(report, job) : KeptStore::Origin(), coordinator, deadline));
    }
    return std::move(disclosure.reply);
  }();
  if (!report.partial && report.partial.error().reason == kOutgrown)
    report.partial.error() = explain_outgrown(std::move(report.partial).error(), report);
}

// The call may keep tallies here for any partition that this node leads.
Error ShardHost::explain_outgrown(Error error, const Report& report) const {
  const Catalog& catalog = *cluster_.catalog();
  bool leads_more = stands_in(report);
  for (PartitionId partition; partition.value < catalog.partitions && !leads_more; partition = partition.next()) {
    const GroupId group = group_of(partition);
    leads_more = !catalog.prefers(group, env_.self) && replicas_.hint(group).leader == env_.self;
  }
  if (!leads_more) return {Code::budget, "memory", std::move(error.detail)};
  return {Code::unavailable, kNoMemory, fmt::format("while node {} stands in for others, {}", env_.self, error.detail)};
}

// A failure elsewhere must not put a call over a limit for good.
bool ShardHost::stands_in(const Report& report) const {
  const Catalog& catalog = *cluster_.catalog();
  const auto is_away = [](const NodeInfo& node) {
    return node.profile.role == NodeRole::data && node.state != NodeState::active && node.state != NodeState::removed;
  };
  const auto is_own = [&](const Covered& one) { return catalog.prefers(group_of(one.partition), env_.self); };
  return std::ranges::any_of(catalog.nodes | std::views::values, is_away) ||
         !std::ranges::all_of(report.covered, is_own);
}

KeptStore::Origin ShardHost::origin_of(const Report& report, std::uint64_t job) const {
  if (job == 0 || stands_in(report)) return {};
  KeptStore::Origin origin{job};
  for (const Covered& one : report.covered) origin.partitions.push_back(one.partition);
  return origin;
}

void ShardHost::reply(NodeId coordinator, Report report, Instant deadline) {
  --open_orders_;
  if (const auto open = open_.extract({coordinator, report.id}); open && open.mapped().is_orphaned && !report.partial)
    report.partial = fail(Code::io, "orphaned", "the connection to node {} broke", coordinator);
  box(coordinator).add(std::move(report), deadline);
}

}  // namespace th
