#pragma once

#include "partial/running_partial.h"
#include "shard/run/order_run.h"
#include "shard/tree/work.h"

namespace th::slices {

// A running partial, and what it is of. Immutable.
struct Followed {
  RunningPartial partial;
  std::vector<Families::Question> windows;
  std::uint64_t position = 0;  // On the timeline.
  std::uint64_t rows = 0;      // Of all windows.
};

// One order whose tallies a host needs whole, to rank them or to add them up by labels. The slices of such tallies are
// nearly as large as their rows. So the partial of all its windows is kept instead, and a later order moves it by the
// rows that have entered and left. One thread at a time.
class Following {
 public:
  // Orders that would make nearly the same partial have the same.
  using Name = std::vector<std::int64_t>;

  // The setup is that of the windows' orders, less their filters.
  Following(std::shared_ptr<Shelf> shelf, const OrderRun::Setup& setup, std::vector<Job::Window> windows);

  // On a worker, and again if it is worth another try. False if the order is for the usual ways. Otherwise `setup` now
  // has the versions of one moment, and partial() is of that moment, unless none was kept that leads to it.
  Result<bool> move(OrderRun::Setup& setup);
  // Null while there is none.
  const RunningPartial* partial() const { return followed_ ? &followed_->partial : nullptr; }

  // These are for making the partial from the outcomes of counted orders.
  Name name() const;
  // Whether the window is long enough for its slices to save much.
  bool is_for_slices(std::size_t window) const;
  // In place of such an order. See scan_window().
  void scan(std::size_t window, Scheduler& scheduler, OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) const;
  Result<> keep(RunningPartial::Counted windows, std::uint64_t rows);

  // All but the disclosure.
  OrderRun::Outcome outcome(Duration worked) const;

 private:
  struct Found {
    std::shared_ptr<const Followed> followed;
    std::uint64_t slot = 0;
    double moved_rows = 0;
  };

  std::span<const abi::TallyLayout> layouts() const {
    return asked_.program->manifest().stages[asked_.job.stage].tallies;
  }
  double guess_rows(std::size_t window) const;
  SliceStore::Key key_of(std::uint64_t slot) const;
  Found find_nearest();
  Result<std::shared_ptr<const Followed>> move(const Followed& old);
  void put(std::uint64_t slot, SliceStore::Use use);

  const std::shared_ptr<Shelf> shelf_;
  const OrderRun::Setup asked_;
  const std::vector<Job::Window> filters_;
  std::vector<Families::Question> windows_;
  Scope scope_;
  bool is_newer_ = false;
  std::uint64_t free_slot_ = 0;
  std::uint64_t read_rows_ = 0;
  std::shared_ptr<const Followed> followed_;
};

}  // namespace th::slices
