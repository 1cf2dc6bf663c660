#pragma once

#include <map>

#include "shard/run/order_run.h"

namespace th {

// The versions that the first plans of calls have read here, for their later plans. A pin only makes a coordinator's
// check pass (call/pinning.h), so losing one costs time and nothing else. Loop thread only.
class Pins {
 public:
  explicit Pins(Loop& loop) : loop_(loop) {}

  // Before an order with a pin runs on the `covered` partitions: puts their pinned versions into it. Returns what takes
  // its outcome first, which pins the versions that it has read, and names them in the details.
  Fn<void(OrderRun::Outcome&)> apply(OrderRun::Setup& setup, std::vector<Covered> covered);
  // Otherwise a pin lasts until its call's deadline.
  void release(PinId id) { calls_.erase(id); }

 private:
  struct Pinned {
    Term term;  // A witnessed order may have pinned the version of a deposed leader, which must not outlast its term.
    std::shared_ptr<const PartitionVersion> version;
  };
  struct Call {
    explicit Call(Loop& loop) : end(loop) {}

    // What it has in that term already stays. Returns the version that is pinned.
    const std::shared_ptr<const PartitionVersion>& pin(Covered covered,
                                                       std::shared_ptr<const PartitionVersion> version);
    bool has(Covered covered) const;

    std::map<PartitionId, Pinned> partitions;
    Timer end;
  };

  void settle(PinId id, std::span<const Covered> covered, const OrderRun::Versions& read,
              const Result<Disclosure>& how);

  Loop& loop_;
  std::map<PinId, Call> calls_;
};

}  // namespace th
