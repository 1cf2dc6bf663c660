#pragma once

#include "partial/running_partial.h"
#include "shard/running/window_scan.h"
#include "shard/timeline/timelines.h"

namespace th::running {

// One order whose tallies a host needs whole: to rank them, to add them up by labels, or because no key leads. Sums of
// such tallies would be nearly as large as their rows. So the partial of all its windows is kept instead, and a later
// order moves it by the rows that have entered and left. One thread at a time.
class RunningOrder {
 public:
  // Orders that would make nearly the same partial have the same.
  using Name = std::tuple<std::uint64_t, Bytes, std::vector<int>>;

  // Whether such an order could be one, if it kept all keys.
  static bool suits(const Limits& limits, const OrderRun::Setup& setup);

  // The setup is that of the windows' orders, less their filters, and with the references whose labels go with them.
  RunningOrder(Env& env, timeline::Timelines& timelines, OrderRun::Setup setup, std::vector<Job::Window> windows);

  // On a worker, and again if it is worth another try. False if the order is for the usual ways. Otherwise `setup` now
  // has the versions of one moment, and partial() is of that moment, unless none was kept that leads to it.
  Result<bool> move(OrderRun::Setup& setup);
  // Null while there is none.
  const RunningPartial* partial() const { return kept_ ? &kept_->partial : nullptr; }

  // These are for making the partial from the outcomes of counted orders.
  Name name() const;
  // In place of such an order. See scan_window().
  void scan(std::size_t window, Scheduler& scheduler, OrderRun::Setup setup, std::shared_ptr<Audience> audience,
            Fn<void(OrderRun::Outcome)> done) const;
  Result<> keep(RunningPartial::Counted windows, std::uint64_t rows);
  // The scan has met a cap, so move() turns such orders away for a while.
  void rest() const;

  // All but the disclosure.
  OrderRun::Outcome outcome(Duration worked) const;
  // Whether the last move() has put later versions into the setup.
  bool is_newer() const { return is_newer_; }
  // The partial of its one window as a scan under these ranks would give it.
  Result<Partial> ranked(std::span<const abi::Rank> ranks, const abi::Budget& budget) const;

 private:
  // Immutable.
  struct Kept {
    RunningPartial partial;
    std::vector<rows::Range> windows;
    std::uint64_t position = 0;  // On the timeline.
    std::uint64_t rows = 0;      // Of all windows.
  };
  struct Found {
    std::shared_ptr<const Kept> kept;
    std::uint32_t slot = 0;
    double moved_rows = 0;
  };
  struct Counted {
    std::shared_ptr<const Tallies> partial;
    std::uint64_t rows = 0;
  };

  const abi::Stage& stage() const { return asked_.program->manifest().stages[asked_.job.stage]; }
  bool find_windows();
  double guess_rows(std::size_t window) const;
  double guess_rows() const;
  timeline::Cache::Key key_of_rest() const;
  Found find_nearest();
  Result<std::shared_ptr<const Kept>> move(const Kept& old);
  Result<Counted> count(const Window& window, const timeline::Stretches& changed, std::array<rows::Range, 2> ranges);
  void put(std::uint32_t slot, bool is_proven);

  Env& env_;
  timeline::Timelines& timelines_;
  const OrderRun::Setup asked_;
  const std::vector<Job::Window> filters_;
  std::vector<Window> windows_;
  Bytes family_;  // Names the function and each window's other filters.
  timeline::Scope scope_;
  bool is_newer_ = false;
  std::uint32_t free_slot_ = 0;
  std::uint64_t read_rows_ = 0;
  std::shared_ptr<const Kept> kept_;
};

}  // namespace th::running
