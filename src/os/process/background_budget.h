#pragma once

#include <mutex>

#include "base/background.h"
#include "base/metrics.h"

namespace th {

// The real BackgroundBudget. There is room whenever no calls queue. While they do, each cost is followed by a rest of
// kRestPerCost times as long, which all background work keeps. A moment without a queue ends the rest.
class SpareTimeBudget final : public BackgroundBudget {
 public:
  static constexpr int kRestPerCost = 30;
  // So that work which has run out of patience cannot starve the rest.
  static constexpr Duration kLongestRest = 5s;

  // Ties the process's budget to a node for as long as it lives. Without one, there is always room.
  class Watch {
   public:
    Watch(Metrics& metrics, Fn<bool()> calls_queue);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

   private:
    friend SpareTimeBudget;

    Fn<bool()> calls_queue_;
    prometheus::Counter& cost_s_;
    prometheus::Counter& refusals_;
  };

  bool has_room() override;
  Duration await_room(Duration most) override;
  Duration cost_of_thread() override;
  void charge(Duration cost) override;

 private:
  // It is never destroyed, since RocksDB's threads outlive main().
  static SpareTimeBudget& of_process();
  void set_watch(Watch* watch);

  std::mutex mutex_;
  Watch* watch_ = nullptr;
  Instant rest_until_;
};

}  // namespace th
