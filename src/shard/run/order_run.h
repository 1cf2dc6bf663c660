#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "partial/partial.h"
#include "partition/partition.h"
#include "sandbox/program.h"
#include "shard/run/adder.h"
#include "shard/run/feed.h"
#include "shard/run/scheduler.h"

namespace th {

// One order on its way through the workers. They take its partitions one by one, so a huge partition holds up one
// worker and not the rest. A cheap order uses a single worker, which saves instances and merges.
//
// An order with a partition that takes long runs in Scheduler::Place::dear, and starts again there if that shows only
// on the way. One that finds no memory starts again on a single worker, after ever longer pauses, until its deadline.
// One that outgrows the node is refused only once it has done so on a single worker, and plainly.
// One that passes `cpu_ms` while it reads cold blocks, as on a new leader, starts again and reads them beforehand.
// One that passes `memory_bytes` where an instance may have taken several partitions starts again plainly.
// An order that has waited too long to be likely to finish gives way to those behind it.
class OrderRun : public std::enable_shared_from_this<OrderRun> {
 public:
  using Shard = Feed::Shard;
  using Versions = std::vector<std::shared_ptr<const PartitionVersion>>;

  struct Setup {
    Order order;
    Job job;
    std::shared_ptr<const Program> program;
    std::vector<Shard> shards;           // At least one.
    std::shared_ptr<const void> pinned;  // Keeps the versions alive.
    Instant deadline;
    Duration expected;        // Of one worker doing it all.
    Duration worth_a_worker;  // Less work than this does not pay for another worker's instance and merge.
    bool guessed = false;     // `expected` rests on no measurement.
    bool plain = false;       // Each partition gets a fresh instance and all its rows, whatever the stage allows.
    bool dear = false;
    bool warms = false;       // Each partition's rows are read once beforehand, which does not count against `cpu_ms`.
    Duration dear_cost{};     // What the flow's last dear order took, if there was one.
    Duration memory_pause{};  // Before this run, if the last one found no memory.
    Duration longest_memory_pause = Duration::max();
    std::shared_ptr<const std::atomic<bool>> withdrawn;  // May be null. Once it is set, nobody waits for the outcome.
    Served served = Served::failed;                      // Why it reads all its rows, if it does.
    bool exact_versions = false;                         // No later change than the shards' may be in its outcome.
    bool follows_a_plan = false;                         // An earlier plan of its call has read some of these versions.
    bool counted = false;                                // Its partial is one for a RunningPartial.
    bool may_run_on = false;  // A running tally would suit it. Sums then pass it on if they are large, and say so:
    bool has_large_sums = false;
    bool defers_demand = false;                     // If its sums are not on the menu, that is not counted yet.
    std::size_t most_keys = SIZE_MAX;               // See Adder.
    std::vector<std::uint64_t> spent_us;            // By shard, in earlier starts.
    std::shared_ptr<MemoryAccount::Holder> holder;  // Of what its call keeps here meanwhile. May be null.
    std::uint64_t likeness = 0;                     // See Scheduler::Turn.

    bool is_withdrawn() const { return withdrawn && *withdrawn; }
    Scheduler::Turn turn() const { return {order, deadline, likeness}; }
  };

  struct Outcome {
    Result<Disclosure> disclosure;
    std::vector<CoveredDetail> details;  // By shard.
    Duration worked{};
    bool cold = false;  // It read blocks past the row cache, or into it.
    bool dear = false;
    bool warmed = false;  // See Setup::warms.
    // Set by OrderRunner.
    bool reused = false;  // Some of it came from a cache, and not from the shards' rows.
    bool newer = false;   // It may hold later changes than the shards' versions do.
    bool pooled = false;  // It visited no partition, so the details have only shares of its time.
    Duration parked{};    // For the disk.
    Versions moved_to;    // By shard, if the order has a pin and was run on later versions than it came with.
  };

  // Calls `done` on the loop.
  static void start(Env& env, Scheduler& scheduler, Setup setup, Fn<void(Outcome)> done);

  OrderRun(Env& env, Scheduler& scheduler, Setup&& setup, Fn<void(Outcome)> done);

 private:
  class Slice;

  void add_worker(Scheduler::Place place, Duration expected);
  void run_slice();
  bool should_give_way() const;
  void wait_for_deadline();
  void finish();
  bool start_again();
  unsigned spare_workers() const;
  Result<Disclosure> conclude();
  std::size_t shards_left() const;

  Env& env_;
  Scheduler& scheduler_;
  Setup setup_;
  Fn<void(Outcome)> done_;
  const Instant queued_;
  const std::shared_ptr<MemoryAccount::Holder> holder_ = std::make_shared<MemoryAccount::Holder>(setup_.holder);

  std::atomic<std::size_t> next_shard_ = 0;
  std::atomic<std::size_t> shards_run_ = 0;
  std::atomic<unsigned> slices_ = 0;  // Queued or running. The last to end finishes the order.
  std::atomic<bool> has_read_ahead_ = false;
  std::vector<CoveredDetail> details_;

  std::mutex mutex_;  // Guards the rest.
  Partial partial_;
  // Of the workers that are between turns. Merging a tally costs nearly what making it does, so they go on with these.
  std::vector<std::unique_ptr<Adder>> adders_;
  std::optional<Error> error_;
  Duration worked_{};
  bool cold_ = false;
};

}  // namespace th
