#pragma once

#include <rocksdb/listener.h>

#include <atomic>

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

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override;

 private:
  std::atomic<bool> failed_ = false;  // Since the last review.
  bool waived_ = false;
  bool applied_ = true;
};

}  // namespace th
