#include "os/disk/rocks_stalls.h"

#include <rocksdb/db.h>

namespace th {
namespace {

constexpr int kNever = 1 << 30;
constexpr std::chrono::seconds kRest{5};

bool is_behind(rocksdb::DB& database) {
  std::string files;
  return database.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &files) &&
         std::stoi(files) >= RocksStalls::kFilesToCompact;
}

}  // namespace

void RocksStalls::review(rocksdb::DB& database) {
  const bool failed = failed_.exchange(false);
  if (failed) rest_until_ = std::chrono::steady_clock::now() + kRest;
  const bool waive = (failed || waived_) && is_behind(database);
  if (std::exchange(waived_, waive) == waive && applied_) return;
  applied_ = database
                 .SetOptions({{"level0_slowdown_writes_trigger", std::to_string(waive ? kNever : kFilesToSlow)},
                              {"level0_stop_writes_trigger", std::to_string(waive ? kNever : kFilesToStop)}})
                 .ok();
}

// Options cannot be set here: that waits for a stalled write, which waits for this compaction to end.
void RocksStalls::OnCompactionCompleted(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& job) {
  if (!job.status.ok()) failed_ = true;
}

}  // namespace th
