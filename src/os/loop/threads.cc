#include "os/loop/threads.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/disk_waits.h"
#include "base/log.h"
#include "os/loop/allocator.h"

namespace th {
namespace {

// The handlers or reducers of about eighty calls, which is what one batch brings at 13,000 calls/s.
constexpr Duration kRequestPatience = 2ms;
// The results of such a batch. Two workers would only take turns in the store.
constexpr Duration kApplyPatience = 1ms;
// With one core, each wake-up of a second worker or of the loop interrupts the scan. A host's replies leave by waves,
// which are further apart than this. See journal/background-work.md.
constexpr Duration kLoneCorePatience = 8ms;
// One task of a serial pool may work through many others, and go on for as long as calls queue.
constexpr Duration kLongestPatience = 100ms;
// The longest that a busy worker's results wait for the loop, unless its pool has more patience.
constexpr Duration kNap = 2ms;

thread_local bool lowered_priority = false;

// Their handlers must not run on a guest's stack.
void leave_stop_signals_to_others() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void set_up_thread(const char* name, int niceness) {
  pthread_setname_np(pthread_self(), name);
  join_an_arena();
  leave_stop_signals_to_others();
  lowered_priority = niceness > 0;
  // On Linux each thread has a niceness of its own.
  if (lowered_priority) setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness);
}

}  // namespace

WorkerPool::WorkerPool(EventLoop& loop, std::string name, unsigned most_threads, int niceness, Patience patience)
    : loop_(loop),
      name_(std::move(name)),
      most_threads_(most_threads),
      niceness_(niceness),
      patience_(patience),
      beds_(most_threads) {
  for (Bed& bed : beds_) sem_init(&bed.wake_up, 0, 0);
  state_ = State{.threads = 1, .waking = 1};
  threads_.emplace_back([this] { work(beds_.front()); });
}

WorkerPool::~WorkerPool() {
  stop();
  for (Bed& bed : beds_) sem_destroy(&bed.wake_up);
}

// Changes the state atomically, and calls for workers until `most_waking` are on their way or each task has one.
template <class Change>
void WorkerPool::update(unsigned most_waking, Change change, Hiring hiring) {
  unsigned to_signal = 0;
  unsigned to_start = 0;
  State next;
  for (State seen = state_.load();;) {
    next = seen;
    change(next);
    const bool left_to_loop = next.watched && !next.is_idle() && hiring != Hiring::overdue;
    const unsigned wanted = left_to_loop ? 0 : std::min<unsigned>(next.queued, most_waking);
    const unsigned missing = wanted - std::min<unsigned>(next.waking, wanted);
    to_signal = std::min<unsigned>(missing, next.sleeping);
    to_start = hiring != Hiring::without_new_threads
                   ? std::min<unsigned>(missing - to_signal, most_threads_ - next.threads)
                   : 0;
    next.sleeping -= to_signal;
    next.threads += to_start;
    next.waking += to_signal + to_start;
    if (state_.compare_exchange_weak(seen, next)) break;
  }
  for (; to_signal > 0; --to_signal) wake_one();
  for (; to_start > 0; --to_start) lowered_priority ? loop_.post([this] { start_thread(); }) : start_thread();
}

// A worker takes its bed before it counts as sleeping, so there is one to find.
void WorkerPool::wake_one() {
  for (std::size_t next = 0;; next = (next + 1) % beds_.size()) {
    if (Bed& bed = beds_[next]; bed.taken.load() && bed.taken.exchange(false)) return void(sem_post(&bed.wake_up));
  }
}

void WorkerPool::post(Task task) {
  inbox_.push(std::move(task));
  const bool on_loop = loop_.is_current();
  const bool is_patient = patience_.length != 0us && (on_loop || patience_.is_serial);
  bool starts_watch = false;
  update(is_patient && on_loop ? 0 : 1, [&](State& state) {
    ++state.queued;
    starts_watch = is_patient && !state.watched && (on_loop || !state.is_idle());
    state.watched |= starts_watch;
  });
  if (starts_watch) on_loop ? watch() : loop_.post([this] { watch(); });
}

void WorkerPool::watch() {
  hire_by_ = loop_.now() + kLongestPatience;
  loop_.after_turns([this](Instant now) { return review(now); });
}

unsigned WorkerPool::tasks() const {
  const State state = state_.load();
  return state.threads - state.sleeping - state.waking + state.queued;
}

std::optional<Instant> WorkerPool::review(Instant now) {
  if (patience_.is_serial) hire_at_ = std::max(hire_at_, std::min(progressed_at_.load() + patience_.length, hire_by_));
  if (now < hire_at_ && !state_.load().is_idle()) return hire_at_;
  bool goes_on = false;
  update(1, [&](State& state) { state.watched = goes_on = state.queued > 0; }, Hiring::overdue);
  if (!goes_on) return std::nullopt;
  hire_by_ = now + kLongestPatience;
  return hire_at_ = now + patience_.length;
}

void WorkerPool::start_thread() {
  const std::lock_guard lock(threads_mutex_);
  if (stopping_) return;
  try {
    threads_.emplace_back([this, &bed = beds_[threads_.size()]] { work(bed); });
  } catch (const std::system_error& refusal) {
    if (!std::exchange(refused_, true))
      log::warn("the pool {} goes on with {} threads, as the system refuses more: {}", name_, threads_.size(),
                refusal.what());
    // Those that it has take the work that this one was to start for.
    update(
        1,
        [](State& state) {
          --state.threads;
          --state.waking;
        },
        Hiring::without_new_threads);
  }
}

void WorkerPool::work(Bed& bed) {
  set_up_thread(name_.c_str(), niceness_);
  if (lowered_priority) EventLoop::post_patiently(std::max(kNap, patience_.length), progressed_at_);
  std::optional<DiskWaitListener> calls_another;
  if (patience_.is_serial) calls_another.emplace([this] { update(1, [](State&) {}, Hiring::overdue); });
  for (bool woken = true; !stopping_;) {
    bool claimed = false;
    update(3, [&](State& state) {
      if (woken) --state.waking;
      claimed = state.queued > 0;
      if (claimed) --state.queued;
    });
    woken = !claimed;
    if (claimed) {
      if (patience_.is_serial) progressed_at_ = loop_.now();
      take()();
    } else {
      bed.taken = true;
      update(1, [](State& state) { ++state.sleeping; });
      if (lowered_priority && (!patience_.is_serial || state_.load().is_idle())) loop_.hurry_patient_posts();
      TEMP_FAILURE_RETRY(sem_wait(&bed.wake_up));
    }
  }
}

Task WorkerPool::take() {
  const std::lock_guard lock(queue_mutex_);
  if (queue_.empty()) inbox_.move_to(queue_);
  Task task = std::move(queue_.front());
  queue_.pop_front();
  return task;
}

void WorkerPool::stop() {
  std::unique_lock lock(threads_mutex_);
  stopping_ = true;
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  for (std::size_t i = 0; i < threads.size(); ++i) sem_post(&beds_[i].wake_up);
  for (std::thread& thread : threads) thread.join();
  inbox_.move_to(queue_);
  queue_.clear();
}

ThreadPools::ThreadPools(EventLoop& loop, unsigned cores) : cores_(cores) {
  const auto add = [&](Pool pool, const char* name, unsigned spare_threads, int niceness,
                       WorkerPool::Patience patience = {}) {
    pools_[std::to_underlying(pool)] =
        std::make_unique<WorkerPool>(loop, name, width(pool) + spare_threads, niceness, patience);
  };
  add(Pool::log, "log", 0, 0);
  add(Pool::apply, "apply", 2, 0, {kApplyPatience});
  add(Pool::storage, "storage", 2, 5);
  add(Pool::request, "request", 2, 7, {kRequestPatience});
  // A lone core has four more for scans that wait for the disk.
  add(Pool::scan, "scan", cores == 1 ? 6 : 2, 10, {cores == 1 ? kLoneCorePatience : 0us, /*is_serial=*/cores == 1});
  // The two schedulers take the width and one more each, two are for copies of results, one for key files and one for
  // the scrub.
  add(Pool::spare, "spare", cores + 6, 15);
  add(Pool::archive, "archive", 255, 5);  // Its threads mostly wait, and each place that hangs keeps some.
}

unsigned ThreadPools::width(Pool pool) const {
  switch (pool) {
    case Pool::log:
    case Pool::archive:
      return 1;
    case Pool::apply:
    case Pool::storage:
      return std::clamp(cores_ / 2, 1U, 8U);
    case Pool::request:
    case Pool::scan:
    case Pool::spare:
      return cores_;
  }
  return 1;
}

bool ThreadPools::calls_fill_cores() const {
  return pools_[std::to_underlying(Pool::request)]->tasks() + pools_[std::to_underlying(Pool::scan)]->tasks() >= cores_;
}

void ThreadPools::stop_all_but(Pool spared) {
  for (const auto& pool : pools_) {
    if (pool != pools_[std::to_underlying(spared)]) pool->stop();
  }
}

// Twice, since a running task may post to a pool that has already stopped.
void ThreadPools::stop() {
  for (int round = 0; round < 2; ++round) {
    for (const auto& pool : pools_) pool->stop();
  }
}

IoThreads::IoThreads(EventLoop& main, unsigned count) : main_(main) {
  while (loops_.size() < count) loops_.push_back(start_loop("io", 0));
  if (loops_.empty()) loops_.push_back(&main);
}

const std::vector<EventLoop*>& IoThreads::handshake_loops() {
  while (handshake_loops_.size() < (loops_.size() + 1) / 2) handshake_loops_.push_back(start_loop("handshake", 5));
  return handshake_loops_;
}

EventLoop* IoThreads::start_loop(const char* name, int niceness) {
  EventLoop* const loop = own_.emplace_back(std::make_unique<EventLoop>()).get();
  threads_.emplace_back([=] {
    set_up_thread(name, niceness);
    loop->run();
  });
  return loop;
}

unsigned IoThreads::count_for(unsigned cores, bool is_gateway) {
  return std::clamp(cores / 4, is_gateway && cores > 1 ? 1U : 0U, 6U);
}

void IoThreads::stop() {
  for (const auto& loop : own_) loop->stop();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  for (const auto& loop : own_) loop->drop_tasks();
}

}  // namespace th
