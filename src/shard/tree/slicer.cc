#include "shard/tree/slicer.h"

#include "base/check.h"
#include "base/metrics.h"
#include "shard/run/stage_run.h"

namespace th::slices {
namespace {

// Timelines take in their tables' changes this often even if no order comes, and so let go of old versions.
constexpr Duration kTendEvery = 1s;
// Outlasts a report that is asked for once an hour.
constexpr Duration kIdleLife = 2h;
// About those of a block's slice, which should last as long as its family.
constexpr double kLivesOfABlock = 16;
// New slices may be evicted in a second, if a core does nothing but make them.
constexpr Duration kSaveRecordsAfter = 300ms;
// An order can wait for its slices, twice for contenders, and for whole tallies.
constexpr int kMostWaits = 4;
// Where a scan is dear, it also waits for the blocks that are merged or scrubbed meanwhile.
constexpr int kMostWaitsIfLarge = 32;

double stored_rows(const OrderRun::Setup& setup) {
  double rows = 0;
  for (const OrderRun::Shard& shard : setup.shards)
    rows += static_cast<double>(shard.version->find(setup.job.inputs[0].table)->live_rows());
  return rows;
}

// Rehearsed orders come one at a time, so their families would not share the reading of the blocks.
bool is_left_to_the_keeper(const OrderRun::Setup& setup, const Lack& lack, const Sizes& sizes) {
  const bool is_twin = lack.family->id() % 2 != 0;
  return setup.job.flow == kUpkeepFlow && !is_twin && lack.partitions[0].wanted.partial().empty() &&
         stored_rows(setup) >= sizes.atom * static_cast<double>(setup.shards.size());
}

// Without a table if the version is null or lacks it.
Moment::Member member_of(PartitionId partition, const std::shared_ptr<const PartitionVersion>& version, TableId table) {
  return {partition, version, version ? version->find(table) : nullptr};
}

}  // namespace

Slicer::Slicer(Env& env, Scheduler& scheduler, Versions versions, std::function<void(Setup, Done)> run_plainly)
    : env_(env),
      scheduler_(scheduler),
      versions_(std::move(versions)),
      run_plainly_(std::move(run_plainly)),
      shelf_(std::make_shared<Shelf>(env)),
      builder_(
          shelf_, scheduler, std::bind_front(&Slicer::save_records_soon, this),
          [this](PartitionId partition, TableId table) { return member_of(partition, versions_(partition), table); }),
      tender_(env.loop),
      orders_(env.metrics.counter("slice_orders_total", "Orders that were answered from slices")),
      waits_(env.metrics.counter("slice_waits_total", "Orders that had to wait for slices to be made")),
      size_gauge_(env.metrics.gauge("slice_cache_bytes", "Memory held by slices and the changes that patch them")) {}

std::optional<Served> Slicer::reason_against(const Setup& setup) const {
  if (!can_reuse(*setup.program, setup.job)) return Served::shape;
  if (setup.order.targets.keys) return Served::keys;
  const auto table_of = [&](const OrderRun::Shard& shard) { return shard.version->find(setup.job.inputs[0].table); };
  if (!std::ranges::all_of(setup.shards, table_of)) return Served::failed;
  if (rows::indexed_filter(*table_of(setup.shards[0])->layout->shape, setup.job.inputs[0].filters) != nullptr)
    return Served::index;
  if (env_.limits.partial_cache_bytes == 0) return Served::off;
  return std::nullopt;
}

void Slicer::run(Setup setup, Done done) {
  if (const std::optional<Served> reason = reason_against(setup)) {
    setup.served = *reason;
    return run_plainly_(std::move(setup), std::move(done));
  }
  start_tending();
  submit(std::make_shared<Pending>(SliceOrder{std::move(setup)}, std::move(done)));
}

std::unique_ptr<Following> Slicer::follow(const Setup& setup, const std::vector<Job::Window>& windows) {
  const Job& job = setup.job;
  // A receipt has the rows of each partition, and a lowered cap on rows is for those of each window.
  if (setup.plain || reason_against(setup) || job.wants_receipt || job.budget.rows < env_.limits.default_budget.rows ||
      std::ranges::any_of(job.ranks, [](abi::Rank rank) { return rank != abi::Rank(); })) {
    return nullptr;
  }
  start_tending();
  return std::make_unique<Following>(shelf_, setup, windows);
}

void Slicer::run_plainly(Pending& pending, Served reason) {
  TH_PROBE("slices.ran_plainly");
  pending.order.setup.served = reason;
  run_plainly_(std::move(pending.order.setup), std::exchange(pending.done, nullptr));
}

void Slicer::submit(std::shared_ptr<Pending> pending) {
  const FlowId flow = pending->order.setup.job.flow;
  const Scheduler::Turn turn = pending->order.setup.turn();
  scheduler_.submit(flow, turn, {}, Scheduler::Place::back,
                    [this, shelf = shelf_, pending = std::move(pending)]() mutable {
                      const Setup& setup = pending->order.setup;
                      const bool is_over = setup.is_withdrawn() || shelf->env.loop.now() >= setup.deadline;
                      Attempt result = is_over ? Served::failed : attempt(shelf, pending->order);
                      shelf->env.loop.post([this, pending = std::move(pending), result = std::move(result)]() mutable {
                        conclude(std::move(pending), std::move(result));
                      });
                    });
}

void Slicer::conclude(std::shared_ptr<Pending> pending, Attempt result) {
  if (auto& [setup, question, kin] = pending->order; !kin.empty()) {
    TH_PROBE("slices.kin_made");
    std::vector<Loaded> loaded;
    for (Recipe& recipe : std::exchange(kin, {})) loaded.push_back({std::move(recipe), setup.program});
    build(std::move(loaded), setup.order.targets.partitions, Builder::Pace::urgent, [] {}, setup.job.flow);
  }
  if (const auto partition = shelf_->has_new_block.exchange(Shelf::kNoPartition); partition != Shelf::kNoPartition)
    hear_of_new_block_(partition);
  if (auto* outcome = std::get_if<OrderRun::Outcome>(&result)) {
    orders_.Increment();
    return pending->done(std::move(*outcome));
  }
  if (const auto* reason = std::get_if<Served>(&result)) return run_plainly(*pending, *reason);
  Lack& lack = std::get<Lack>(result);
  if (is_left_to_the_keeper(pending->order.setup, lack, shelf_->sizes)) return give_up(*pending);
  const bool is_small = stored_rows(pending->order.setup) <= shelf_->sizes.most_read;
  if (++pending->waits <= (is_small ? kMostWaits : kMostWaitsIfLarge))
    return wait_for_builder(pending, std::move(lack));
  // One partition's slices push out those of the next.
  if (is_small && lack.partitions[0].wanted.partial().empty()) lack.family->rest(env_.loop.now());
  run_plainly(*pending, Served::too_costly);
}

void Slicer::wait_for_builder(const std::shared_ptr<Pending>& pending, Lack lack) {
  TH_PROBE("slices.order_waited");
  waits_.Increment();
  const Setup& setup = pending->order.setup;
  const Job job{.flow = setup.job.flow, .stage = setup.job.stage, .args = setup.job.args, .budget = setup.job.budget};
  const rows::Caching caching = stored_rows(setup) > shelf_->sizes.cached ? rows::Caching::off : rows::Caching::on;
  std::vector<Builder::Wish> wishes;
  for (auto& [member, wanted] : lack.partitions)
    wishes.push_back({{lack.family, setup.program, job, pending->order.question.window, std::move(wanted),
                       /*is_ahead=*/false, /*completes=*/false, caching},
                      std::move(member)});
  // The timer alone owns the order, so one that expires lets go of its versions at once.
  builder_.build(std::move(wishes), Builder::Pace::urgent, setup.deadline, [this, waiting = std::weak_ptr(pending)] {
    const auto still = waiting.lock();
    if (!still || !still->done) return;
    env_.loop.cancel_timer(still->expiry);
    submit(still);
  });
  // With a small slice_rows, or behind many other chores, slices can take far longer than a scan of a small table.
  const bool can_scan = stored_rows(setup) <= Limits().slice_rows;
  const Duration left = std::max(setup.deadline - env_.loop.now(), 0us);
  pending->expiry = env_.loop.start_timer(can_scan ? left / 2 : left, [this, pending, can_scan] {
    if (can_scan) return run_plainly(*pending, Served::too_costly);
    give_up(*pending);
  });
}

void Slicer::give_up(Pending& pending) const {
  std::exchange(pending.done, nullptr)(
      {.disclosure =
           fail(Code::deadline, "slow_partitions",
                "node {} is still reading this window for the first time, and a retry goes on from there", env_.self),
       .details = std::vector<CoveredDetail>(pending.order.setup.shards.size())});
}

void Slicer::build(std::vector<Loaded> recipes, std::vector<PartitionId> partitions, Builder::Pace pace, Task done,
                   FlowId payer) {
  std::erase_if(recipes, [](const Loaded& each) { return !can_reuse(*each.program, each.recipe.job); });
  if (recipes.empty() || env_.limits.partial_cache_bytes == 0) return env_.loop.post(std::move(done));
  start_tending();
  std::vector<std::shared_ptr<const PartitionVersion>> versions(partitions.size());
  std::ranges::transform(partitions, versions.begin(), versions_);
  // Telling a recipe's family may run its guest.
  auto adopt = [this, shelf = shelf_, recipes = std::move(recipes), partitions = std::move(partitions),
                versions = std::move(versions), now = env_.loop.now(), purges = purges_, pace, payer,
                done = std::move(done)]() mutable {
    std::vector<Builder::Wish> wishes;
    std::vector<std::pair<std::shared_ptr<Family>, Recipe>> adopted;
    for (auto& [recipe, program] : recipes) {
      const Job job{.flow = payer, .stage = recipe.job.stage, .args = recipe.job.args, .budget = recipe.job.budget};
      std::shared_ptr<Family> family;
      for (std::size_t at = 0; at < partitions.size(); ++at) {
        Moment::Member member = member_of(partitions[at], versions[at], recipe.job.inputs[0].table);
        if (member.table != nullptr && !family) {
          const auto question =
              shelf->families.question_of(*program, recipe.job, *member.table->layout->shape,
                                          now - Duration(recipe.idle_us), shelf->env.limits.longest_deadline);
          if (question) adopted.emplace_back(family = question->family, recipe);
          if (family && !family->repeats()) family->grain().note_use(static_cast<double>(member.table->live_rows()));
        }
        if (member.table != nullptr && family && !family->rests_ahead(now))
          wishes.push_back(
              {{family, program, job, {recipe.first, INT64_MAX}, {}, /*is_ahead=*/true, pace == Builder::Pace::gentle},
               std::move(member)});
      }
    }
    shelf->env.loop.post([this, wishes = std::move(wishes), adopted = std::move(adopted), now, purges, pace,
                          done = std::move(done)]() mutable {
      if (purges != purges_) return done();
      for (const auto& [family, recipe] : adopted) shelf_->families.adopt(family, recipe, now);
      shelf_->families.apportion(now);
      builder_.build(std::move(wishes), pace, Instant::max(), std::move(done));
    });
  };
  scheduler_.submit(kUpkeepFlow, {}, Scheduler::Place::back, std::move(adopt));
}

void Slicer::save(PartitionId partition, Builder::Pace pace, Task done, SliceFiles::NewBlocks only) {
  const bool is_gentle = pace == Builder::Pace::gentle;
  start_saving(std::make_shared<SliceFiles::Saving>(partition, shelf_->files.era(), std::move(only), is_gentle),
               std::move(done));
}

void Slicer::unload(PartitionId partition, Fn<void(Instant)> done) {
  const auto saving = std::make_shared<SliceFiles::Saving>(partition, shelf_->files.era());
  saving->frees_memory = saving->unloads = true;
  start_saving(saving, [saving, done = std::move(done)]() mutable { done(saving->due); });
}

void Slicer::start_saving(const std::shared_ptr<SliceFiles::Saving>& saving, Task done) {
  const PartitionId partition = saving->partition;
  auto begin = [shelf = shelf_, saving, partition, version = versions_(partition)] {
    std::set<TableId> tables;
    for (auto& [family, recipe] : shelf->families.standing(shelf->env.loop.now())) {
      const rows::TableVersion* table = member_of(partition, version, family->input().table).table;
      if (table == nullptr) continue;
      auto outline = shelf->outlines.of(partition, table->layout, shelf->sizes);
      if (saving->only && saving->frees_memory && tables.insert(family->input().table).second) {
        for (const Outline::Part& part : outline->parts()) {
          if (saving->only->contains(part.name)) table->layout->segments[part.segment].block->pass_by();
        }
      }
      if (!saving->only || family->grain().rows() == 0)
        saving->trees.push_back({std::move(family), std::move(outline), table->layout->size_bytes});
    }
    shelf->files.save_some(*saving);
  };
  continue_saving(saving, std::move(begin), std::move(done));
}

void Slicer::continue_saving(const std::shared_ptr<SliceFiles::Saving>& saving, Task step, Task done) {
  Task then = [this, saving, done = std::move(done)]() mutable {
    if (saving->has_ended) return done();
    continue_saving(saving, [shelf = shelf_, saving] { shelf->files.save_some(*saving); }, std::move(done));
  };
  saving->frees_memory ? builder_.spare_time().run(std::move(step), std::move(then))
                       : offload(env_, Pool::storage, std::move(step), std::move(then));
}

void Slicer::save_records_soon(PartitionId partition, Builder::Pace pace, std::span<const std::uint64_t> blocks) {
  const auto [unsaved, is_new] = unsaved_.try_emplace({partition, pace});
  unsaved->second.insert(blocks.begin(), blocks.end());
  if (!is_new) return;
  env_.loop.start_timer(kSaveRecordsAfter, [this, partition, pace] {
    auto saved = [this, partition, pace] {
      const auto later = unsaved_.extract({partition, pace}).mapped();
      if (!later.empty()) save_records_soon(partition, pace, std::vector(later.begin(), later.end()));
    };
    save(partition, pace, std::move(saved), std::exchange(unsaved_.at({partition, pace}), {}));
  });
}

void Slicer::end_standing() {
  ++purges_;
  shelf_->families.unseat_if([](const Recipe& /*recipe*/) { return true; });
}

void Slicer::start_tending() {
  if (!tender_.pending() && !tending_) tender_.start(kTendEvery, [this] { tend(); });
}

void Slicer::tend() {
  const Instant now = env_.loop.now();
  struct Due {
    Timelines::Name name;
    std::shared_ptr<Timeline> timeline;
    std::vector<Moment::Member> members;
  };
  std::vector<Due> all;
  for (auto& [name, timeline] : shelf_->timelines.keep_since(now - kIdleLife)) {
    Due& due = all.emplace_back(std::move(name), std::move(timeline));
    for (const PartitionId partition : due.name.partitions) {
      Moment::Member member = member_of(partition, versions_(partition), due.name.table);
      if (member.table != nullptr) due.members.push_back(std::move(member));
    }
  }
  tending_ = true;
  scheduler_.submit(kUpkeepFlow, {}, Scheduler::Place::back, [this, shelf = shelf_, all = std::move(all), now] {
    std::uint64_t log_bytes = 0;
    for (const auto& [name, timeline, members] : all) {
      if (members.size() == name.partitions.size() && timeline->catch_up(members, {}, now)) {
        log_bytes += timeline->trim(now);
      } else {
        shelf->timelines.end(name, *timeline);
      }
    }
    shelf->outlines.drop_past();
    shelf->families.apportion(now);
    const std::set<std::uint64_t> idle = shelf->families.forget_before(now - kIdleLife);
    const bool any = !all.empty() || !shelf->families.empty();
    if (!idle.empty() || !any)
      shelf->store.drop_if([&](const SliceStore::Key& key) { return !any || idle.contains(key.family); });
    shelf->store.age(kLivesOfABlock * std::chrono::duration<double>(kTendEvery) / kIdleLife, log_bytes);
    shelf->env.loop.post([this, any, size_bytes = shelf->store.size_bytes()] {
      tending_ = false;
      size_gauge_.Set(static_cast<double>(size_bytes));
      if (any || !shelf_->families.empty()) start_tending();
    });
  });
}

}  // namespace th::slices
