#include "shard/sums/keeper.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/log.h"
#include "rows/index/derived_room.h"

namespace th::sums {
namespace {

// A leader's new block is scanned until it has sums.
constexpr Duration kBetweenTicks = 100ms;
constexpr Duration kBetweenIdleTicks = 1s;
// A busy partition fills a block in minutes, so a new leader lacks at most one.
constexpr Duration kBetweenChecks = 10s;
constexpr std::uint64_t kMostNewBlocksWhileWarm = 4;
constexpr Duration kLongestWaitForMerges = 5s;
// On a full core, awaited work so gets about a sixth.
constexpr Duration kLongestWaitForAWorker = 100ms;
constexpr Duration kBetweenLooksForAWorker = 1ms;
// A busy worker's results reach the loop some milliseconds late, and a step may take less. So while calls lack sums,
// each step queues the next by itself, for this long.
constexpr Duration kLongestRunOfSteps = 50ms;
constexpr Duration kCalmBeforeARush = 3s;
constexpr int kCalmInPatience = 4;
// A low priority spares calls neither the disk nor a hypervisor that stops busy machines first. So while there are
// calls, followers get a third of a lone core at most.
constexpr int kRestForAFollowersStep = 2;
constexpr Duration kCallsGoOnFor = 1s;
constexpr Duration kBetweenLooksAtTheDisk = 2s;

bool lacks_room(Env& env) {
  return env.disk.free_bytes().value_or(UINT64_MAX) < rows::least_free_for_derived(env.limits);
}

}  // namespace

// Goes to a worker and back.
struct Keeper::Step {
  Result<bool> take(Env& env, Shelf& shelf);

  Name name;
  Pace pace;
  std::shared_ptr<const PartitionVersion> version;
  const rows::TableVersion* table = nullptr;
  std::shared_ptr<const Families> all_families;
  const Families::OfTable* families = nullptr;  // Null if it has none, or no table.
  bool drops = false;
  bool is_led = false;
  bool purges = false;
  Room room;
  Result<bool> is_done;
  bool is_slow = false;  // As Kept::is_slow, after the step.
  Duration took{};       // In spare time.
};

Result<bool> Keeper::Step::take(Env& env, Shelf& shelf) {
  if (drops || lacks_room(env)) {
    TH_TRY(shelf.drop(name));
    return true;
  }
  const std::shared_ptr<TableSums> sums = shelf.open(name);
  const std::size_t count = std::min(room.families(sums->index()->complete.size()), families->families.size());
  const Result<TableSums::Progress> progress =
      sums->advance(*table, {std::span(families->families).first(count), is_led, purges});
  const Room::Use use{count, sums->size_bytes(), table->layout->size_bytes};
  if (!progress && progress.error().reason == kDamagedSums) return false;
  if (room.is_overrun(use, env.loop.now()) || (purges && !progress)) {
    TH_PROBE("sums.dropped_in_a_step");
    TH_TRY(shelf.drop(name));
    return purges;
  }
  is_slow = TH_TRY(progress).is_slow;
  if (!progress->is_done) return false;
  return purges || count == families->families.size() || !room.grow(use, env.loop.now());
}

void Keeper::Kept::note_made(const Families::OfTable& families, const rows::TableVersion& table) {
  made_for = families.signature;
  layout = table.layout;
  blocks.clear();
  for (const rows::Segment& segment : table.layout->segments) blocks.push_back(segment.block->summary().sum);
  std::ranges::sort(blocks);
  seen_blocks = table.layout->blocks_hash;
  is_behind = false;
}

void Keeper::Kept::note_blocks(const rows::Layout& now, std::uint32_t block_rows) {
  if (std::exchange(seen_blocks, now.blocks_hash) == now.blocks_hash) return;
  std::uint64_t new_rows = 0;
  for (const rows::Segment& segment : now.segments) {
    if (!std::ranges::binary_search(blocks, segment.block->summary().sum)) new_rows += segment.rows;
  }
  is_behind = new_rows > kMostNewBlocksWhileWarm * block_rows;
}

Keeper::Keeper(Parts parts)
    : env_(parts.env),
      replicas_(parts.replicas),
      cluster_(parts.cluster),
      artifacts_(parts.artifacts),
      scheduler_(parts.scheduler),
      shelf_(parts.shelf),
      demand_(parts.demand),
      menus_(parts.menus),
      ahead_(parts.ahead),
      next_tick_(env_.loop),
      next_dispatch_(env_.loop),
      steps_(env_.metrics.counter("sums_steps_total", "Steps that made, checked or removed stored sums")),
      failures_(env_.metrics.counter("sums_failed_steps_total", "Those that failed, as on a disk that is nearly full")),
      cold_gauge_(env_.metrics.gauge("sums_cold_replicas", "Replicas that have yet to make or open some stored sums")),
      files_gauge_(env_.metrics.gauge("sums_file_bytes", "Disk held by stored sums")) {
  // Also while the limit is zero, so that the files of an earlier run go.
  for (const Name& name : shelf_.stored_tables().value_or(std::vector<Name>())) kept_.try_emplace(name);
  if (!is_on()) {
    dispatch();
    return;
  }
  menus_.on_change([this] { compose(); });
  demand_.on_lacked([this] { dispatch(); });
  next_tick_.start(0us, [this] { tick(); });
  look_at_the_disk();
}

std::vector<PartitionId> Keeper::held_partitions() const {
  std::vector<PartitionId> held;
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) == GroupKind::partition) held.push_back(partition_of(group));
  }
  return held;
}

std::shared_ptr<const PartitionVersion> Keeper::version_of(PartitionId partition) const {
  const auto machine = replicas_.machine(group_of(partition));
  return machine ? static_cast<const Partition&>(*machine).version() : nullptr;
}

const Families::OfTable* Keeper::families_of(TableId table) const {
  return families_ && families_->tables.contains(table) ? &families_->tables.at(table) : nullptr;
}

bool Keeper::is_composed() const {
  return families_ && families_->edition == menus_.menu()->edition() && !families_->awaits_loading;
}

bool Keeper::is_warm(PartitionId partition) const {
  if (!has_settled_) return !is_on();
  return std::ranges::all_of(families_->tables, [&](const auto& table) {
    const auto kept = kept_.find({partition, table.first});
    return (kept != kept_.end() && kept->second.is_warm_for(table.second)) ||
           cluster_.catalog()->find_table(table.first).second == nullptr;
  });
}

// Led replicas come first, and take turns.
bool Keeper::is_made(TableId table) const {
  return std::ranges::any_of(kept_, [&](const auto& each) {
    return each.first.second == table && each.second.is_warm_for(families_->tables.at(table));
  });
}

bool Keeper::is_calm() const {
  return !demand_.is_lacking() && env_.loop.now() >= changed_at_ + env_.limits.sums_patience / kCalmInPatience;
}

bool Keeper::is_ready(Instant loaded_by) const {
  return menus_.is_settled() && is_composed() && (!families_->lacks_artifacts || composed_at_ > loaded_by) &&
         std::ranges::all_of(held_partitions(), [this](PartitionId each) { return !leads(each) || is_warm(each); });
}

bool Keeper::prepare_to_lead(std::span<const PartitionId> partitions) {
  if (!is_on()) return false;
  const Instant now = env_.loop.now();
  std::erase_if(coming_, [&](const auto& each) { return !contains(partitions, each.first); });
  for (const PartitionId partition : partitions) coming_.try_emplace(partition, now);
  return std::ranges::any_of(
      coming_, [&](const auto& each) { return now < each.second + env_.limits.sums_patience && !is_warm(each.first); });
}

void Keeper::tick() {
  is_idle_ = menus_.menu()->items().empty() && kept_.empty() && has_settled_ == is_on();
  next_tick_.start(is_idle_ ? kBetweenIdleTicks : kBetweenTicks, [this] { tick(); });
  has_settled_ = has_settled_ || (menus_.is_settled() && is_composed());
  if (!is_composed() || families_->wanted_large != demand_.wanted_large() || (families_->holds_coarse && is_calm()) ||
      (families_->lacks_artifacts && env_.loop.now() >= composed_at_ + kBetweenIdleTicks)) {
    compose();
  }
  // An order may have found a file damaged.
  if (!demand_.take_lacked().empty()) {
    for (auto& [name, kept] : kept_) kept.is_due = kept.is_due || leads(name.first);
  }
  look();
  files_gauge_.Set(static_cast<double>(shelf_.size_bytes()));
}

// A replica that has yet to catch up, or is being repaired, takes no step. It may be waiting for the room of its sums.
void Keeper::look_at_the_disk() {
  const auto again = [this] { next_look_at_the_disk_.start(kBetweenLooksAtTheDisk, [this] { look_at_the_disk(); }); };
  if (kept_.empty()) return again();
  offload(
      env_, Pool::storage, [&env = env_] { return lacks_room(env); },
      [this, again](bool is_full) {
        again();
        if (is_full) drop_all();
      });
}

// But for those of running steps, which look at the disk themselves.
void Keeper::drop_all() {
  std::vector<Name> names;
  for (auto& [name, kept] : kept_) {
    if (!std::exchange(kept.is_running, true)) names.push_back(name);
  }
  const auto drop = [&shelf = shelf_, names] {
    return std::ranges::count_if(names, [&](Name name) { return !shelf.drop(name); });
  };
  offload(env_, Pool::storage, drop, [this, names](std::ptrdiff_t failures) {
    failures_.Increment(static_cast<double>(failures));
    for (const Name& name : names) kept_.at(name).is_running = false;
    dispatch();
  });
}

void Keeper::compose() {
  if (composing_) return;
  auto families = std::make_shared<Families>(
      Families::of(*menus_.menu(), demand_.wanted_large(), *cluster_.catalog(), artifacts_, env_.limits));
  // A step would take the stored sums of the missing families for leftovers.
  if (!families_ && families->awaits_loading && env_.loop.now() < started_ + env_.limits.sums_patience) return;
  if (families_) {
    families->stay_fine(*families_);
    families->hold_coarse(*families_, std::bind_front(&Keeper::is_made, this), is_calm());
  }
  composing_ = true;
  scheduler_.submit(kKeeperFlow, {}, Scheduler::Place::front,
                    [this, &loop = env_.loop, families, began = env_.loop.now()]() mutable {
                      families->verify();
                      loop.post([this, families = std::move(families), began] {
                        composing_ = false;
                        composed_at_ = began;
                        if (families_ && (families_->wanted_large != families->wanted_large ||
                                          families_->holds_coarse != families->holds_coarse)) {
                          for (auto& [name, kept] : kept_) kept.is_due = true;
                        }
                        if (!families_ || !families_->has_the_sums_of(*families)) changed_at_ = began;
                        families_ = families;
                        ahead_.set(shelf_, families);
                        if (std::exchange(is_idle_, false)) next_tick_.start(kBetweenTicks, [this] { tick(); });
                        if (families_->edition != menus_.menu()->edition()) compose();
                        look();
                      });
                    });
}

void Keeper::look() {
  const std::vector<PartitionId> held = held_partitions();
  for (const PartitionId partition : families_ ? std::span(held) : std::span<const PartitionId>()) {
    const auto version = version_of(partition);
    for (const auto& [id, families] : families_->tables) {
      const rows::TableVersion* const table = version ? version->find(id) : nullptr;
      if (table == nullptr) continue;
      Kept& kept = kept_[{partition, id}];
      const bool follows_blocks = leads(partition) || coming_.contains(partition);
      kept.note_blocks(*table->layout, env_.limits.block_rows);
      // Rows that come out of order are rewritten several times, so a follower's new blocks wait for its next check.
      const bool has_changed = follows_blocks && kept.layout.lock() != table->layout;
      if (kept.made_for != families.signature || has_changed) kept.is_due = true;
    }
  }
  for (auto& [name, kept] : kept_) {
    kept.is_cut = shelf_.has_wanted_cuts(name);
    kept.is_due = kept.is_due || kept.is_cut || env_.loop.now() >= kept.next_check;
    kept.has_begun = kept.has_begun || may_begin(name.first, kept);
  }
  cold_gauge_.Set(static_cast<double>(std::ranges::count(held, false, std::bind_front(&Keeper::is_warm, this))));
  dispatch();
}

// A replica that replays its log passes through earlier versions, and a step would remove the sums of later blocks.
// Compaction then rewrites much of what was replayed.
bool Keeper::may_begin(PartitionId partition, Kept& kept) const {
  const GroupId group = group_of(partition);
  const auto machine = replicas_.machine(group);
  if (!machine || !replicas_.status(group).value_or(GroupStatus()).caught_up) return false;
  const Instant now = env_.loop.now();
  kept.caught_up_at = kept.caught_up_at.value_or(now);
  return leads(partition) || !static_cast<const Partition&>(*machine).untidy() ||
         now >= *kept.caught_up_at + kLongestWaitForMerges;
}

bool Keeper::may_start(Name name, const Kept& kept) const {
  if (kept.is_running || kept.owes_purge) return !kept.is_running;
  if (!kept.is_due || (kept.has_failed && env_.loop.now() < kept.next_check)) return false;
  const GroupId group = group_of(name.first);
  if (!is_on()) return true;
  // A replica that is being repaired may come back with the same blocks.
  if (!replicas_.machine(group)) return !replicas_.status(group);
  return kept.has_begun && (families_of(name.second) != nullptr || has_settled_);
}

Keeper::Pace Keeper::pace_of(Name name, const Kept& kept) const {
  const Families::OfTable* const families = families_of(name.second);
  const Pace least = families != nullptr && families->wants_large && leads(name.first) ? Pace::expensive : Pace::spare;
  if (kept.is_cut) return Pace::lacked;
  if (kept.is_slow && !kept.owes_purge) return least;
  if (leads(name.first) && demand_.is_lacking()) return Pace::lacked;
  const bool is_cold = families != nullptr && !kept.is_warm_for(*families);
  return kept.owes_purge || (is_cold && (leads(name.first) || coming_.contains(name.first))) ? Pace::awaited : least;
}

// A call needs all led partitions, and most windows are recent. So those take turns, each from its newest block back.
// A follower is finished before the next is begun.
void Keeper::dispatch() {
  std::vector<std::tuple<Pace, bool, std::uint64_t, Name>> ready;
  for (const auto& [name, kept] : kept_) {
    if (!may_start(name, kept)) continue;
    const bool is_led = leads(name.first);
    ready.emplace_back(pace_of(name, kept), is_led, is_led ? last_turn_ - kept.turn : 0, name);
  }
  std::ranges::sort(ready, std::greater());
  bool holds_back = on_workers() + running(Pace::rushed) > 0;
  for (const auto& [pace, is_led, waited, name] : ready) {
    if (pace == Pace::spare) {
      if (running(pace) > 0 || (!is_led && (holds_back || running(Pace::expensive) > 0))) return;
      const Duration rest = is_led ? 0us : followers_rest_until_ - env_.loop.now();
      if (rest <= 0us) start(name, pace);
      if (rest > 0us && !next_dispatch_.pending()) next_dispatch_.start(rest, [this] { dispatch(); });
      return;
    }
    if (pace == Pace::expensive) {
      if (!holds_back && running(pace) < env_.executor.width(Pool::scan)) start(name, pace);
      continue;
    }
    holds_back = true;
    if (pace == Pace::lacked && is_rushing() && running(Pace::rushed) < env_.executor.width(Pool::storage)) {
      TH_PROBE("sums.step_rushed");
      start(name, Pace::rushed);
      continue;
    }
    if (on_workers() >= env_.executor.width(Pool::scan)) continue;
    const bool has_waited = on_workers() == 0 && env_.loop.now() >= stepped_at_ + kLongestWaitForAWorker;
    if (pace == Pace::lacked || has_waited || scheduler_.idle_workers() > 0) {
      start(name, pace);
    } else if (!next_dispatch_.pending()) {
      next_dispatch_.start(kBetweenLooksForAWorker, [this] { dispatch(); });
    }
  }
}

// Calls have to get through for the menu to settle, and each change of it repeats some of the making.
bool Keeper::is_rushing() const { return demand_.is_starved() && env_.loop.now() >= changed_at_ + kCalmBeforeARush; }

void Keeper::start(Name name, Pace pace) {
  Kept& kept = kept_.at(name);
  const auto step = std::make_shared<Step>(name, pace, version_of(name.first));
  step->table = step->version ? step->version->find(name.second) : nullptr;
  step->purges = std::exchange(kept.owes_purge, false);
  step->all_families = families_;
  step->families = step->table != nullptr ? families_of(name.second) : nullptr;
  step->drops = step->families == nullptr || (step->purges && env_.loop.now() >= purge_hurries_from_);
  step->is_led = leads(name.first) || coming_.contains(name.first);
  step->room = kept.room;
  if (step->purges) ++purging_;
  kept.is_running = true;
  kept.turn = ++last_turn_;
  kept.is_due = false;
  ++running(pace);
  if (pace == Pace::spare) {
    Task work = [this, step] {
      const Instant began = env_.loop.now();
      step->is_done = step->take(env_, shelf_);
      step->took = env_.loop.now() - began;
    };
    return spare_.run(std::move(work), [this, step] { finish(*step); });
  }
  submit(step, pace >= Pace::lacked && !step->purges ? env_.loop.now() + kLongestRunOfSteps : Instant::min());
}

// On any thread.
void Keeper::submit(std::shared_ptr<Step> step, Instant goes_on_until) {
  const Pace pace = step->pace;
  Task work = [this, step = std::move(step), goes_on_until]() mutable {
    step->is_done = step->take(env_, shelf_);
    if (step->is_done == false && !step->is_slow && env_.loop.now() < goes_on_until)
      return submit(std::move(step), goes_on_until);
    env_.loop.post([this, step = std::move(step)] { finish(*step); });
  };
  if (pace == Pace::rushed) return env_.executor.post(Pool::storage, std::move(work));
  scheduler_.submit(kKeeperFlow, {}, pace == Pace::expensive ? Scheduler::Place::dear : Scheduler::Place::back,
                    std::move(work));
}

void Keeper::rest_after(Duration took) {
  const Instant now = env_.loop.now();
  if (const Duration busy = scheduler_.busy(); std::exchange(seen_busy_, busy) != busy) calls_seen_at_ = now;
  if (now < calls_seen_at_ + kCallsGoOnFor)
    followers_rest_until_ =
        now + std::min(kRestForAFollowersStep * took / env_.executor.width(Pool::scan), kBetweenTicks);
}

void Keeper::finish(const Step& step) {
  steps_.Increment();
  --running(step.pace);
  if (step.pace >= Pace::awaited) stepped_at_ = env_.loop.now();
  if (step.pace == Pace::spare && !step.is_led) rest_after(step.took);
  Kept& kept = kept_.at(step.name);
  kept.is_running = false;
  kept.room = step.room;
  kept.is_slow = step.is_slow;
  kept.is_cut = shelf_.has_wanted_cuts(step.name);
  kept.has_failed = !step.is_done;
  if (!step.is_done) {
    TH_PROBE("sums.step_failed");
    failures_.Increment();
    log::debug("stored sums of partition {}: {}", step.name.first, step.is_done.error().detail);
    if (step.purges) purge_outcome_ = std::unexpected(step.is_done.error());
  }
  if (step.is_done && !*step.is_done) {
    kept.is_due = true;
    kept.owes_purge = kept.owes_purge || step.purges;
  } else if (step.is_done && step.families == nullptr && !kept.owes_purge) {
    kept_.erase(step.name);
  } else {
    kept.next_check = env_.loop.now() + kBetweenChecks;
    step.families != nullptr ? kept.note_made(*step.families, *step.table) : kept.made_for.reset();
  }
  if (step.purges) --purging_;
  // Blocks may have come during the step.
  step.is_done == true ? look() : dispatch();
  end_purges();
}

void Keeper::purge(Done<> done) {
  menus_.purge([this, done = std::move(done)](const Result<>& erased) mutable {
    erased ? purge_sums(std::move(done)) : done(erased);
  });
}

void Keeper::purge_sums(Done<> done) {
  offload(
      env_, Pool::storage, [&shelf = shelf_] { return shelf.windows().purge(), shelf.stored_tables(); },
      [this, done = std::move(done)](Result<std::vector<Name>> names) mutable {
        if (!names) return done(std::unexpected(std::move(names).error()));
        for (const Name& name : *names) kept_.try_emplace(name);
        for (auto& [name, kept] : kept_) kept.owes_purge = true;
        purges_.push_back(std::move(done));
        purge_hurries_from_ = env_.loop.now() + env_.limits.sums_patience;
        dispatch();
        end_purges();
      });
}

void Keeper::end_purges() {
  if (purges_.empty() || purging_ > 0 || std::ranges::any_of(std::views::values(kept_), &Kept::owes_purge)) return;
  const Result<> outcome = std::exchange(purge_outcome_, {});
  for (Done<>& done : std::exchange(purges_, {})) done(outcome);
}

}  // namespace th::sums
