#pragma once

#include <rocksdb/listener.h>

#include <condition_variable>
#include <mutex>

namespace th {

// Flushes the database among whose listeners it is. Safe from any thread.
//
// Once RocksDB 7.8 has recovered from an error of the disk, its Flush() only starts the work, and reports success. So a
// flush counts here only when the manifest lists a file with the last earlier write, or no write is left in memory.
class RocksFlusher final : public rocksdb::EventListener {
 public:
  rocksdb::Status flush(rocksdb::DB& database);

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& job) override;

 private:
  rocksdb::Status flush_through(rocksdb::DB& database, rocksdb::SequenceNumber last);
  // Waits a moment for that.
  bool reaches(rocksdb::SequenceNumber last);

  std::mutex mutex_;
  std::condition_variable advanced_;
  rocksdb::SequenceNumber in_files_ = 0;  // Flushes enter the manifest in order, so all writes up to here are durable.
};

}  // namespace th
