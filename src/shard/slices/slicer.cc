#include "shard/slices/slicer.h"

#include "base/check.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

// Timelines take in their tables' changes this often even if no order comes, and so let go of old versions.
constexpr Duration kTendEvery = 1s;
// Outlasts a report that is asked for once an hour.
constexpr Duration kIdleLife = 2h;
// A family takes 2 KiB and its rosters. With more, the half that was asked for longest ago goes.
constexpr std::size_t kMostFamilies = 4096;
// An order can stall on its partitions, then on its host, and on both again once it stops abridging.
constexpr int kMostStalls = 4;
// A first order costs less on the plain way, which has all the workers, while each reads at most this many turns.
constexpr double kPlainTurns = 2;

}  // namespace

Slicer::Slicer(Env& env, Scheduler& scheduler, Versions versions, std::function<void(Setup, Done)> run_plainly)
    : env_(env),
      scheduler_(scheduler),
      versions_(std::move(versions)),
      run_plainly_(std::move(run_plainly)),
      shelf_(std::make_shared<Shelf>(env)),
      builder_(shelf_, scheduler),
      tender_(env.loop),
      orders_(env.metrics.counter("slice_orders_total", "Orders that were answered from slices")),
      waits_(env.metrics.counter("slice_waits_total", "Orders that had to wait for slices to be made")),
      size_gauge_(env.metrics.gauge("slice_cache_bytes", "Memory held by slices and the changes that patch them")) {}

void Slicer::run(Setup setup, Done done) {
  const abi::Stage& stage = setup.program->manifest().stages[setup.job.stage];
  const auto table_of = [&](const OrderRun::Shard& shard) { return shard.version->find(setup.job.inputs[0].table); };
  const bool suits = env_.limits.partial_cache_bytes != 0 && stage.additive && stage.combine &&
                     !setup.order.targets.keys && setup.job.inputs.size() == 1 && !setup.job.inputs[0].grouped &&
                     std::ranges::all_of(setup.shards, table_of);
  const rows::Shape* shape = suits ? table_of(setup.shards[0])->layout->shape.get() : nullptr;
  const auto question = suits ? Question::of(setup.job, *shape) : std::nullopt;
  const Known* known = question ? family_of(setup, *question, *shape) : nullptr;
  if (known == nullptr) return run_plainly_(std::move(setup), std::move(done));

  if (!tender_.pending() && !tending_) tender_.start(kTendEvery, [this] { tend(); });
  submit(std::make_shared<Pending>(SliceOrder{std::move(setup), known->family, question->window}, std::move(done)),
         known->cost);
}

// Null for a small job that has not been seen before.
Slicer::Known* Slicer::family_of(const Setup& setup, const Question& question, const rows::Shape& shape) {
  auto known = families_.find(question.name);
  if (known == families_.end()) {
    if (!shelf_->sightings.seen_before({checksum(question.name)}) && is_small(setup, question.window)) return nullptr;
    if (families_.size() >= kMostFamilies) {
      std::vector<Instant> asked;
      for (const auto& [name, each] : families_) asked.push_back(each.asked);
      std::ranges::nth_element(asked, asked.begin() + kMostFamilies / 2);
      std::erase_if(families_, [&](const auto& each) { return each.second.asked <= asked[kMostFamilies / 2]; });
    }
    auto family = std::make_shared<Family>(++last_family_, setup.job, question, shape, shelf_->sizes);
    known = families_.emplace(question.name, Known{std::move(family)}).first;
  }
  known->second.asked = env_.loop.now();
  return &known->second;
}

bool Slicer::is_small(const Setup& setup, Range window) const {
  Timelines::Name name{setup.job.inputs[0].table};
  double rows = 0;
  for (const auto& [position, version] : setup.shards) {
    name.partitions.push_back(setup.order.targets.partitions[position]);
    rows += static_cast<double>(version->find(name.table)->live_rows());
  }
  if (const auto timeline = shelf_->timelines.find(name)) rows = timeline->moment()->guess_rows(window);
  const auto workers = std::min<std::size_t>(env_.executor.width(Pool::scan), setup.shards.size());
  return rows <= kPlainTurns * shelf_->sizes.turn * static_cast<double>(workers);
}

void Slicer::submit(std::shared_ptr<Pending> pending, Duration expected) {
  // Orders that would all make the same slices wait for the builder instead.
  const bool defers = pending->stalls == 0 && builder_.is_building(*pending->order.family);
  pending->order.allowance_rows = defers ? 0 : shelf_->sizes.turn;
  const FlowId flow = pending->order.setup.job.flow;
  scheduler_.submit(flow, expected, Scheduler::Place::back,
                    [this, shelf = shelf_, pending = std::move(pending)]() mutable {
                      Attempt result = attempt(shelf, pending->order);
                      shelf->env.loop.post([this, pending = std::move(pending), result = std::move(result)]() mutable {
                        conclude(std::move(pending), std::move(result));
                      });
                    });
}

void Slicer::conclude(std::shared_ptr<Pending> pending, Attempt result) {
  if (auto* outcome = std::get_if<OrderRun::Outcome>(&result)) {
    orders_.Increment();
    return pending->done(std::move(*outcome));
  }
  const auto* stalled = std::get_if<Stalled>(&result);
  if (stalled != nullptr && ++pending->stalls <= kMostStalls) return wait_for_builder(std::move(pending), *stalled);
  TH_PROBE("slices.ran_plainly");
  run_plainly_(std::move(pending->order.setup), std::move(pending->done));
}

void Slicer::wait_for_builder(std::shared_ptr<Pending> pending, const Stalled& stalled) {
  TH_PROBE("slices.order_waited");
  waits_.Increment();
  const SliceOrder& order = pending->order;
  // The timer alone owns the order, so one that expires lets go of its versions at once.
  builder_.build({order.family, order.setup.program, order.window, order.abridges.value_or(false)}, stalled.timelines,
                 [this, waiting = std::weak_ptr(pending)] {
                   const auto still = waiting.lock();
                   if (!still || !still->done) return;
                   env_.loop.cancel_timer(still->expiry);
                   submit(still, {});
                 });
  pending->expiry = env_.loop.start_timer(std::max(order.setup.deadline - env_.loop.now(), 0us), [this, pending] {
    std::exchange(pending->done, nullptr)(
        {.disclosure = fail(Code::deadline, "slow_partitions",
                            "node {} is still reading this window for the first time, and goes on doing so", env_.self),
         .details = std::vector<CoveredDetail>(pending->order.setup.shards.size())});
  });
}

void Slicer::tend() {
  const Instant now = env_.loop.now();
  std::erase_if(families_, [&](const auto& each) { return each.second.asked + kIdleLife < now; });
  struct Due {
    Timelines::Name name;
    std::shared_ptr<Timeline> timeline;
    std::vector<Moment::Member> members;
  };
  std::vector<Due> all;
  for (auto& [name, timeline] : shelf_->timelines.keep_since(now - kIdleLife)) {
    Due& due = all.emplace_back(std::move(name), std::move(timeline));
    for (const PartitionId partition : due.name.partitions) {
      auto version = versions_(partition);
      const rows::TableVersion* table = version ? version->find(due.name.table) : nullptr;
      if (table != nullptr) due.members.push_back({partition, std::move(version), table});
    }
  }
  tending_ = true;
  scheduler_.submit(kUpkeepFlow, {}, Scheduler::Place::front, [this, shelf = shelf_, all = std::move(all), now] {
    std::uint64_t log_bytes = 0;
    for (const auto& [name, timeline, members] : all) {
      if (members.size() == name.partitions.size() && timeline->catch_up(members, {}, now)) {
        log_bytes += timeline->trim(now);
      } else {
        shelf->timelines.end(name, *timeline);
      }
    }
    // Without timelines no slice can be used again.
    shelf->store.age(all.empty() ? 1 : std::chrono::duration<double>(kTendEvery) / kIdleLife, log_bytes);
    shelf->env.loop.post([this, any = !all.empty(), size_bytes = shelf->store.size_bytes()] {
      tending_ = false;
      size_gauge_.Set(static_cast<double>(size_bytes));
      if (any || size_bytes > 0 || !families_.empty()) tender_.start(kTendEvery, [this] { tend(); });
    });
  });
}

}  // namespace th::slices
