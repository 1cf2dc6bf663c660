#pragma once

#include <atomic>
#include <deque>
#include <span>
#include <vector>

#include "env/loop.h"
#include "os/loop/paced_poller.h"
#include "os/loop/task_inbox.h"
#include "os/loop/timer_queue.h"

namespace th {

// The real Loop, which also runs each IO thread. A turn is: wait, serve sockets (urgent ones first), run posted tasks,
// fire timers, run the tasks for the end of the turn, and flush.
//
// Only timers that were due before the sockets were looked at can fire. So after a pause or a long turn, the
// heartbeats that arrived meanwhile are heard before anyone is suspected.
class EventLoop final : public Loop {
 public:
  EventLoop() = default;
  ~EventLoop() override;

  Instant now() const override;
  std::int64_t wall_us() const override;
  Duration rested() const override { return rested_; }
  std::uint64_t random() override;
  void post(Task task) override;
  void at_end_of_turn(Task task) override { end_of_turn_.push_back(std::move(task)); }
  TimerId start_timer(Duration delay, Task task) override { return timers_.add(now() + delay, std::move(task)); }
  void cancel_timer(TimerId id) override { timers_.cancel(id); }

  // Runs after all else in this turn, so that it sees everything that the turn wants written.
  void at_flush(Task task, bool urgent = false) {
    flushes_.insert(urgent ? flushes_.begin() : flushes_.end(), std::move(task));
  }
  // Runs after this turn and each later one, for as long as it names a time by which the next must come.
  using Review = Fn<std::optional<Instant>(Instant now)>;
  void after_turns(Review review) { reviews_.push_back(std::move(review)); }
  // Whether this thread is in run().
  bool is_current() const;
  // From this loop's thread, has `other` run the task. All that a turn hands to one loop costs one wake-up. If `other`
  // is this loop, the task runs at once.
  void hand_to(EventLoop& other, Task task);
  // Lets the other loops have those tasks before the turn ends.
  void hand_over();

  // A worker that finishes many small tasks in a row would wake the loop, and on one core yield to it, for each. So
  // after a post from a thread that has called this, the loop naps for this long, and such posts wait for the nap's
  // end, or for a turn that has another cause. It also naps while a review is due. Each such post notes its time in
  // `posted_at`.
  static void post_patiently(Duration nap, std::atomic<Instant>& posted_at);
  // A patient thread calls this when it runs out of work, so that a lone task is never delayed.
  void hurry_patient_posts();

  // A socket that was watched by then, and is first found ready in this turn, had received nothing before this time.
  // That is at most two of the longest waits ago, unless the loop was paused or held up.
  Instant last_look() const { return last_look_; }
  static constexpr Duration kLongestWait = 100ms;

  Poller& poller() { return poller_; }
  // For clients' sockets. What is said here of looks and timers holds for them less its longest pause.
  PacedPoller& paced() { return paced_; }
  // A buffer to receive into, shared by this thread's sockets so that an idle one holds no memory.
  std::span<char> scratch() { return {scratch_.get(), kScratchBytes}; }

  void run();
  // Ends run() after the current turn. Safe from any thread.
  void stop();
  // Destroys the tasks that have not run, while what they captured still exists.
  void drop_tasks();

 private:
  static constexpr std::size_t kScratchBytes = 256_KiB;

  struct Handover {
    EventLoop* to;
    std::vector<Task> tasks;
  };

  enum class Rest : std::uint8_t { awake, napping, asleep };

  void wake();
  Instant wait();
  void finish_turn();

  Poller poller_;
  std::unique_ptr<char[]> scratch_ = std::make_unique_for_overwrite<char[]>(kScratchBytes);
  std::vector<std::uint64_t> random_pool_;
  TimerQueue timers_;
  PacedPoller paced_{*this, poller_};
  TaskInbox inbox_;
  std::deque<Task> posted_;
  std::deque<Task> end_of_turn_;
  std::deque<Task> flushes_;
  std::vector<Handover> handovers_;
  std::vector<Review> reviews_;
  Instant review_by_ = Instant::max();
  std::atomic<Rest> rest_ = Rest::awake;
  std::atomic<Instant> nap_until_;
  Duration rested_{};
  Instant last_look_;
  bool stopped_ = false;
};

}  // namespace th
