#include "shard/host/rehearsal.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/metrics.h"
#include "cluster/routing/succession.h"
#include "shard/run/find_program.h"
#include "shard/run/heir.h"

namespace th {
namespace {

constexpr Duration kSampleWithin = 1s;
constexpr Duration kAskTimeout = 1500ms;
constexpr std::size_t kMostSamples = 64;  // A reply of 256 held up the writes of a busy relay.
constexpr std::size_t kMostOrderBytes = 64_KiB;
constexpr std::size_t kMostRequests = 64;
constexpr std::size_t kMostSampledKeys = 4096;
constexpr int kOrdersInTheMean = 64;

// The figures are in journal/rehearsal.md.
// A role is learnt once, over the orders of this long a time, the caches' misses take less than this much of a core.
constexpr Duration kSpanToLearn = 2s;
constexpr int kMostExcessPercent = 10;
constexpr Duration kLongestForADeploy = 15s;     // Both versions' caches must fit meanwhile.
constexpr Duration kLongestSpanToInherit = 12s;  // Beside real orders, waiting looks like missing.
constexpr std::size_t kVisitsToSettle = 65536;   // The rare orders take far longer, and the pace stays up for them.
constexpr std::size_t kMostInheritedRoles = 5;   // A host keeps caches for eight sets, and its own must stay.
constexpr int kLearningPercent = 25;             // Of a core.
constexpr int kTimesIfIdle = 4;                  // A node that leads nothing takes this many times as much.
constexpr int kBusyPercent = 75;                 // A node with more to do prepares for no failure.
constexpr int kWorkersForOwnOrders = 2;          // So a node with no more rehearses every role.
constexpr Duration kWaitedForSlices = 50ms;
constexpr Duration kHandOffs = 30us;  // What an order costs beyond its work.
constexpr Duration kTurn = 2ms;       // Of work between two rests.
constexpr Duration kQuietRest = 5s;
constexpr Duration kLongestRest = 2s;
constexpr Duration kShortRest = 100ms;

}  // namespace

Rehearsal::Rehearsal(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Cluster& cluster,
                     Scheduler& scheduler, OrderRunner& runner, slices::Keeper& keeper)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      artifacts_(artifacts),
      scheduler_(scheduler),
      runner_(runner),
      keeper_(keeper),
      timer_(env.loop),
      rehearsed_(env.metrics.counter("rehearsed_orders_total", "Leaders' orders that were run here to keep warm")) {
  bus.serve<AskOrders>(
      [this](NodeId, AskOrders ask, th::Done<AskOrders::Reply> reply) { serve(std::move(ask), std::move(reply)); });
  if (env.limits.rehearsal_percent == 0) return;
  artifacts.on_successor(std::bind_front(&Rehearsal::prepare_deploy, this));
  follow(*cluster.catalog());
  cluster.on_catalog([this, &cluster] { follow(*cluster.catalog()); });
}

bool Rehearsal::gets_many_orders() const {
  return arrivals_.size() == env_.limits.rehearsal_orders && arrivals_.front() + kSampleWithin > env_.loop.now();
}

void Rehearsal::serve(AskOrders ask, th::Done<AskOrders::Reply> reply) {
  if (!gets_many_orders() || requests_.size() == kMostRequests) return reply(AskOrders::Reply());
  const auto request = requests_.emplace(requests_.end(), std::move(ask), std::move(reply), env_.loop.now());
  request->timer = env_.loop.start_timer(kSampleWithin, [this, request] {
    request->reply(AskOrders::Reply{std::move(request->samples), kSampleWithin.count()});
    requests_.erase(request);
  });
}

Rehearsal::Done Rehearsal::watch(const OrderRun::Setup& setup, Done done) {
  if (arrivals_.size() == env_.limits.rehearsal_orders) arrivals_.pop_front();
  arrivals_.push_back(env_.loop.now());
  const Targets& targets = setup.order.targets;
  if (requests_.empty() || (!targets.key_ends.empty() && targets.key_ends.back() > kMostSampledKeys)) return done;
  return [this, sample = AskOrders::Sample{setup.job, targets.keys ? targets : Targets(), setup.order.sources},
          order_bytes = setup.order.size_bytes(), done = std::move(done)](OrderRun::Outcome outcome) mutable {
    sample.worked_us = outcome.worked.count();
    if (outcome.disclosure && !outcome.dear && is_drawn(outcome.worked)) offer(sample, order_bytes);
    done(std::move(outcome));
  };
}

// An order that is dear even here owes little to the caches. One in twenty takes two thirds of a host's time, and would
// take as much of the follower's. So above half of the mean, an order's chance falls as its cost rises.
bool Rehearsal::is_drawn(Duration worked) {
  if (worked >= Scheduler::kLongTask) return false;
  summed_work_ += worked - summed_work_ / kOrdersInTheMean;
  const auto draw = env_.loop.random() % static_cast<std::uint64_t>(worked.count() + 1);
  return Duration(draw) <= summed_work_ / kOrdersInTheMean / 2;
}

void Rehearsal::offer(const AskOrders::Sample& sample, std::size_t order_bytes) {
  std::erase_if(requests_, [&](Request& request) {
    std::vector<std::size_t> wanted;
    for (std::size_t at = 0; at < sample.targets.partitions.size(); ++at) {
      if (std::ranges::binary_search(request.ask.partitions, sample.targets.partitions[at])) wanted.push_back(at);
    }
    if (sample.targets.keys && wanted.empty()) return false;
    request.samples.push_back({sample.job, sample.targets.select(wanted), sample.sources, sample.worked_us});
    request.order_bytes += order_bytes;
    if (request.samples.size() < kMostSamples && request.order_bytes < kMostOrderBytes) return false;
    env_.loop.cancel_timer(request.timer);
    request.reply(AskOrders::Reply{std::move(request.samples), (env_.loop.now() - request.came).count()});
    return true;
  });
}

void Rehearsal::follow(const Catalog& catalog) {
  const std::vector<NodeId> successors = cluster::plan_successors(catalog);
  std::map<NodeId, std::vector<PartitionId>> legacies;
  held_.clear();
  std::vector<PartitionId> distant;
  for (GroupId group(kFirstPartitionGroup); group.value < successors.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    if (contains(catalog.holders(group), env_.self)) held_.push_back(partition_of(group));
    if (successors[group.value] == env_.self) legacies[placed.front()].push_back(partition_of(group));
    if (contains(placed, env_.self) && placed.front() != env_.self && successors[group.value] &&
        successors[group.value] != env_.self)
      distant.push_back(partition_of(group));
  }
  keeper_.set_distant(std::move(distant));
  const std::vector<RolePtr> before = std::exchange(inherited_, {});
  for (auto& [leader, partitions] : legacies) {
    const auto same = std::ranges::find(before, partitions, &Role::partitions);
    inherited_.push_back(same != before.end() ? *same : std::make_shared<Role>(std::move(partitions), env_.loop.now()));
  }
  std::ranges::stable_sort(inherited_, std::greater(), [](const RolePtr& role) { return role->partitions.size(); });
  inherited_.resize(std::min(inherited_.size(), kMostInheritedRoles));
  if (!in_turn_) timer_.start(kShortRest, [this] { step(); });
}

bool Rehearsal::prepare_to_lead(std::span<const PartitionId> partitions) {
  if (partitions.empty() || env_.limits.rehearsal_percent == 0) {
    coming_ = nullptr;
    return false;
  }
  if (!coming_ || !std::ranges::equal(partitions, coming_->partitions)) {
    coming_ = std::make_shared<Role>(std::vector(partitions.begin(), partitions.end()), env_.loop.now());
    if (!in_turn_) timer_.start(0us, [this] { step(); });
  }
  return !is_learnt(*coming_);
}

void Rehearsal::prepare_deploy(const Digest& live, const Digest& next, Artifacts::Prepared done) {
  std::vector<PartitionId> led = held_;
  std::erase_if(led, [this](PartitionId each) { return !replicas_.leads(group_of(each)); });
  if (led.empty() || !gets_many_orders()) return done(/*differs=*/true);
  deploys_.push_back(std::make_shared<Role>(std::move(led), env_.loop.now()));
  deploys_.back()->deploy = std::make_unique<Deploy>(live, next, std::move(done));
  if (!in_turn_) timer_.start(0us, [this] { step(); });
}

// A deploy waits for the slowest host. The others go on until it is live, or they would lose their new caches again.
void Rehearsal::review_deploys() {
  std::erase_if(deploys_, [this](const RolePtr& role) {
    const Duration age = env_.loop.now() - role->began;
    Artifacts::Prepared& done = role->deploy->done;
    if (done && (is_learnt(*role) || age >= kLongestForADeploy)) std::exchange(done, nullptr)(/*differs=*/true);
    if (done || (!role->is_quiet && age < env_.limits.compile_timeout)) return false;
    for (const RolePtr& inherited : inherited_) inherited->visits = 0;  // They have the new functions yet to learn.
    return true;
  });
}

bool Rehearsal::is_learnt(const Role& role) const {
  const bool has_had_enough = role.has_caught_up || (&role != coming_.get() && role.span >= kLongestSpanToInherit);
  return role.is_quiet || has_had_enough || env_.loop.now() >= role.began + env_.limits.slicing_patience ||
         is_learnt_on_the_spot(role);
}

// A warm role takes as much memory here as on its leader, for a failure that may never come. So none is kept for rows
// that the spare workers would read in a turn each. A planned change is still rehearsed, as its caches will be used.
bool Rehearsal::is_learnt_on_the_spot(const Role& role) const {
  if (&role == coming_.get()) return false;
  const double spare_workers = static_cast<double>(env_.executor.width(Pool::scan)) - kWorkersForOwnOrders;
  double room_rows = spare_workers * slices::Sizes(env_.limits).turn;
  for (const PartitionId partition : role.partitions) {
    if (room_rows <= 0) break;
    if (const auto machine = replicas_.machine(group_of(partition)))
      room_rows -= static_cast<double>(static_cast<const Partition&>(*machine).version()->stored_rows());
  }
  return room_rows > 0;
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
  if (now < looked_at_ + kShortRest) return has_time_;
  const auto since = [](auto& last, auto present) { return present - std::exchange(last, present); };
  const Duration span = since(looked_at_, now);
  const Duration busy = std::max<Duration>(since(busy_then_, scheduler_.busy()) / env_.executor.width(Pool::scan),
                                           span - since(rested_then_, env_.loop.rested()));
  return has_time_ = 100 * busy <= kBusyPercent * span || !leads_any(held_);
}

std::vector<Rehearsal::RolePtr> Rehearsal::open_roles() const {
  std::vector<RolePtr> roles = inherited_;
  std::erase_if(roles,
                [this](const RolePtr& role) { return leads_any(role->partitions) || is_learnt_on_the_spot(*role); });
  if (coming_) roles.push_back(coming_);
  roles.insert(roles.end(), deploys_.begin(), deploys_.end());
  return roles;
}

// All roles gather their samples side by side. What this node is about to lead runs first, then what it has yet to
// learn, and then what has waited longest.
void Rehearsal::step() {
  review_deploys();
  const std::vector<RolePtr> roles = open_roles();
  if (in_turn_ || (inherited_.empty() && roles.empty())) return;
  const Instant now = env_.loop.now();
  if (now < rests_until_) return timer_.start(rests_until_ - now, [this] { step(); });
  const bool has_time = has_time_to_spare();
  const auto is_urgent = [this](const RolePtr& role) { return (role == coming_ || role->deploy) && !is_learnt(*role); };
  std::vector<RolePtr> ready;
  for (const RolePtr& role : roles) {
    // Orders that ran ahead of the keeper would read all blocks once for each family, where it reads them once for all.
    const bool has_slices = std::ranges::all_of(role->partitions, std::bind_front(&slices::Keeper::is_warm, &keeper_));
    if (!has_slices || !(has_time || is_urgent(role))) continue;
    if (role->ask_at <= now - kQuietRest) role->samples.clear();
    if (role->samples.empty() && role->ask_at <= now) ask(role);
    if (!role->samples.empty()) ready.push_back(role);
  }
  if (ready.empty()) {
    const bool all_quiet = !roles.empty() && std::ranges::all_of(roles, &Role::is_quiet);
    return timer_.start(all_quiet ? kQuietRest : kShortRest, [this] { step(); });
  }
  in_turn_ = true;
  turn_began_ = now;
  run_next(std::ranges::min(
      ready, {}, [&](const RolePtr& role) { return std::tuple(!is_urgent(role), is_learnt(*role), role->ask_at); }));
}

void Rehearsal::ask(const RolePtr& role) {
  const NodeId leader = replicas_.hint(group_of(role->partitions[role->asks++ % role->partitions.size()])).leader;
  const auto is_here = [this](PartitionId each) { return replicas_.machine(group_of(each)) != nullptr; };
  if (!leader || !std::ranges::all_of(role->partitions, is_here)) return;
  role->ask_at = Instant::max();
  bus_.ask(leader, AskOrders{role->partitions}, kAskTimeout, [this, role](Result<AskOrders::Reply> reply) {
    role->ask_at = env_.loop.now() + (!reply ? kShortRest : reply->span_us == 0 ? kQuietRest : 0us);
    if (!reply) return;
    if (const Deploy* const deploy = role->deploy.get()) {
      std::erase_if(reply->samples, [&](AskOrders::Sample& each) {
        return each.job.native != deploy->live || !pass_to_heir(artifacts_, each.job, deploy->next);
      });
    }
    role->is_quiet = reply->samples.empty();
    role->samples = std::move(reply->samples);
    role->span_of_each = Duration(reply->span_us) / std::max<std::int64_t>(std::ssize(role->samples), 1);
    std::ranges::reverse(role->samples);
    step();
  });
}

// One at a time, so that a real order never waits behind more.
void Rehearsal::run_next(const RolePtr& role) {
  while (!role->samples.empty() && turn_cost_ < kTurn) {
    const Duration on_leader(role->samples.back().worked_us);
    std::optional<OrderRun::Setup> setup = set_up(*role, std::move(role->samples.back()));
    role->samples.pop_back();
    if (!setup) continue;
    TH_PROBE("order_rehearsed");
    if (role->deploy) TH_PROBE("deploy_rehearsed");
    rehearsed_.Increment();
    role->visits += setup->shards.size();
    return runner_.run(
        *std::move(setup), [this, role, on_leader, sent = env_.loop.now()](const OrderRun::Outcome& outcome) {
          // An order's own work leaves out the slices that were made while it waited.
          const Duration took = env_.loop.now() - sent;
          const Duration cost = took > kWaitedForSlices ? took : outcome.worked;
          turn_cost_ += cost + kHandOffs;
          role->span += role->span_of_each;
          role->excess += cost - on_leader - role->excess * role->span_of_each.count() / kSpanToLearn.count();
          role->has_caught_up |= role->span >= kSpanToLearn && 100 * role->excess < kMostExcessPercent * kSpanToLearn;
          run_next(role);
        });
  }
  in_turn_ = false;
  const Duration turn_and_rest = std::exchange(turn_cost_, {}) * 100 / percent_for(*role);
  rests_until_ = std::min(turn_began_ + turn_and_rest, env_.loop.now() + kLongestRest);
  timer_.start(0us, [this] { step(); });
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

int Rehearsal::percent_for(const Role& role) const {
  int percent = static_cast<int>(std::min<std::uint32_t>(env_.limits.rehearsal_percent, 100));
  if (!is_learnt(role) || role.visits < kVisitsToSettle) percent = std::max(percent, kLearningPercent);
  return leads_any(held_) ? percent : kTimesIfIdle * percent;
}

}  // namespace th
