#pragma once

#include "shard/tree/attempt.h"
#include "shard/tree/builder.h"
#include "shard/tree/following.h"

namespace prometheus {
class Gauge;
}

namespace th::slices {

// Answers the orders of `row` stages from slices (docs/slices.md). An order makes the few slices that it lacks by
// itself, and waits for the Builder if it lacks many. Loop thread only.
class Slicer {
 public:
  using Setup = OrderRun::Setup;
  using Done = Fn<void(OrderRun::Outcome)>;
  // Null unless the node has a sound replica.
  using Versions = std::function<std::shared_ptr<const PartitionVersion>(PartitionId)>;

  // `run_plainly` takes the orders that slices cannot serve.
  Slicer(Env& env, Scheduler& scheduler, Versions versions, std::function<void(Setup, Done)> run_plainly);

  // Calls `done` on the loop, later.
  void run(Setup setup, Done done);
  // Null unless the order's windows could be followed. They have no filters in its job.
  std::unique_ptr<Following> follow(const Setup& setup, const std::vector<Job::Window>& windows);

  // The rest is for those who make slices ahead, and calls `done` in the same way.

  struct Loaded {
    Recipe recipe;
    std::shared_ptr<const Program> program;
  };
  // Makes the recipes' families standing ones, and makes or loads their slices of these partitions.
  void build(std::vector<Loaded> recipes, std::vector<PartitionId> partitions, Builder::Pace pace, Task done,
             FlowId payer = kUpkeepFlow);
  // Brings the partition's files up to the slices that the standing families have in memory. If that is gentle, the
  // new blocks and their slices then leave the memory.
  void save(PartitionId partition, Builder::Pace pace, Task done, SliceFiles::NewBlocks only = {});
  // Saves them gently and takes them out of memory. `done` hears by when they have to be built and saved again.
  void unload(PartitionId partition, Fn<void(Instant)> done);
  // `hear` is told of a partition in which an order of a family that repeats had to make a whole block's slices.
  void on_new_block(std::function<void(PartitionId)> hear) { hear_of_new_block_ = std::move(hear); }
  // No family is standing any more, until further orders make it so.
  void end_standing();
  const std::shared_ptr<Shelf>& shelf() const { return shelf_; }

 private:
  struct Pending {
    SliceOrder order;
    Done done;  // Null once it has been called.
    int waits = 0;
    Loop::TimerId expiry = 0;
  };

  std::optional<Served> reason_against(const Setup& setup) const;
  void run_plainly(Pending& pending, Served reason);
  void give_up(Pending& pending) const;
  void submit(std::shared_ptr<Pending> pending);
  void conclude(std::shared_ptr<Pending> pending, Attempt result);
  void wait_for_builder(const std::shared_ptr<Pending>& pending, Lack lack);
  void start_saving(const std::shared_ptr<SliceFiles::Saving>& saving, Task done);
  void continue_saving(const std::shared_ptr<SliceFiles::Saving>& saving, Task step, Task done);
  void save_records_soon(PartitionId partition, Builder::Pace pace, std::span<const std::uint64_t> blocks);
  void start_tending();
  void tend();

  Env& env_;
  Scheduler& scheduler_;
  Versions versions_;
  std::function<void(Setup, Done)> run_plainly_;
  std::function<void(PartitionId)> hear_of_new_block_ = [](PartitionId /*partition*/) {};
  const std::shared_ptr<Shelf> shelf_;
  Builder builder_;
  // By name. Each partition has a save coming or under way.
  std::map<std::pair<PartitionId, Builder::Pace>, absl::flat_hash_set<std::uint64_t>> unsaved_;
  Timer tender_;
  bool tending_ = false;
  std::uint64_t purges_ = 0;  // Calls of end_standing().
  prometheus::Counter& orders_;
  prometheus::Counter& waits_;
  prometheus::Gauge& size_gauge_;
};

}  // namespace th::slices
