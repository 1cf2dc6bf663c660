#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace th::cluster {

// What cheap calls have lately waited for on this host, and how much more it could lead. A pure state machine.
//
// It is told what a timer finds each time that it fires. A timer is late while the machine is stopped, and finds a
// queue while the host is slow or full, so the mean of both is what an order waits, whatever the cause. Times are
// those of the clock, and so include what other tenants and threads take.
class Strain {
 public:
  static constexpr Duration kWindow = 200ms;
  static constexpr Duration kMemory = 3s;

  // Of the time since the last.
  struct Look {
    Duration span;
    Duration late;    // The timer.
    Duration queued;  // The wait of the next cheap order.
    Duration parked;  // That of the oldest one that waits for the disk.
    Duration calls;   // For which the workers had work of calls, on average.
    Duration loop;    // For which the loop was busy.
    double weight;    // Of the partitions that are led here, in ordinary ones.
  };

  // Returns whether that has ended a window.
  bool add(const Look& look);

  // Whether orders have waited longer than `wait` for a second, or that wait is growing fast, or the machine is often
  // stopped. One stop or one long scan is over by the time that it is seen, and so is not enough.
  bool exceeds(Duration wait) const;
  // Other tenants often take half of a core in slices too short to count as stops, which only leave timers a little
  // late.
  bool is_robbed() const;
  // Whether, for most of its memory, orders have waited longer than `wait` or have left little time. Such a host is the
  // last in most calls, and the next burst gives it a long queue.
  bool is_nearly_full(Duration wait) const;
  // About the part of its work that the host should be rid of, if it is any. A queue grows by what cannot be done, and
  // stops hold up a single partition as much as many.
  double excess() const;
  bool is_often_stopped() const { return stopped_windows() == kRecentWindows; }
  // One pause, however long, lies within one window.
  bool was_stopped_again() const { return stopped_windows() > 1; }
  // Whether that is most of what orders have lately waited for.
  bool waits_for_the_disk() const;
  bool was_just_stopped() const { return 10 * last(1).stopped > last(1).span; }
  // Means over the last few windows.
  Duration wait() const { return mean_wait(kRecentWindows); }
  double calls() const;  // A share of the time, as are the next two.
  double stopped() const;
  // With partitions of this weight. A host that has long led nothing has no idea, and says zero.
  double busy_with(double weight) const { return pace_ * weight; }
  // Over some seconds.
  Duration lasting_wait() const { return mean_wait(kKeptWindows); }
  Duration lasting_disk_wait() const;
  // What a partition that came here should expect. Between its stops a starved host looks well, and others ask it when
  // they are at their worst, so it names its own worst.
  Duration wait_to_expect() const;

 private:
  static constexpr std::size_t kRecentWindows = 3;
  static constexpr std::size_t kKeptWindows = kMemory / kWindow;

  struct Window {
    Duration span{};
    Duration waited{};  // Summed over the looks.
    Duration parked{};  // The part of that which was for the disk.
    std::int64_t looks = 0;
    Duration late{};
    Duration stopped{};
    Duration calls{};
    Duration loop{};
    double weight_us = 0;

    Duration wait() const { return looks > 0 ? waited / looks : Duration(); }
    double pace() const { return static_cast<double>(std::max(calls, loop).count()) / weight_us; }
  };

  Window last(std::size_t count) const;
  std::size_t stopped_windows() const;  // Of the recent ones.
  Duration mean_wait(std::size_t count) const { return last(count).wait(); }

  Window open_;
  std::deque<Window> windows_;  // The latest first.
  double pace_ = 0;
  Duration leading_nothing_{};
};

}  // namespace th::cluster
