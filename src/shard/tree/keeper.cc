#include "shard/tree/keeper.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "shard/run/find_program.h"
#include "shard/run/heir.h"

namespace th::slices {
namespace {

constexpr const char* kPath = "cluster/habits";
constexpr std::uint32_t kFormat = 3;
// Time for a node to load its services and catch up.
constexpr Duration kFirstRoundAfter = 1s;
// A busy partition fills a block in minutes, so a new leader lacks at most one.
constexpr Duration kBetweenRounds = 10s;
constexpr Duration kAskTimeout = 500ms;
// A node whose slices take no more than this share of their budget also has page cache for all its blocks.
constexpr std::uint64_t kAmpleOneIn = 3;
// A peer's purge may end hours after this node's, so this node learns only of families that were asked for since its
// own. A recipe's idle time stands still while it is inherited, which is for less than this.
constexpr Duration kLongestInherited = 1min;

}  // namespace

Keeper::Keeper(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Slicer& slicer)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      artifacts_(artifacts),
      slicer_(slicer),
      shelf_(*slicer.shelf()),
      started_(env.loop.now()),
      next_round_(env.loop),
      rounds_(env.metrics.counter("slice_rounds_total",
                                  "Passes that made the slices of repeated calls ahead on every replica here")),
      cold_gauge_(env.metrics.gauge("slice_cold_replicas",
                                    "Replicas that have yet to make or load the slices of some repeated call")),
      files_gauge_(env.metrics.gauge("slice_file_bytes", "Disk held by slices")) {
  saved_ = read_sealed(env.disk, kPath, kFormat).value_or(encode(std::vector<Recipe>()));
  inherited_ = decode<std::vector<Recipe>>(saved_).value_or(std::vector<Recipe>());
  if (env.limits.stored_sums_percent >= 100) inherited_.clear();
  for (Recipe& recipe : inherited_) recipe.idle_us = 0;
  bus.serve<AskRecipes>(
      [this](NodeId /*from*/, AskRecipes /*ask*/, Done<AskRecipes::Reply> reply) { reply(recipes()); });
  artifacts.on_successor(std::bind_front(&Keeper::prepare_successor, this));
  slicer.on_new_block(std::bind_front(&Keeper::hurry, this));
  next_round_.start(kFirstRoundAfter, [this] { start_round(); });
}

bool Keeper::is_warm(PartitionId partition) const {
  if (unloaded_until_.contains(partition)) return is_distant(partition);
  const auto found = warm_for_.find(partition);
  return found != warm_for_.end() ? found->second == shelf_.families.edition()
                                  : inherited_.empty() && recipes().empty();
}

bool Keeper::is_distant(PartitionId partition) const {
  return std::ranges::binary_search(distant_, partition) && !leads(partition) && !coming_.contains(partition);
}

bool Keeper::rests_on_disk(PartitionId partition) const {
  const auto until = unloaded_until_.find(partition);
  return until != unloaded_until_.end() && env_.loop.now() <= until->second && is_distant(partition);
}

std::vector<PartitionId> Keeper::held_partitions() const {
  std::vector<PartitionId> held;
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) == GroupKind::partition) held.push_back(partition_of(group));
  }
  std::ranges::sort(held);
  return held;
}

std::vector<PartitionId> Keeper::led_partitions() const {
  std::vector<PartitionId> led = held_partitions();
  std::erase_if(led, [this](PartitionId partition) { return !leads(partition); });
  return led;
}

bool Keeper::leads(PartitionId partition) const { return replicas_.leads(group_of(partition)); }

bool Keeper::leads_any() const { return std::ranges::any_of(held_partitions(), std::bind_front(&Keeper::leads, this)); }

std::vector<Recipe> Keeper::recipes() const {
  std::vector<Recipe> all;
  std::set<Bytes> jobs;
  for (auto& [family, recipe] : shelf_.families.standing(env_.loop.now())) {
    if (!inherited_.empty()) jobs.insert(encode(recipe.job));
    all.push_back(std::move(recipe));
  }
  std::ranges::copy_if(inherited_, std::back_inserter(all),
                       [&](const Recipe& each) { return jobs.insert(encode(each.job)).second; });
  return all;
}

void Keeper::build(std::vector<Recipe> recipes, std::vector<PartitionId> partitions, Builder::Pace pace, Task done) {
  std::vector<Slicer::Loaded> loaded;
  for (Recipe& recipe : recipes) {
    if (auto program = find_program(artifacts_, recipe.job)) loaded.push_back({std::move(recipe), std::move(program)});
  }
  loaded.empty() ? done() : slicer_.build(std::move(loaded), std::move(partitions), pace, std::move(done));
}

void Keeper::warm(const std::vector<PartitionId>& partitions, Builder::Pace pace, Task done) {
  // Inherited families become standing ones on the way.
  const auto edition = inherited_.empty() ? std::optional(shelf_.families.edition()) : std::nullopt;
  build(recipes(), partitions, pace, [this, partitions, edition, done = std::move(done)]() mutable {
    for (const PartitionId partition : partitions) {
      warm_for_[partition] = edition.value_or(shelf_.families.edition());
      unloaded_until_.erase(partition);
    }
    done();
  });
}

// The scrub rewrites a block a second. By the next round, most families would have read each for themselves.
void Keeper::hurry(PartitionId partition) {
  if (leads(partition) && is_warm(partition) && hurried_.insert(partition).second)
    build(recipes(), {partition}, Builder::Pace::urgent, [this, partition] { hurried_.erase(partition); });
}

void Keeper::save(PartitionId partition, Task done) {
  if (!is_distant(partition) || shelf_.store.size_bytes() <= env_.limits.partial_cache_bytes / kAmpleOneIn)
    return slicer_.save(partition, Builder::Pace::gentle, std::move(done));
  slicer_.unload(partition, [this, partition, done = std::move(done)](Instant due) mutable {
    if (due != Instant::max()) unloaded_until_[partition] = due;
    done();
  });
}

bool Keeper::prepare_to_lead(std::span<const PartitionId> partitions) {
  std::erase_if(coming_, [&](const auto& each) { return !contains(partitions, each.first); });
  const Instant now = env_.loop.now();
  const auto preparation = std::make_shared<Preparation>(now);
  std::vector<PartitionId> unprepared;
  for (const PartitionId partition : partitions) {
    std::shared_ptr<Preparation>& earlier = coming_[partition];
    if (earlier && (!earlier->done || is_warm(partition))) continue;
    if (earlier) preparation->began = std::min(preparation->began, earlier->began);
    earlier = preparation;
    unprepared.push_back(partition);
  }
  if (!unprepared.empty()) {
    ask_for_recipes(unprepared[0], [this, unprepared, preparation] {
      warm(unprepared, Builder::Pace::urgent, [preparation] { preparation->done = true; });
    });
  }
  return std::ranges::any_of(coming_, [&](const auto& each) {
    return !each.second->done && now < each.second->began + env_.limits.slicing_patience;
  });
}

// A node that leads nothing sees no orders.
void Keeper::ask_for_recipes(PartitionId partition, Task done) {
  const NodeId leader = replicas_.hint(group_of(partition)).leader;
  if ((leads_any() && !recipes().empty()) || !leader || leader == env_.self) return done();
  bus_.ask(leader, AskRecipes{}, kAskTimeout, [this, done = std::move(done)](Result<AskRecipes::Reply> theirs) mutable {
    std::vector<Recipe> later = std::move(theirs).value_or(std::vector<Recipe>());
    std::erase_if(later,
                  [this](const Recipe& each) { return env_.loop.now() - Duration(each.idle_us) < learns_from_; });
    if (!later.empty()) inherited_ = std::move(later);
    done();
  });
}

void Keeper::prepare_successor(const Digest& live, const Digest& next, Artifacts::Prepared done) {
  std::vector<Recipe> carried;
  for (auto& [family, recipe] : shelf_.families.standing(env_.loop.now())) {
    if (recipe.job.native != live || !pass_to_heir(artifacts_, recipe.job, next)) continue;
    TH_PROBE("slices.made_for_a_deploy");
    carried.push_back(std::move(recipe));
  }
  if (carried.empty()) return done(/*differs=*/true);
  build(std::move(carried), led_partitions(), Builder::Pace::urgent,
        [this, before = shelf_.families.edition(), done = std::move(done)]() mutable {
          done(shelf_.families.edition() != before);
        });
}

// It is as patient as a deploy.
bool Keeper::prepare_swap(const PrepareSwap& swap) {
  std::shared_ptr<Preparation>& preparation = stages_[swap.stage];
  if (!preparation) {
    preparation = std::make_shared<Preparation>(env_.loop.now());
    std::vector<Recipe> carried = recipes();
    std::erase_if(carried, [&](const Recipe& recipe) { return recipe.job.inputs[0].table != swap.table; });
    if (!carried.empty()) TH_PROBE("slices.made_for_a_swap");
    for (Recipe& recipe : carried) recipe.job.inputs[0].table = swap.stage;
    build(std::move(carried), led_partitions(), Builder::Pace::urgent, [preparation] { preparation->done = true; });
  }
  return !preparation->done && env_.loop.now() < preparation->began + 3 * env_.limits.slicing_patience;
}

void Keeper::forget_table(TableId table) {
  const auto reads_it = [table](const Recipe& recipe) { return recipe.job.inputs[0].table == table; };
  shelf_.families.unseat_if(reads_it);
  std::erase_if(inherited_, reads_it);
  stages_.erase(table);
}

bool Keeper::lacks_artifact(const Recipe& recipe) const { return find_program(artifacts_, recipe.job) == nullptr; }

void Keeper::start_round() {
  awaits_artifacts_ = std::ranges::any_of(inherited_, std::bind_front(&Keeper::lacks_artifact, this));
  std::vector<PartitionId> partitions = held_partitions();
  std::erase_if(partitions, std::bind_front(&Keeper::rests_on_disk, this));
  if (partitions.empty() || leads_any()) return continue_round(std::move(partitions));
  ask_for_recipes(partitions[0], [this, partitions] { continue_round(partitions); });
}

// One partition at a time, so that its families share the decoding of its rows. The led ones come first.
void Keeper::continue_round(std::vector<PartitionId> partitions) {
  // The families of a replaced service would take the time and the room of the new ones for the rest of the round.
  shelf_.families.unseat_if(std::bind_front(&Keeper::lacks_artifact, this));
  awaits_artifacts_ = awaits_artifacts_ && env_.loop.now() < started_ + env_.limits.slicing_patience;
  cold_gauge_.Set(
      static_cast<double>(std::ranges::count(held_partitions(), false, std::bind_front(&Keeper::is_warm, this))));
  // A round can take minutes, and a restart removes the files of families that it does not know.
  may_have_files_ = save_recipes() || may_have_files_ || shelf_.files.size_bytes() > 0;
  if (partitions.empty() || !may_have_files_) return end_round();
  const auto next = std::ranges::max_element(
      partitions, {}, [this](PartitionId each) { return std::pair(leads(each), !is_distant(each)); });
  const PartitionId partition = *next;
  partitions.erase(next);
  const bool is_led = leads(partition);
  warm({partition}, is_led && !inherited_.empty() ? Builder::Pace::urgent : Builder::Pace::gentle,
       [this, partition, is_led, partitions = std::move(partitions)]() mutable {
         // A new family of the led partitions does not wait for the rest of the round.
         for (const PartitionId each : is_led ? std::vector<PartitionId>() : held_partitions()) {
           if (leads(each) && !contains(partitions, each) && !is_warm(each)) partitions.push_back(each);
         }
         Task go_on = [this, partitions] { continue_round(partitions); };
         // It would take the files of families whose artifacts are still being loaded for leftovers.
         awaits_artifacts_ ? next_round_.start(0us, std::move(go_on)) : save(partition, std::move(go_on));
       });
}

bool Keeper::save_recipes() {
  std::vector<Recipe> all = recipes();
  for (Recipe& recipe : all) recipe.idle_us = 0;
  if (Bytes bytes = encode(all); bytes != saved_ && !saving_ && !awaits_artifacts_)
    write(std::move(bytes), [](const Result<>&) {});
  return !all.empty();
}

void Keeper::end_round() {
  const bool awaits = awaits_artifacts_;
  if (!awaits) inherited_.clear();
  const bool has_recipes = save_recipes();
  if (has_recipes) rounds_.Increment();
  if (std::exchange(may_have_files_, has_recipes || shelf_.files.size_bytes() > 0)) {
    std::vector<PartitionId> held = held_partitions();
    const auto has_gone = [&](const auto& each) { return !std::ranges::binary_search(held, each.first); };
    std::erase_if(warm_for_, has_gone);
    std::erase_if(unloaded_until_, has_gone);
    offload(
        env_, Pool::storage, [shelf = slicer_.shelf(), held = std::move(held)] { shelf->files.keep_track_of(held); },
        [this] { files_gauge_.Set(static_cast<double>(shelf_.files.size_bytes())); });
  }
  next_round_.start(awaits ? kFirstRoundAfter : kBetweenRounds, [this] { start_round(); });
}

void Keeper::forget(Done<bool> done) {
  slicer_.end_standing();
  inherited_.clear();
  learns_from_ = env_.loop.now() + kLongestInherited;
  if (saving_) return forgetting_.push_back(std::move(done));
  write(encode(std::vector<Recipe>()), [this, done = std::move(done)](const Result<>& written) mutable {
    if (!written) return done(std::unexpected(written.error()));
    offload(
        env_, Pool::storage,
        [shelf = slicer_.shelf()]() -> Result<bool> {
          TH_TRY(shelf->files.remove_all());
          return true;
        },
        std::move(done));
  });
}

void Keeper::write(Bytes recipes, Done<> done) {
  saving_ = true;
  saved_ = recipes;
  offload(
      env_, Pool::storage,
      [&disk = env_.disk, recipes = std::move(recipes)] { return write_sealed(disk, kPath, kFormat, recipes); },
      [this, done = std::move(done)](Result<> written) mutable {
        saving_ = false;
        done(std::move(written));
        for (Done<bool>& waiting : std::exchange(forgetting_, {})) forget(std::move(waiting));
      });
}

}  // namespace th::slices
