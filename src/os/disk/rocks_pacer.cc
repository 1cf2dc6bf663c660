#include "os/disk/rocks_pacer.h"

#include <rocksdb/listener.h>
#include <rocksdb/rate_limiter.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "base/background.h"

namespace th {
namespace {

// Flushes run as Pool::storage does, and compactions as scans do.
constexpr int kNicenessStep = 5;

// A job runs on one thread, from the first of these calls to the second.
class Jobs final : public rocksdb::EventListener {
 public:
  void OnCompactionBegin(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& job) override {
    work().reset();
    if (job.compaction_reason != rocksdb::CompactionReason::kManualCompaction) work().emplace();
  }
  void OnCompactionCompleted(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& /*job*/) override {
    work().reset();
  }

 private:
  static std::optional<BackgroundWork>& work() {
    thread_local std::optional<BackgroundWork> work;
    return work;
  }
};

// It limits no rate. RocksDB calls it before each write to a table file, with no lock held.
class Writes final : public rocksdb::RateLimiter {
 public:
  using RateLimiter::Request;
  void Request(std::int64_t /*bytes*/, rocksdb::Env::IOPriority priority, rocksdb::Statistics* /*stats*/) override {
    if (priority == rocksdb::Env::IO_LOW) BackgroundWork::give_way();
  }

  std::int64_t GetSingleBurstBytes() const override { return 1_MiB; }
  void SetBytesPerSecond(std::int64_t /*bytes_per_second*/) override {}
  std::int64_t GetBytesPerSecond() const override { return 0; }
  std::int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
  std::int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
};

}  // namespace

// On Linux each thread has a niceness of its own, which it hands on and cannot take back.
void start_rocks_threads(int for_compactions) {
  std::thread([=] {
    std::ignore = nice(kNicenessStep);  // NOLINT(concurrency-mt-unsafe)
    rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(1, rocksdb::Env::HIGH);
    std::ignore = nice(kNicenessStep);  // NOLINT(concurrency-mt-unsafe)
    rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(for_compactions, rocksdb::Env::LOW);
  }).join();
}

void compact_in_the_background(rocksdb::Options& options) {
  options.listeners.push_back(std::make_shared<Jobs>());
  options.rate_limiter = std::make_shared<Writes>();
}

}  // namespace th
