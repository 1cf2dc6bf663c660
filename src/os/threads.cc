#include "os/threads.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

namespace th {
namespace {

thread_local bool lowered_priority = false;

// Their handlers must not run on a guest's stack.
void leave_stop_signals_to_others() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

WorkerPool::WorkerPool(EventLoop& loop, std::string name, unsigned most_threads, int niceness)
    : loop_(loop), name_(std::move(name)), most_threads_(most_threads), niceness_(niceness) {
  sem_init(&waiting_tasks_, 0, 0);
}

WorkerPool::~WorkerPool() {
  stop();
  sem_destroy(&waiting_tasks_);
}

void WorkerPool::post(Task task) {
  const unsigned wanted = std::min(++unfinished_, most_threads_);
  inbox_.push(std::move(task));
  sem_post(&waiting_tasks_);
  for (unsigned count = thread_count_.load(); count < wanted;) {
    if (!thread_count_.compare_exchange_weak(count, count + 1)) continue;
    return lowered_priority ? loop_.post([this] { start_thread(); }) : start_thread();
  }
}

void WorkerPool::start_thread() {
  const std::lock_guard lock(threads_mutex_);
  if (!stopping_) threads_.emplace_back([this] { work(); });
}

void WorkerPool::work() {
  pthread_setname_np(pthread_self(), name_.c_str());
  leave_stop_signals_to_others();
  lowered_priority = niceness_ > 0;
  // On Linux each thread has a niceness of its own.
  if (lowered_priority) setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness_);
  while (TEMP_FAILURE_RETRY(sem_wait(&waiting_tasks_)) == 0 && !stopping_) {
    std::unique_lock lock(queue_mutex_);
    if (queue_.empty()) inbox_.move_to(queue_);
    Task task = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    task();
    --unfinished_;
  }
}

void WorkerPool::stop() {
  std::unique_lock lock(threads_mutex_);
  stopping_ = true;
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  for (std::size_t i = 0; i < threads.size(); ++i) sem_post(&waiting_tasks_);
  for (std::thread& thread : threads) thread.join();
  inbox_.move_to(queue_);
  queue_.clear();
}

ThreadPools::ThreadPools(EventLoop& loop, unsigned cores) : cores_(cores) {
  const auto add = [&](Pool pool, const char* name, unsigned spare_threads, int niceness) {
    pools_[std::to_underlying(pool)] = std::make_unique<WorkerPool>(loop, name, width(pool) + spare_threads, niceness);
  };
  add(Pool::log, "log", 0, 0);
  add(Pool::apply, "apply", 2, 0);
  add(Pool::storage, "storage", 2, 5);
  add(Pool::request, "request", 2, 7);
  add(Pool::scan, "scan", 2, 10);
}

unsigned ThreadPools::width(Pool pool) const {
  switch (pool) {
    case Pool::log:
      return 1;
    case Pool::apply:
    case Pool::storage:
      return std::clamp(cores_ / 2, 1U, 8U);
    case Pool::request:
    case Pool::scan:
      return cores_;
  }
  return 1;
}

// Twice, since a running task may post to a pool that has already stopped.
void ThreadPools::stop() {
  for (int round = 0; round < 2; ++round) {
    for (const auto& pool : pools_) pool->stop();
  }
}

IoThreads::IoThreads(EventLoop& main, unsigned count) : main_(main) {
  for (unsigned i = 0; i < count; ++i) {
    EventLoop* const loop = own_.emplace_back(std::make_unique<EventLoop>()).get();
    loops_.push_back(loop);
    threads_.emplace_back([loop] {
      pthread_setname_np(pthread_self(), "io");
      loop->run();
    });
  }
  if (loops_.empty()) loops_.push_back(&main);
}

unsigned IoThreads::count_for(unsigned cores) { return cores < 4 ? 0 : std::min(cores / 2, 6U); }

void IoThreads::stop() {
  for (const auto& loop : own_) loop->stop();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  for (const auto& loop : own_) loop->drop_tasks();
}

unsigned available_cores() {
  cpu_set_t allowed;
  unsigned cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : std::thread::hardware_concurrency();
  std::uint64_t quota_us = 0;
  std::uint64_t period_us = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota_us >> period_us && period_us > 0) {
    cores = std::min<std::uint64_t>(cores, (quota_us + period_us - 1) / period_us);
  }
  return std::max(cores, 1U);
}

}  // namespace th
