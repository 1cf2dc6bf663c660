#pragma once

#include <map>

#include "shard/run/order_run.h"
#include "shard/timeline/cache.h"
#include "shard/timeline/timeline.h"

namespace prometheus {
class Gauge;
}

namespace th::timeline {

// A timeline at one moment, which need not be its newest.
struct Scope {
  // Whether it may hold later changes than the order's versions do.
  bool is_newer_than(const OrderRun::Setup& setup) const;

  std::shared_ptr<Timeline> timeline;
  std::shared_ptr<const Moment> moment;
};

// The positions of all columns that the input reads or filters by, and of the order column, ascending.
std::vector<std::uint32_t> positions_of(const ScanSpec& input, const rows::Shape& shape);

// A node's timelines, one for each set of partitions that orders come for, and the cache of what is kept on them. Once
// a second each takes in its tables' changes, and so lets go of old versions. Safe from any thread.
class Timelines {
 public:
  // Called on the loop. Null unless the node has a sound replica.
  using Versions = std::function<std::shared_ptr<const PartitionVersion>(PartitionId)>;

  using Leads = std::function<bool(PartitionId)>;  // Called on the loop.

  Timelines(Env& env, Scheduler& scheduler, Versions versions, Leads leads);

  // At least as new as the order's versions, which all have its table. See Timeline::catch_up(). None if the order may
  // not read the timeline's moment, which follows whatever its partitions apply.
  std::optional<Scope> reach(const OrderRun::Setup& setup, std::span<const std::uint32_t> columns);
  Cache& cache() { return cache_; }

 private:
  struct Name {
    TableId table;
    std::vector<PartitionId> partitions;
    auto operator<=>(const Name&) const = default;
  };
  struct Known {
    std::shared_ptr<Timeline> timeline;
    Instant reached;
    std::uint64_t orders = 0;
  };

  Scope catch_up(const OrderRun::Setup& setup, std::span<const std::uint32_t> columns);
  std::shared_ptr<Timeline> find(const Name& name, Instant now);
  std::shared_ptr<Timeline> open(const Name& name, Timeline::Members members, Instant now, const Timeline* outdated);
  void make_room(TableId table, Instant now);
  void tend();
  void end(const Name& name, const Timeline& timeline);

  Env& env_;
  Scheduler& scheduler_;
  const Versions versions_;
  const Leads leads_;
  Cache cache_;
  Timer next_tending_;
  prometheus::Gauge& size_gauge_;

  std::mutex mutex_;  // Guards the rest.
  std::map<Name, Known> known_;
  std::uint64_t last_id_ = 0;
  bool is_tended_ = false;
};

}  // namespace th::timeline
