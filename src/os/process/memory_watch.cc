#include "os/process/memory_watch.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>

#include "base/memory_account.h"
#include "os/loop/allocator.h"

namespace th {
namespace {

// A core touches new pages at about 2 GB/s, so it takes this long to use up the eighth of 256 MiB that is kept free.
constexpr Duration kShortestPause = 15ms;
constexpr Duration kLongestPause = 100ms;

}  // namespace

std::uint64_t resident_bytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * getpagesize();
}

void MemoryWatch::set_bound(std::uint64_t memory_bytes) {
  fit_arenas_to(memory_bytes);
  MemoryAccount::of_process().set_bound(memory_bytes, give_back_freed_pages);
}

MemoryWatch::MemoryWatch(std::uint64_t memory_bytes, Metrics& metrics) {
  auto& leased = metrics.gauge("memory_leased_bytes", "Memory held by running functions, grouped scans and tallies.");
  auto& refusals = metrics.counter("memory_refusals_total", "Times that such work had to wait or was refused.");
  thread_ = std::jthread([memory_bytes, &leased, &refusals](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "memory");
    MemoryAccount& account = MemoryAccount::of_process();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    auto stock_due = std::chrono::steady_clock::now();
    for (std::condition_variable_any never; !stop.stop_requested();) {
      if (const auto now = std::chrono::steady_clock::now(); now >= stock_due) {
        stock_due = now + 1s;
        account.take_stock();
      }
      // A sanitizer's own memory is no fault of the caches.
      account.review([] { return has_jemalloc() ? resident_bytes() : 0; });
      leased.Set(static_cast<double>(account.leased_bytes()));
      refusals.Increment(static_cast<double>(account.refusals()) - refusals.Value());
      const std::uint64_t resident = resident_bytes();
      const std::uint64_t aim = memory_bytes - memory_bytes / 8;
      const bool has_work = has_jemalloc() && account.leased_bytes() > memory_bytes / 16;
      set_room_beside_work(has_work ? aim - std::min(aim, resident) : UINT64_MAX);
      never.wait_for(lock, stop, resident > memory_bytes / 2 ? kShortestPause : kLongestPause, [] { return false; });
    }
  });
}

}  // namespace th
