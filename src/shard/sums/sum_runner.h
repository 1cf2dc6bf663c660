#pragma once

#include <deque>

#include "shard/sums/making_queue.h"
#include "shard/sums/menu_demand.h"
#include "shard/sums/reading.h"
#include "shard/sums/shelf.h"

namespace th::sums {

// Answers the orders of `row` stages from stored sums (docs/internals/formats/sums.md). Each has one plan and one
// fallback: a run on all its rows. An order that misses the page cache is parked without a thread. Loop thread only.
class SumRunner {
 public:
  using Setup = OrderRun::Setup;
  using Done = Fn<void(OrderRun::Outcome)>;
  // Called on any thread.
  using GetMenu = std::function<std::shared_ptr<const Menu>()>;

  // Takes an order that sums do not answer. Its Setup::served says why.
  using Fallback = Fn<void(Setup, Done)>;

  // Gets each order first, on a worker, and may answer it without a visit to its partitions.
  using Shortcut = std::function<std::optional<OrderRun::Outcome>(const Setup&, const Subject&, const Menu&, Demand&)>;

  SumRunner(Env& env, Scheduler& scheduler, Shortcut shortcut = nullptr);

  // Before the first order. Until then nothing has sums. The demand outlives it.
  void attach(Demand& demand, GetMenu menu);
  Shelf& shelf() { return shelf_; }

  // Calls `done` on the loop, later, or else the fallback.
  void run(Setup setup, Done done, Fallback fallback);

  // How long ago the oldest cheap order that has no outcome yet was first parked.
  Duration disk_delay();

 private:
  struct Pending {
    Setup setup;
    Done done;
    Fallback fallback;
    bool is_counted = false;
    bool has_tried_shortcut = false;
    bool has_noted_edges = false;
    int parkings = 0;
    bool may_scan = false;  // The blocks whose sums are being made.
    MakingQueue::Wait wait;
    Duration worked{};
    Duration parked{};
    Instant tried_at;
    rows::Misses misses;
    std::shared_ptr<const Instant> first_parked;
  };
  enum class Again : std::uint8_t { as_dear, after_the_disk, after_the_making, as_a_running_tally };
  using Verdict = std::variant<OrderRun::Outcome, Served, Again>;

  void submit(std::unique_ptr<Pending> pending);
  Verdict attempt(Pending& pending);
  Result<Verdict> read(Pending& pending);
  Result<Verdict> conclude_and_keep(Reading& reading, const std::optional<KeptWindows::Place>& place,
                                    std::unique_ptr<KeptWindow> kept);
  std::shared_ptr<TableSums> sums_of(const Setup& setup, std::size_t shard);
  void note_edges(const Setup& setup, const Digest& filters, std::span<const WindowPlan> plans, bool is_coarse);
  void conclude(std::unique_ptr<Pending> pending, Verdict verdict);
  void scan_or_wait(std::unique_ptr<Pending> pending);
  void submit_after(Duration pause, std::unique_ptr<Pending> pending);

  Env& env_;
  Scheduler& scheduler_;
  const Shortcut shortcut_;  // May be null.
  Shelf shelf_;
  Demand* demand_ = nullptr;
  GetMenu menu_;
  MakingQueue making_queue_{env_, shelf_};
  std::deque<std::weak_ptr<const Instant>> parked_;  // Oldest first.
  prometheus::Counter& orders_;
  prometheus::Counter& moves_;
  prometheus::Counter& widenings_;
  prometheus::Counter& scans_;
  prometheus::Counter& parkings_;
  prometheus::Counter& damage_;
};

}  // namespace th::sums
