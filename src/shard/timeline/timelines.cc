#include "shard/timeline/timelines.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/metrics.h"
#include "shard/run/versions.h"

namespace th::timeline {
namespace {

constexpr FlowId kTendingFlow{UINT64_MAX};
constexpr Duration kTendEvery = 1s;
// Outlasts a report that is asked for once an hour.
constexpr Duration kIdleLife = 2h;
// A host leads one set of partitions at a time. The others are from failovers and from orders that were repeated in
// part.
constexpr std::size_t kMostSetsOfATable = 8;
// A hand-over has half a dozen such parts, of up to twenty orders each. They must not push out the sets in use.
constexpr std::uint64_t kOrdersOfASetInUse = 64;
constexpr Duration kInUseFor = 1min;

Moment::Member member_of(const OrderRun::Setup& setup, std::size_t shard) {
  const auto [position, version] = setup.shards[shard];
  return {setup.order.targets.partitions[position], version->shared_from_this(),
          version->find(setup.job.inputs[0].table)};
}

}  // namespace

bool Scope::is_newer_than(const OrderRun::Setup& setup) const {
  return !std::ranges::equal(setup.shards, moment->members(), [&](const auto& shard, const auto& member) {
    return shard.version == member.version.get() ||
           shard.version->find(setup.job.inputs[0].table)->position == member.position;
  });
}

std::vector<std::uint32_t> positions_of(const ScanSpec& input, const rows::Shape& shape) {
  std::vector<std::uint32_t> positions;
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    const ColumnId id = shape.schema.columns[position].id;
    if (position == shape.order.value_or(shape.partition) || contains(input.columns, id) ||
        std::ranges::count(input.filters, id, &BoundFilter::column) > 0)
      positions.push_back(position);
  }
  return positions;
}

Timelines::Timelines(Env& env, Scheduler& scheduler, Versions versions, Leads leads)
    : env_(env),
      scheduler_(scheduler),
      versions_(std::move(versions)),
      leads_(std::move(leads)),
      cache_(env),
      next_tending_(env.loop),
      size_gauge_(
          env.metrics.gauge("partial_cache_bytes", "Memory held by running tallies and copies of recent rows")) {}

std::optional<Scope> Timelines::reach(const OrderRun::Setup& setup, std::span<const std::uint32_t> columns) {
  Scope scope = catch_up(setup, columns);
  const auto may_read = [&](const OrderRun::Shard& shard, const Moment::Member& member) {
    return shard.version == member.version.get() || (!member.is_followed && may_move_to(setup, shard, *member.version));
  };
  if (!std::ranges::equal(setup.shards, scope.moment->members(), may_read)) return std::nullopt;
  return scope;
}

Scope Timelines::catch_up(const OrderRun::Setup& setup, std::span<const std::uint32_t> columns) {
  const Instant now = env_.loop.now();
  const auto& shards = setup.shards;
  Name name{setup.job.inputs[0].table, std::vector<PartitionId>(shards.size())};
  for (std::size_t at = 0; at < shards.size(); ++at)
    name.partitions[at] = setup.order.targets.partitions[shards[at].position];
  std::vector<Moment::Member> members(shards.size());
  std::shared_ptr<Timeline> timeline = find(name, now);
  // Few partitions change between two orders, and looking at the others would miss the CPU's cache at each.
  if (timeline) {
    const auto last = timeline->moment();
    for (std::size_t at = 0; at < shards.size(); ++at) {
      if (shards[at].version != last->members()[at].version.get()) members[at] = member_of(setup, at);
    }
    if (auto moment = timeline->catch_up(members, columns, now)) return {timeline, std::move(moment)};
    TH_PROBE("timeline.history_replaced");
  }
  for (std::size_t at = 0; at < shards.size(); ++at) members[at] = member_of(setup, at);
  while (true) {
    timeline = open(name, members, now, timeline.get());
    if (auto moment = timeline->catch_up(members, columns, now)) return {std::move(timeline), std::move(moment)};
  }
}

std::shared_ptr<Timeline> Timelines::find(const Name& name, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(name);
  if (found == known_.end()) return nullptr;
  found->second.reached = now;
  ++found->second.orders;
  return found->second.timeline;
}

std::shared_ptr<Timeline> Timelines::open(const Name& name, Timeline::Members members, Instant now,
                                          const Timeline* outdated) {
  const std::lock_guard lock(mutex_);
  Known& known = known_[name];
  known.reached = now;
  if (known.timeline && known.timeline.get() != outdated) return known.timeline;
  auto timeline = known.timeline = std::make_shared<Timeline>(++last_id_, members);
  make_room(name.table, now);
  if (!std::exchange(is_tended_, true)) env_.loop.post([this] { tend(); });
  return timeline;
}

void Timelines::make_room(TableId table, Instant now) {
  std::vector<decltype(known_)::iterator> sets;
  for (auto each = known_.begin(); each != known_.end(); ++each) {
    if (each->first.table == table) sets.push_back(each);
  }
  const auto worth = [&](auto each) {
    const Known& known = each->second;
    const bool is_in_use = known.orders >= kOrdersOfASetInUse && known.reached + kInUseFor > now;
    return std::tuple(known.timeline->id() == last_id_, is_in_use, known.reached);
  };
  if (sets.size() > kMostSetsOfATable) known_.erase(std::ranges::min(sets, {}, worth));
}

void Timelines::tend() {
  struct Due {
    Name name;
    std::shared_ptr<Timeline> timeline;
    std::vector<Moment::Member> members;
  };
  const Instant now = env_.loop.now();
  std::vector<Due> all;
  std::unique_lock lock(mutex_);
  std::erase_if(known_, [now](const auto& each) { return each.second.reached + kIdleLife < now; });
  for (const auto& [name, known] : known_) all.push_back({name, known.timeline});
  const std::uint64_t last_id = last_id_;
  is_tended_ = !all.empty();
  lock.unlock();
  for (auto& [name, timeline, members] : all) {
    for (const PartitionId partition : name.partitions) {
      auto version = versions_(partition);
      const rows::TableVersion* const table = version ? version->find(name.table) : nullptr;
      if (table != nullptr) members.push_back({partition, std::move(version), table, !leads_(partition)});
    }
  }
  scheduler_.submit(kTendingFlow, {}, Scheduler::Place::back, [this, all = std::move(all), last_id, now] {
    std::uint64_t log_bytes = 0;
    std::vector<std::uint64_t> alive;
    for (const auto& [name, timeline, members] : all) {
      if (members.size() == name.partitions.size() && timeline->catch_up(members, {}, now)) {
        log_bytes += timeline->trim(now);
        alive.push_back(timeline->id());
      } else {
        end(name, *timeline);
      }
    }
    cache_.tidy([&](std::uint64_t timeline) { return timeline <= last_id && !contains(alive, timeline); });
    size_gauge_.Set(static_cast<double>(log_bytes + cache_.size_bytes()));
    if (!all.empty()) env_.loop.post([this] { next_tending_.start(kTendEvery, [this] { tend(); }); });
  });
}

void Timelines::end(const Name& name, const Timeline& timeline) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(name);
  if (found != known_.end() && found->second.timeline.get() == &timeline) known_.erase(found);
}

}  // namespace th::timeline
