#pragma once

#include <rocksdb/listener.h>

#include <atomic>
#include <chrono>

namespace th {

// RocksDB holds up writes and flushes while level 0 has many files, so that compactions catch up. Those that the disk
// refuses never would. So after a failed compaction nothing is held up, until level 0 is small again.
class RocksStalls final : public rocksdb::EventListener {
 public:
  static constexpr int kFilesToCompact = 8;
  static constexpr int kFilesToSlow = 48;
  static constexpr int kFilesToStop = 96;

  // For the database among whose listeners it is, before each flush. One thread at a time.
  void review(rocksdb::DB& database);
  // RocksDB repeats a failed compaction without end, and Resume() waits until none is left. So they pause for a while.
  bool wants_rest() const { return std::chrono::steady_clock::now() < rest_until_; }

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;

 private:
  std::atomic<bool> failed_ = false;  // Since the last review.
  std::chrono::steady_clock::time_point rest_until_;
  bool waived_ = false;
  bool applied_ = true;
};

}  // namespace th
