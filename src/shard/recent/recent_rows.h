#pragma once

#include "shard/sums/menu_demand.h"
#include "shard/timeline/timelines.h"

namespace prometheus {
class Counter;
}

namespace th::recent {

// Answers short windows on a host with many partitions from one copy of their recent rows, so that an order need not
// visit each. A copy lives in memory, and is made again within a second of being lost. Safe from any thread.
class RecentRows {
 public:
  // Both outlive it.
  RecentRows(Env& env, timeline::Timelines& timelines);

  // On a worker. Nothing if the order has to visit its partitions, as it does after any error.
  std::optional<OrderRun::Outcome> run(const OrderRun::Setup& setup, const sums::Subject& subject,
                                       const sums::Menu& menu, sums::Demand& demand);

 private:
  std::shared_ptr<const sums::TopLayout> pooled(const std::shared_ptr<const sums::TopLayout>& layout,
                                                std::size_t shards);

  Env& env_;
  timeline::Timelines& timelines_;
  std::atomic<std::uint64_t> tops_ = 0;  // Counts such orders.
  prometheus::Counter& orders_;

  std::mutex mutex_;
  // By the edition that each was made from, and its further bits.
  std::map<std::pair<std::uint64_t, int>, std::shared_ptr<const sums::TopLayout>> pooled_;
};

}  // namespace th::recent
