#include "shard/tree/slicer.h"

#include "base/check.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

// Timelines take in their tables' changes this often even if no order comes, and so let go of old versions.
constexpr Duration kTendEvery = 1s;
// Outlasts a report that is asked for once an hour.
constexpr Duration kIdleLife = 2h;
// About those of the least worthy slice that a long window needs, which should last as long as its family.
constexpr double kLivesOfALeaf = 16;
// A family takes 2 KiB and its rosters. With more, the half that was asked for longest ago goes.
constexpr std::size_t kMostFamilies = 4096;
// It also does once their arguments and filters take this much, as long lists may.
constexpr std::uint64_t kMostFamilyBytes = 16_MiB;
// An order can stall on its partitions, then on its host, and on both again once it stops abridging.
constexpr int kMostStalls = 4;
// A first order costs less on the plain way, which has all the workers, while each reads at most this many turns.
constexpr double kPlainTurns = 2;

// A question that is asked once or twice is not worth slicing on every replica.
constexpr std::uint32_t kOrdersOfAHabit = 3;
// At about a second of CPU each for a host's year, these take some minutes to make.
constexpr std::size_t kMostHabits = 256;

// Its name and its job each hold the arguments and filters.
std::uint64_t bytes_of(const Bytes& name, const Family& family) {
  std::uint64_t values = 0;
  for (const BoundFilter& filter : family.job().inputs[0].filters) {
    values += std::visit([](const auto& list) { return std::span(list).size_bytes(); }, filter.values);
  }
  return 2 * name.size() + values;
}

double stored_rows(const OrderRun::Setup& setup) {
  double rows = 0;
  for (const OrderRun::Shard& shard : setup.shards)
    rows += static_cast<double>(shard.version->find(setup.job.inputs[0].table)->live_rows());
  return rows;
}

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
      band_orders_(env.metrics.counter("slice_band_orders_total", "Those whose threshold was rounded to a cut")),
      waits_(env.metrics.counter("slice_waits_total", "Orders that had to wait for slices to be made")),
      size_gauge_(env.metrics.gauge("slice_cache_bytes", "Memory held by slices and the changes that patch them")) {}

void Slicer::run(Setup setup, Done done) {
  const auto table_of = [&](const OrderRun::Shard& shard) { return shard.version->find(setup.job.inputs[0].table); };
  const bool sliced = env_.limits.partial_cache_bytes != 0 && !setup.order.targets.keys &&
                      can_reuse(*setup.program, setup.job) && std::ranges::all_of(setup.shards, table_of);
  const rows::Shape* shape = sliced ? table_of(setup.shards[0])->layout->shape.get() : nullptr;
  auto question = sliced ? Question::of(setup.job, *shape, shelf_->sizes) : std::nullopt;
  std::optional<Band> band;
  const Known* known = question ? family_of(setup, *question, band, *shape) : nullptr;
  if (known == nullptr) {
    setup.served = setup.order.targets.keys                ? Served::keys
                   : !can_reuse(*setup.program, setup.job) ? Served::shape
                   : env_.limits.partial_cache_bytes == 0  ? Served::off
                                                           : Served::first_call;
  }
  if (known == nullptr) return run_plainly_(std::move(setup), std::move(done));

  SliceOrder order{std::move(setup), known->family, question->window};
  if (band) order.band = std::make_shared<const Band>(*std::move(band));
  submit(std::make_shared<Pending>(std::move(order), std::move(question->name), std::move(done)));
}

// Null for a small job that has not been seen before. A short window with a threshold that has no family becomes the
// question of a cut, and a band.
Slicer::Known* Slicer::family_of(const Setup& setup, Question& question, std::optional<Band>& band,
                                 const rows::Shape& shape) {
  auto known = families_.find(question.name);
  if (known == families_.end()) {
    const double rows = rows_of(setup, question.window);
    const auto workers = std::min<std::size_t>(env_.executor.width(Pool::scan), setup.shards.size());
    if (question.threshold && rows <= shelf_->sizes.turn) {
      auto rounded = bands_.round(setup.job, question, rows);
      if (!rounded) return nullptr;
      question = std::move(rounded->question);
      band = std::move(rounded->band);
      known = families_.find(question.name);
    } else if (!shelf_->sightings.seen_before({checksum(question.name)}) &&
               rows <= kPlainTurns * shelf_->sizes.turn * static_cast<double>(workers)) {
      return nullptr;
    }
  }
  if (known == families_.end()) return &add_family(setup.job, question, shape);
  known->second.asked = env_.loop.now();
  return &known->second;
}

Slicer::Known& Slicer::add_family(const Job& job, const Question& question, const rows::Shape& shape) {
  while (families_.size() >= kMostFamilies || family_bytes_ > kMostFamilyBytes) {
    std::vector<Instant> asked;
    for (const auto& [name, each] : families_) asked.push_back(each.asked);
    const auto median = asked.begin() + std::ssize(asked) / 2;
    std::ranges::nth_element(asked, median);
    drop_families([median](const Known& each) { return each.asked <= *median; });
  }
  if (!tender_.pending() && !tending_) tender_.start(kTendEvery, [this] { tend(); });
  auto family = std::make_shared<Family>(++last_family_, job, question, shape, shelf_->sizes);
  family_bytes_ += bytes_of(question.name, *family);
  return families_.emplace(question.name, Known{std::move(family), env_.loop.now()}).first->second;
}

void Slicer::drop_families(absl::FunctionRef<bool(const Known&)> unwanted) {
  std::set<std::uint64_t> dropped;
  std::erase_if(families_, [&](const auto& each) {
    if (!unwanted(each.second)) return false;
    family_bytes_ -= bytes_of(each.first, *each.second.family);
    dropped.insert(each.second.family->id());
    return true;
  });
  if (dropped.empty()) return;
  scheduler_.submit(kUpkeepFlow, {}, Scheduler::Place::back, [shelf = shelf_, dropped = std::move(dropped)] {
    shelf->store.drop_if([&](const SliceStore::Key& key) { return dropped.contains(key.family); });
  });
}

void Slicer::keep_families_of(absl::FunctionRef<bool(const Digest&)> wanted) {
  drop_families([&](const Known& each) { return !wanted(each.family->job().native); });
}

void Slicer::note_habit(const Pending& pending) {
  const SliceOrder& order = pending.order;
  if (order.rows < shelf_->sizes.many * static_cast<double>(order.setup.shards.size())) return;
  const auto found = families_.find(pending.family_name);
  if (found == families_.end()) return;
  Known& known = found->second;
  known.long_orders = std::min(known.long_orders + 1, kOrdersOfAHabit);
  known.covered = known.covered | order.window;
  if (order.window.spread() < known.longest / 2) return;
  known.longest = std::max(known.longest, order.window.spread());
  known.abridges = order.abridges.value_or(false);
}

std::vector<Habit> Slicer::habits() const {
  std::vector<const Known*> habitual;
  for (const auto& [name, known] : families_) {
    if (known.long_orders == kOrdersOfAHabit) habitual.push_back(&known);
  }
  if (habitual.size() > kMostHabits) {
    std::ranges::stable_sort(habitual, std::greater(), &Known::asked);
    habitual.resize(kMostHabits);
  }
  std::vector<Habit> all;
  for (const Known* known : habitual) {
    all.push_back({known->family->job(), known->covered.min, known->covered.max, known->abridges});
  }
  return all;
}

void Slicer::forget_habits() {
  for (auto& [name, known] : families_) known.long_orders = 0;
}

bool Slicer::build(const Habit& habit, std::shared_ptr<const Program> program, std::span<const PartitionId> partitions,
                   Builder::Pace pace, Task done) {
  if (env_.limits.partial_cache_bytes == 0 || !can_reuse(*program, habit.job)) return false;
  const TableId table = habit.job.inputs[0].table;
  std::vector<std::shared_ptr<Timeline>> timelines;
  std::shared_ptr<const rows::Shape> shape;
  for (const PartitionId partition : partitions) {
    const auto version = versions_(partition);
    const Moment::Member member{partition, version, version ? version->find(table) : nullptr};
    if (member.table == nullptr) continue;
    shape = member.table->layout->shape;
    timelines.push_back(shelf_->timelines.open(table, {&member, 1}, env_.loop.now()));
  }
  const auto question = shape ? Question::of(habit.job, *shape, shelf_->sizes) : std::nullopt;
  if (!question) return false;
  const auto found = families_.find(question->name);
  Known& known = found != families_.end() ? found->second : add_family(habit.job, *question, *shape);
  if (known.family->rests(env_.loop.now())) return false;
  const Range window{habit.first, habit.last};
  if (std::exchange(known.long_orders, kOrdersOfAHabit) < kOrdersOfAHabit) {
    known.covered = known.covered | window;
    known.longest = window.spread();
    known.abridges = habit.abridges;
  }
  builder_.build({known.family, std::move(program), window, habit.abridges, pace}, timelines, std::move(done));
  return true;
}

// About how many the window has, or all if there is no timeline to tell.
double Slicer::rows_of(const Setup& setup, Range window) const {
  Timelines::Name name{setup.job.inputs[0].table};
  name.partitions.reserve(setup.shards.size());
  for (const OrderRun::Shard& shard : setup.shards)
    name.partitions.push_back(setup.order.targets.partitions[shard.position]);
  if (const auto timeline = shelf_->timelines.find(name, env_.loop.now()))
    return timeline->moment()->guess_rows(window);
  return stored_rows(setup);
}

void Slicer::submit(std::shared_ptr<Pending> pending) {
  if (pending->order.family->rests(env_.loop.now())) {
    pending->order.setup.served = Served::too_costly;
    return run_plainly_(std::move(pending->order.setup), std::move(pending->done));
  }
  // Orders that would all make the same slices wait for the builder instead.
  const bool defers = pending->stalls == 0 && builder_.is_building(*pending->order.family, pending->order.window);
  pending->order.allowance_rows = defers ? 0 : shelf_->sizes.turn;
  const FlowId flow = pending->order.setup.job.flow;
  scheduler_.submit(flow, {}, Scheduler::Place::back, [this, shelf = shelf_, pending = std::move(pending)]() mutable {
    Attempt result = pending->order.setup.is_withdrawn() ? Plainly{} : attempt(shelf, pending->order);
    shelf->env.loop.post([this, pending = std::move(pending), result = std::move(result)]() mutable {
      conclude(std::move(pending), std::move(result));
    });
  });
}

void Slicer::conclude(std::shared_ptr<Pending> pending, Attempt result) {
  if (pending->stalls == 0 && !std::holds_alternative<Plainly>(result)) note_habit(*pending);
  if (auto* outcome = std::get_if<OrderRun::Outcome>(&result)) {
    orders_.Increment();
    if (pending->order.band) band_orders_.Increment();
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
  builder_.build({order.family, order.setup.program, order.window, order.abridges.value_or(false),
                  Builder::Pace::urgent, order.setup.deadline},
                 stalled.timelines, [this, waiting = std::weak_ptr(pending)] {
                   const auto still = waiting.lock();
                   if (!still || !still->done) return;
                   env_.loop.cancel_timer(still->expiry);
                   submit(still);
                 });
  // With a small slice_rows, or behind many other chores, slices can take far longer than a scan of a small table.
  const bool can_scan = stored_rows(order.setup) <= Sizes(Limits()).leaf;
  const Duration left = std::max(order.setup.deadline - env_.loop.now(), 0us);
  pending->expiry = env_.loop.start_timer(can_scan ? left / 2 : left, [this, pending, can_scan] {
    if (can_scan) return run_plainly_(std::move(pending->order.setup), std::exchange(pending->done, nullptr));
    std::exchange(pending->done, nullptr)(
        {.disclosure = fail(Code::deadline, "slow_partitions",
                            "node {} is still reading this window for the first time, and goes on doing so", env_.self),
         .details = std::vector<CoveredDetail>(pending->order.setup.shards.size())});
  });
}

void Slicer::tend() {
  const Instant now = env_.loop.now();
  drop_families([now](const Known& each) { return each.asked + kIdleLife < now; });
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
    shelf->store.age(all.empty() ? UINT8_MAX : kLivesOfALeaf * std::chrono::duration<double>(kTendEvery) / kIdleLife,
                     log_bytes);
    shelf->env.loop.post([this, any = !all.empty(), size_bytes = shelf->store.size_bytes()] {
      tending_ = false;
      size_gauge_.Set(static_cast<double>(size_bytes));
      if (any || size_bytes > 0 || !families_.empty()) tender_.start(kTendEvery, [this] { tend(); });
    });
  });
}

}  // namespace th::slices
