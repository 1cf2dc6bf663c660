#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "env/executor.h"
#include "os/loop/event_loop.h"

namespace th {

// Threads that take tasks in order. The first starts with the pool, so that there is always one. Another is started
// only when the others are busy, and if the system allows it. Safe from any thread.
//
// Waking a thread costs more than most tasks, and the loop is the scarce thread. So post() wakes a worker only if none
// is already on its way, and workers wake each other for what is still queued. The same few are always woken first,
// so that their caches stay warm.
//
// A pool with *patience* is for tasks that are mostly far shorter than a wake-up. Say a turn of the loop posts the
// merges of twenty calls. It then wakes one worker, which does them all and wakes the loop once. Another worker is
// woken only each time that the patience has run out with tasks still queued.
//
// On a lone core a second worker only takes turns with the first, and each turn wakes the loop. So there a pool may be
// *serial*: the patience starts again with each result that is posted to the loop, whoever has posted the tasks, and a
// worker that must wait for the disk calls for another at once. See journal/host-profile.md.
class WorkerPool {
 public:
  struct Patience {
    Duration length;
    bool is_serial;
  };

  // `niceness` is added to the process's. Threads inherit their starter's priority and cannot raise it, so `loop`
  // starts those that workers ask for.
  WorkerPool(EventLoop& loop, std::string name, unsigned most_threads, int niceness, Patience patience = {});
  ~WorkerPool();

  void post(Task task);
  // About how many are running or queued.
  unsigned tasks() const;
  // Waits for the running tasks, and destroys the rest without running them.
  void stop();

 private:
  struct alignas(8) State {
    std::uint64_t queued : 27 = 0;
    std::uint64_t watched : 1 = 0;  // The loop will see to it that the queued tasks get more workers.
    std::uint64_t threads : 12 = 0;
    std::uint64_t sleeping : 12 = 0;
    std::uint64_t waking : 12 = 0;  // Signalled or started, and not yet running.

    bool is_idle() const { return sleeping == threads; }
  };
  struct Bed {
    std::atomic<bool> taken = false;
    sem_t wake_up{};
  };
  enum class Hiring : std::uint8_t { usual, overdue, without_new_threads };

  template <class Change>
  void update(unsigned most_waking, Change change, Hiring hiring = Hiring::usual);
  void watch();
  std::optional<Instant> review(Instant now);
  void wake_one();
  void start_thread();
  void work(Bed& bed);
  Task take();

  EventLoop& loop_;
  const std::string name_;
  const unsigned most_threads_;
  const int niceness_;
  const Patience patience_;
  // These two for the loop thread only.
  Instant hire_at_;
  Instant hire_by_;  // Even if results keep coming.
  std::atomic<Instant> progressed_at_;

  TaskInbox inbox_;
  std::vector<Bed> beds_;  // One for each thread.
  std::atomic<State> state_;
  std::atomic<bool> stopping_ = false;

  std::mutex queue_mutex_;  // Taken by this pool's workers only.
  std::deque<Task> queue_;
  std::mutex threads_mutex_;
  std::vector<std::thread> threads_;
  bool refused_ = false;
};

// The real Executor. Each pool but the log's has at least two threads more than its width, so that a guest that spins
// until its budget ends, or a long compaction, does not hold up a node with one core.
class ThreadPools final : public Executor {
 public:
  ThreadPools(EventLoop& loop, unsigned cores);

  void post(Pool pool, Task task) override { pools_[std::to_underlying(pool)]->post(std::move(task)); }
  unsigned width(Pool pool) const override;
  // Whether calls have a task for every core.
  bool calls_fill_cores() const;
  void stop(Pool pool) { pools_[std::to_underlying(pool)]->stop(); }
  void stop_all_but(Pool spared);
  void stop();

 private:
  unsigned cores_;
  std::array<std::unique_ptr<WorkerPool>, 7> pools_;
};

// The loops that serve sockets. A small node has none of its own: hopping threads would cost more than it saves.
class IoThreads {
 public:
  IoThreads(EventLoop& main, unsigned count);
  ~IoThreads() { stop(); }

  // A gateway has one from two cores on, or a storm's refusals would fill its loop. See journal/admission.md.
  static unsigned count_for(unsigned cores, bool is_gateway);

  EventLoop& main() { return main_; }
  // The IO loops, or the main loop alone.
  const std::vector<EventLoop*>& loops() const { return loops_; }
  bool has_threads() const { return loops_.front() != &main_; }
  // Each of loops() in turn. Safe from any thread.
  EventLoop& next() { return *loops_[turn_.fetch_add(1, std::memory_order_relaxed) % loops_.size()]; }
  // Loops of lower priority, for TLS handshakes. The first call starts them. Main loop only.
  const std::vector<EventLoop*>& handshake_loops();
  // Ends the threads. Their loops stay, for the sockets that are still to be destroyed.
  void stop();

 private:
  EventLoop* start_loop(const char* name, int niceness);

  EventLoop& main_;
  std::vector<std::unique_ptr<EventLoop>> own_;
  std::vector<EventLoop*> loops_;
  std::vector<EventLoop*> handshake_loops_;
  std::vector<std::thread> threads_;
  std::atomic<std::size_t> turn_ = 0;
};

}  // namespace th
