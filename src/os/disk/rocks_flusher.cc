#include "os/disk/rocks_flusher.h"

#include <rocksdb/db.h>

#include "os/disk/rocks_faults.h"

namespace th {
namespace {

using Properties = rocksdb::DB::Properties;

constexpr std::chrono::milliseconds kBetweenLooks{50};

bool is_zero(rocksdb::DB& database, const std::string& property) {
  std::uint64_t value = 0;
  return database.GetIntProperty(property, &value) && value == 0;
}

// A write moves from the first to the second, so they are read in this order.
bool has_nothing_in_memory(rocksdb::DB& database) {
  return is_zero(database, Properties::kNumEntriesActiveMemTable) &&
         is_zero(database, Properties::kNumImmutableMemTable);
}

}  // namespace

rocksdb::Status RocksFlusher::flush(rocksdb::DB& database) {
  const rocksdb::SequenceNumber last = database.GetLatestSequenceNumber();
  return flush_or_resume(database, [&] { return flush_through(database, last); });
}

// If the work ends short of the write, the next Flush() gives its error, or starts it again.
rocksdb::Status RocksFlusher::flush_through(rocksdb::DB& database, rocksdb::SequenceNumber last) {
  while (true) {
    rocksdb::Status started = database.Flush({});
    if (!started.ok() || has_nothing_in_memory(database)) return started;
    for (bool running = true; running; running = !is_zero(database, Properties::kNumRunningFlushes)) {
      if (reaches(last)) return {};
    }
  }
}

bool RocksFlusher::reaches(rocksdb::SequenceNumber last) {
  std::unique_lock lock(mutex_);
  return advanced_.wait_for(lock, kBetweenLooks, [&] { return in_files_ >= last; });
}

void RocksFlusher::OnFlushCompleted(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& job) {
  const std::lock_guard lock(mutex_);
  in_files_ = std::max(in_files_, job.largest_seqno);
  advanced_.notify_all();
}

}  // namespace th
