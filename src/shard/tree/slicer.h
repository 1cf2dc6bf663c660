#pragma once

#include "shard/tree/attempt.h"
#include "shard/tree/builder.h"
#include "shard/tree/habit.h"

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

  std::vector<Habit> habits() const;
  // The slices stay, and further orders make habits of their families again.
  void forget_habits();
  // Makes the habit its own, and the habit's slices of these partitions. It returns true if it is to call `done`.
  bool build(const Habit& habit, std::shared_ptr<const Program> program, std::span<const PartitionId> partitions,
             Builder::Pace pace, Task done);
  // Forgets the families of all other artifacts.
  void keep_families_of(absl::FunctionRef<bool(const Digest& native)> wanted);

 private:
  struct Known {
    std::shared_ptr<Family> family;
    Instant asked;
    // Of its orders with long windows: how many, all that they covered, and how the longest was summed.
    std::uint32_t long_orders = 0;
    Range covered;
    std::uint64_t longest = 0;
    bool abridges = false;
  };
  struct Pending {
    SliceOrder order;
    Bytes family_name;
    Done done;  // Null once it has been called.
    int stalls = 0;
    Loop::TimerId expiry = 0;
  };

  Known* family_of(const Setup& setup, Question& question, std::optional<Band>& band, const rows::Shape& shape);
  Known& add_family(const Job& job, const Question& question, const rows::Shape& shape);
  void drop_families(absl::FunctionRef<bool(const Known&)> unwanted);
  void note_habit(const Pending& pending);
  double rows_of(const Setup& setup, Range window) const;
  void submit(std::shared_ptr<Pending> pending);
  void conclude(std::shared_ptr<Pending> pending, Attempt result);
  void wait_for_builder(std::shared_ptr<Pending> pending, const Stalled& stalled);
  void tend();

  Env& env_;
  Scheduler& scheduler_;
  Versions versions_;
  std::function<void(Setup, Done)> run_plainly_;
  const std::shared_ptr<Shelf> shelf_;
  Builder builder_;
  Bands bands_{shelf_->sizes};
  std::map<Bytes, Known> families_;  // By name.
  std::uint64_t family_bytes_ = 0;
  std::uint64_t last_family_ = 0;
  Timer tender_;
  bool tending_ = false;
  prometheus::Counter& orders_;
  prometheus::Counter& band_orders_;
  prometheus::Counter& waits_;
  prometheus::Gauge& size_gauge_;
};

}  // namespace th::slices
