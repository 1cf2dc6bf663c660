#include "shard/host/rehearsal.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/metrics.h"
#include "cluster/routing/succession.h"
#include "shard/run/find_program.h"

namespace th {
namespace {

constexpr Duration kSampleWithin = 1s;
constexpr Duration kAskTimeout = 1500ms;
constexpr std::size_t kMostRequests = 64;
constexpr std::size_t kMostSampledKeys = 4096;

// The figures are in journal/rehearsal.md.
// A role is learnt once it has had the orders of this long a time, or this many, without falling far behind its leader.
constexpr Duration kSpanToLearn = 4s;
constexpr std::size_t kOrdersToLearn = 8192;
constexpr std::size_t kMostInheritedRoles = 5;  // A host keeps caches for eight sets, and its own must stay.
constexpr int kLearningPercent = 25;            // Of a core, on a node that leads. One that does not takes it all.
constexpr int kBusyPercent = 75;                // A node with more to do prepares for no failure.
// The rare orders take far longer to learn. So the pace stays up while they cost clearly more here than on the leader.
constexpr int kTimesTheLeadersWork = 2;
constexpr std::size_t kOrdersToSettle = 32768;  // Sheets and step sums are made only after several orders for each.
constexpr Duration kWaitedForSlices = 50ms;
constexpr Duration kMostExcess = 500ms;
constexpr Duration kLongestLearning = 5min;  // Caches that are too small never get there.
constexpr Duration kQuietRest = 5s;
constexpr Duration kLongestRest = 2s;
constexpr Duration kShortRest = 100ms;

}  // namespace

Rehearsal::Rehearsal(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Cluster& cluster,
                     Scheduler& scheduler, OrderRunner& runner)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      artifacts_(artifacts),
      scheduler_(scheduler),
      runner_(runner),
      timer_(env.loop),
      rehearsed_(env.metrics.counter("rehearsed_orders_total", "Leaders' orders that were run here to keep warm")) {
  bus.serve<AskOrders>(
      [this](NodeId, AskOrders ask, th::Done<AskOrders::Reply> reply) { serve(std::move(ask), std::move(reply)); });
  if (env.limits.rehearsal_percent == 0) return;
  follow(*cluster.catalog());
  cluster.on_catalog([this, &cluster] { follow(*cluster.catalog()); });
}

void Rehearsal::serve(AskOrders ask, th::Done<AskOrders::Reply> reply) {
  const Instant now = env_.loop.now();
  const bool is_busy = arrivals_.size() == env_.limits.rehearsal_orders && arrivals_.front() + kSampleWithin > now;
  if (!is_busy || requests_.size() == kMostRequests) return reply(AskOrders::Reply());
  const auto request = requests_.emplace(requests_.end(), std::move(ask), std::move(reply), now);
  request->timer = env_.loop.start_timer(kSampleWithin, [this, request] {
    request->reply(AskOrders::Reply{std::move(request->samples), kSampleWithin.count()});
    requests_.erase(request);
  });
}

// An order that is dear even here owes little to the caches, and would take the follower's time from those that do.
Rehearsal::Done Rehearsal::watch(const OrderRun::Setup& setup, Done done) {
  if (arrivals_.size() == env_.limits.rehearsal_orders) arrivals_.pop_front();
  arrivals_.push_back(env_.loop.now());
  const Targets& targets = setup.order.targets;
  if (requests_.empty() || (!targets.key_ends.empty() && targets.key_ends.back() > kMostSampledKeys)) return done;
  return [this, sample = AskOrders::Sample{setup.job, targets.keys ? targets : Targets(), setup.order.sources},
          done = std::move(done)](OrderRun::Outcome outcome) mutable {
    if (outcome.disclosure && !outcome.dear && outcome.worked < Scheduler::kLongTask) offer(sample, outcome.worked);
    done(std::move(outcome));
  };
}

void Rehearsal::offer(const AskOrders::Sample& sample, Duration worked) {
  std::erase_if(requests_, [&](Request& request) {
    std::vector<std::size_t> wanted;
    for (std::size_t at = 0; at < sample.targets.partitions.size(); ++at) {
      if (std::ranges::binary_search(request.ask.partitions, sample.targets.partitions[at])) wanted.push_back(at);
    }
    if (sample.targets.keys && wanted.empty()) return false;
    request.samples.push_back({sample.job, sample.targets.select(wanted), sample.sources, worked.count()});
    if (request.samples.size() < env_.limits.rehearsal_orders) return false;
    env_.loop.cancel_timer(request.timer);
    request.reply(AskOrders::Reply{std::move(request.samples), (env_.loop.now() - request.came).count()});
    return true;
  });
}

void Rehearsal::follow(const Catalog& catalog) {
  const std::vector<NodeId> successors = cluster::plan_successors(catalog);
  std::map<NodeId, std::vector<PartitionId>> legacies;
  held_.clear();
  for (GroupId group(kFirstPartitionGroup); group.value < successors.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    if (contains(catalog.holders(group), env_.self)) held_.push_back(partition_of(group));
    if (successors[group.value] == env_.self) legacies[placed.front()].push_back(partition_of(group));
  }
  const std::vector<RolePtr> before = std::exchange(inherited_, {});
  for (auto& [leader, partitions] : legacies) {
    const auto same = std::ranges::find(before, partitions, &Role::partitions);
    inherited_.push_back(same != before.end() ? *same : std::make_shared<Role>(std::move(partitions), env_.loop.now()));
  }
  std::ranges::stable_sort(inherited_, std::greater(), [](const RolePtr& role) { return role->partitions.size(); });
  inherited_.resize(std::min(inherited_.size(), kMostInheritedRoles));
  if (!in_turn_) timer_.start(kShortRest, [this] { begin_turn(); });
}

bool Rehearsal::prepare_to_lead(std::span<const PartitionId> partitions) {
  if (partitions.empty() || env_.limits.rehearsal_percent == 0) {
    coming_ = nullptr;
    return false;
  }
  if (!coming_ || !std::ranges::equal(partitions, coming_->partitions)) {
    coming_ = std::make_shared<Role>(std::vector(partitions.begin(), partitions.end()), env_.loop.now());
    if (!in_turn_) timer_.start(0us, [this] { begin_turn(); });
  }
  return !is_learnt(*coming_);
}

bool Rehearsal::is_learnt(const Role& role) const {
  return role.is_quiet || role.progress.span >= kSpanToLearn || role.progress.orders >= kOrdersToLearn ||
         env_.loop.now() >= role.began + env_.limits.slicing_patience;
}

bool Rehearsal::meets_news(const Role& role) const {
  return (role.excess > kWaitedForSlices || role.orders < kOrdersToSettle) &&
         env_.loop.now() < role.began + kLongestLearning;
}

bool Rehearsal::is_warm(PartitionId partition) const {
  const auto leaves_cold = [&](const RolePtr& role) {
    return role && std::ranges::binary_search(role->partitions, partition) && !is_learnt(*role);
  };
  return replicas_.leads(group_of(partition)) ||
         (!leaves_cold(coming_) && std::ranges::none_of(inherited_, leaves_cold));
}

bool Rehearsal::leads_any(std::span<const PartitionId> partitions) const {
  return std::ranges::any_of(partitions, [this](PartitionId each) { return replicas_.leads(group_of(each)); });
}

bool Rehearsal::has_time_to_spare() {
  const Instant now = env_.loop.now();
  const Duration busy = scheduler_.busy();
  const Duration span = (now - std::exchange(looked_at_, now)) * env_.executor.width(Pool::scan);
  return 100 * (busy - std::exchange(busy_then_, busy)) <= kBusyPercent * span || !leads_any(held_);
}

// What it is about to lead comes first, then what it has yet to learn, and then what has waited longest.
Rehearsal::RolePtr Rehearsal::choose_role() {
  const Instant now = env_.loop.now();
  const bool has_time = has_time_to_spare();
  if (coming_ && coming_->next_at <= now && !is_learnt(*coming_)) return coming_;
  std::vector<RolePtr> roles = inherited_;
  std::erase_if(roles, [this](const RolePtr& role) { return leads_any(role->partitions); });
  if (coming_) roles.push_back(coming_);
  std::erase_if(roles, [&](const RolePtr& role) { return role->next_at > now; });
  if (roles.empty() || !has_time) return nullptr;
  return std::ranges::min(roles, {}, [this](const RolePtr& role) {
    return std::tuple(is_learnt(*role), !meets_news(*role), role->next_at);
  });
}

void Rehearsal::begin_turn() {
  if (inherited_.empty() && !coming_) return;
  const RolePtr role = choose_role();
  if (!role) {
    const auto is_quiet = [](const RolePtr& each) { return !each || each->is_quiet; };
    const bool all_quiet = is_quiet(coming_) && std::ranges::all_of(inherited_, is_quiet);
    return timer_.start(all_quiet ? kQuietRest : kShortRest, [this] { begin_turn(); });
  }
  const NodeId leader = replicas_.hint(group_of(role->partitions[role->turns++ % role->partitions.size()])).leader;
  const auto is_here = [this](PartitionId each) { return replicas_.machine(group_of(each)) != nullptr; };
  role->next_at = env_.loop.now() + kShortRest;
  if (!leader || !std::ranges::all_of(role->partitions, is_here)) return timer_.start(0us, [this] { begin_turn(); });
  in_turn_ = true;
  bus_.ask(leader, AskOrders{role->partitions}, kAskTimeout, [this, role](Result<AskOrders::Reply> reply) {
    const Instant now = env_.loop.now();
    if (!reply) return end_turn(*role, {});
    role->is_quiet = reply->samples.empty();
    role->next_at = role->is_quiet ? now + kQuietRest : now;
    role->progress.span += Duration(reply->span_us);
    std::ranges::reverse(reply->samples);
    run_next(role, std::move(reply->samples), now);
  });
}

// One at a time, so that a real order never waits behind more. A sample that takes long is cut short.
void Rehearsal::run_next(RolePtr role, std::vector<AskOrders::Sample> samples, Instant began) {
  while (!samples.empty() && env_.loop.now() < began + kSampleWithin) {
    const Duration allowed = kTimesTheLeadersWork * Duration(samples.back().worked_us);
    std::optional<OrderRun::Setup> setup = set_up(*role, std::move(samples.back()));
    samples.pop_back();
    if (!setup) continue;
    TH_PROBE("order_rehearsed");
    rehearsed_.Increment();
    ++role->progress.orders;
    ++role->orders;
    return runner_.run(*std::move(setup), [this, role = std::move(role), samples = std::move(samples), began, allowed,
                                           sent = env_.loop.now()](const OrderRun::Outcome& outcome) mutable {
      // An order's own work leaves out the slices that were made while it waited.
      const Duration took = env_.loop.now() - sent;
      const Duration cost = took > kWaitedForSlices ? took : outcome.worked;
      turn_cost_ += cost;
      role->excess = std::clamp(role->excess + cost - allowed, 0us, kMostExcess);
      if (role->excess == kMostExcess) role->progress = {};
      run_next(std::move(role), std::move(samples), began);
    });
  }
  end_turn(*role, env_.loop.now() - began);
}

std::optional<OrderRun::Setup> Rehearsal::set_up(const Role& role, AskOrders::Sample sample) const {
  OrderRun::Setup setup{.order = {.sources = sample.sources, .targets = std::move(sample.targets)},
                        .job = std::move(sample.job),
                        .deadline = env_.loop.now() + kSampleWithin,
                        .worth_a_worker = kSampleWithin};
  setup.job.flow = slices::kUpkeepFlow;
  setup.program = find_program(artifacts_, setup.job);
  Targets& targets = setup.order.targets;
  if (!targets.keys) targets.partitions = role.partitions;
  const auto versions = std::make_shared<std::vector<std::shared_ptr<const PartitionVersion>>>();
  for (const PartitionId partition : targets.partitions) {
    const auto machine = replicas_.machine(group_of(partition));
    if (!machine) return std::nullopt;
    versions->push_back(static_cast<const Partition&>(*machine).version());
    setup.shards.push_back({setup.shards.size(), versions->back().get()});
  }
  setup.pinned = versions;
  return setup.program && !setup.shards.empty() ? std::optional(std::move(setup)) : std::nullopt;
}

void Rehearsal::end_turn(const Role& role, Duration took) {
  in_turn_ = false;
  int percent = std::min<int>(static_cast<int>(env_.limits.rehearsal_percent), 100);
  if (!is_learnt(role) || meets_news(role)) percent = leads_any(held_) ? std::max(percent, kLearningPercent) : 100;
  const Duration rest = std::exchange(turn_cost_, {}) * 100 / percent - took;
  timer_.start(std::clamp(rest, 0us, kLongestRest), [this] { begin_turn(); });
}

}  // namespace th
