#include "shard/tree/standby.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/metrics.h"

namespace th::slices {
namespace {

constexpr const char* kPath = "cluster/habits";
constexpr std::uint32_t kFormat = 2;
// Time for a node to load its services and catch up.
constexpr Duration kFirstRoundAfter = 1s;
// Well within the time for which a timeline keeps its changes, so a round only patches what the last one left.
constexpr Duration kBetweenRounds = 10s;
constexpr Duration kAskTimeout = 500ms;

bool reads_alike(const abi::Stage& a, const abi::Stage& b) {
  return a.name == b.name && b.shape == abi::Shape::row && encode(a.inputs) == encode(b.inputs);
}

}  // namespace

Standby::Standby(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Slicer& slicer)
    : env_(env),
      bus_(bus),
      replicas_(replicas),
      artifacts_(artifacts),
      slicer_(slicer),
      started_(env.loop.now()),
      next_round_(env.loop),
      rounds_(env.metrics.counter("slice_rounds_total",
                                  "Passes that made the slices of repeated calls ahead on every replica here")) {
  saved_ = read_sealed(env.disk, kPath, kFormat).value_or(encode(std::vector<Habit>()));
  inherited_ = decode<std::vector<Habit>>(saved_).value_or(std::vector<Habit>());
  bus.serve<AskHabits>([this](NodeId /*from*/, AskHabits /*ask*/, Done<AskHabits::Reply> reply) { reply(habits()); });
  artifacts.on_successor(std::bind_front(&Standby::prepare_successor, this));
  next_round_.start(kFirstRoundAfter, [this] { start_round(); });
}

std::vector<PartitionId> Standby::held_partitions() const {
  std::vector<PartitionId> held;
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) == GroupKind::partition) held.push_back(partition_of(group));
  }
  return held;
}

std::vector<Habit> Standby::habits() const {
  std::vector<Habit> all = slicer_.habits();
  all.insert(all.end(), inherited_.begin(), inherited_.end());
  return all;
}

void Standby::build(std::span<const Habit> habits, std::span<const PartitionId> partitions, Builder::Pace pace,
                    Task done) {
  const auto left = std::make_shared<std::pair<std::size_t, Task>>(habits.size() + 1, std::move(done));
  const auto count_down = [left] {
    if (--left->first == 0) left->second();
  };
  for (const Habit& habit : habits) {
    auto program = artifacts_.find(habit.job.native);
    if (!program || !slicer_.build(habit, std::move(program), partitions, pace, count_down)) count_down();
  }
  count_down();
}

bool Standby::prepare_to_lead(std::span<const PartitionId> partitions) {
  std::erase_if(coming_, [&](const auto& each) { return !contains(partitions, each.first); });
  const Instant now = env_.loop.now();
  const auto preparation = std::make_shared<Preparation>(now);
  std::vector<PartitionId> unprepared;
  for (const PartitionId partition : partitions) {
    if (coming_.try_emplace(partition, preparation).second) unprepared.push_back(partition);
  }
  if (!unprepared.empty()) {
    ask_for_habits(unprepared[0], [this, unprepared, preparation] {
      build(habits(), unprepared, Builder::Pace::urgent, [preparation] { preparation->done = true; });
    });
  }
  return std::ranges::any_of(coming_, [&](const auto& each) {
    return !each.second->done && now < each.second->began + env_.limits.slicing_patience;
  });
}

// A node that has led nothing has seen no orders.
void Standby::ask_for_habits(PartitionId partition, Task done) {
  const NodeId leader = replicas_.hint(group_of(partition)).leader;
  if (!habits().empty() || !leader || leader == env_.self) return done();
  bus_.ask(leader, AskHabits{}, kAskTimeout, [this, done = std::move(done)](Result<AskHabits::Reply> theirs) mutable {
    if (theirs && inherited_.empty() && env_.loop.now() >= deaf_until_) inherited_ = *std::move(theirs);
    done();
  });
}

void Standby::prepare_successor(const Digest& live, const Digest& next, Task done) {
  const auto old_program = artifacts_.find(live);
  const auto new_program = artifacts_.find(next);
  std::vector<Habit> carried;
  for (Habit& habit : old_program&& new_program ? slicer_.habits() : std::vector<Habit>()) {
    if (habit.job.native != live) continue;
    const std::vector<abi::Stage>& stages = new_program->manifest().stages;
    const auto heir = std::ranges::find_if(stages, [&](const abi::Stage& stage) {
      return reads_alike(old_program->manifest().stages[habit.job.stage], stage);
    });
    if (heir == stages.end()) continue;
    TH_PROBE("slices.made_for_a_deploy");
    habit.job.native = next;
    habit.job.stage = static_cast<std::uint32_t>(heir - stages.begin());
    carried.push_back(std::move(habit));
  }
  std::vector<PartitionId> led = held_partitions();
  std::erase_if(led, [this](PartitionId partition) { return !replicas_.leads(group_of(partition)); });
  build(carried, led, Builder::Pace::urgent, std::move(done));
}

void Standby::start_round() {
  slicer_.keep_families_of([this](const Digest& native) { return artifacts_.find(native) != nullptr; });
  round_forgotten_ = false;
  std::vector<Habit> all = habits();
  save(all);
  std::vector<PartitionId> partitions = all.empty() ? std::vector<PartitionId>() : held_partitions();
  // From the back: first those that it leads.
  std::ranges::stable_partition(partitions, [this](PartitionId each) { return !replicas_.leads(group_of(each)); });
  continue_round(std::move(all), std::move(partitions));
}

// One partition at a time, so that its habits share the decoding of its rows.
void Standby::continue_round(std::vector<Habit> habits, std::vector<PartitionId> partitions) {
  if (partitions.empty() || round_forgotten_) {
    if (!slicer_.habits().empty() || env_.loop.now() > started_ + env_.limits.slicing_patience) inherited_.clear();
    if (!habits.empty()) rounds_.Increment();
    return next_round_.start(kBetweenRounds, [this] { start_round(); });
  }
  const std::array one{partitions.back()};
  partitions.pop_back();
  const auto pace =
      replicas_.leads(group_of(one[0])) && !inherited_.empty() ? Builder::Pace::urgent : Builder::Pace::gentle;
  build(habits, one, pace, [this, habits, partitions = std::move(partitions)] {
    next_round_.start(0us, [=, this] { continue_round(habits, partitions); });
  });
}

void Standby::save(const std::vector<Habit>& habits) {
  Bytes bytes = encode(habits);
  if (bytes == saved_ || saving_) return;
  write(std::move(bytes), [](const Result<>&) {});
}

void Standby::forget(Done<> done) {
  slicer_.forget_habits();
  inherited_.clear();
  round_forgotten_ = true;
  deaf_until_ = env_.loop.now() + kDeafAfterForgetting;
  if (saving_) return forgetting_.push_back(std::move(done));
  write(encode(std::vector<Habit>()), std::move(done));
}

void Standby::write(Bytes bytes, Done<> done) {
  saving_ = true;
  saved_ = bytes;
  offload(
      env_, Pool::storage,
      [&disk = env_.disk, bytes = std::move(bytes)] { return write_sealed(disk, kPath, kFormat, bytes); },
      [this, done = std::move(done)](Result<> written) mutable {
        saving_ = false;
        done(std::move(written));
        for (Done<>& waiting : std::exchange(forgetting_, {})) forget(std::move(waiting));
      });
}

}  // namespace th::slices
