#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "base/limits.h"
#include "env/key_value.h"
#include "os/disk/refused_files.h"

namespace rocksdb {
class DB;
class Status;
}  // namespace rocksdb

namespace th {

class RocksFlusher;
class RocksHistory;
class RocksStalls;

// The real KeyValueStore: RocksDB without its write-ahead log, since the Raft log already holds every change.
//
// It is created by the first write, so a node without results pays nothing. A call that meets damage fails with
// Code::corrupt and moves the whole database to "<folder>.damaged". The store is then empty, and its users must notice.
// A read that the disk refuses moves nothing, and only makes the store suspect.
//
// A compaction writes its output before it deletes its input, so compactions pause while that might not fit on the
// disk. reclaim() then rewrites one file at a time, and so needs no more room than what is alive in one file.
class RocksStore final : public KeyValueStore {
 public:
  RocksStore(std::filesystem::path folder, const Limits& limits);
  ~RocksStore() override;

  Result<std::optional<Bytes>> get(std::string_view key) override;
  Result<> write(const std::vector<Change>& batch) override;
  Result<> scan_ranges(NextRange next, Visit visit) override;
  Result<> erase_range(std::string_view from, std::string_view to) override;
  std::uint64_t removals() const override { return removals_; }
  Result<> flush() override;
  Result<> reclaim(std::string_view from, std::string_view to) override;
  Result<> forget_history(const std::vector<Bytes>& prefixes) override;
  bool is_suspect() const override { return refused_.any(); }
  bool has_bad_sector() override { return refused_.reread(); }
  std::optional<CheckedFile> check_file_before(std::uint64_t number) override;
  Result<> set_aside() override;
  Result<> scan_set_aside(const Range& range, Visit visit) override;
  Size size() override;
  bool read_delay_exceeds(std::chrono::microseconds limit) const override;

  // For a node that stops. Ends the rewriting of files, which may take minutes, and fails every later one.
  void interrupt();

 private:
  class DeadRanges;
  enum class IfAbsent : std::uint8_t { skip, create };

  template <class Action>
  Result<> with_database(IfAbsent if_absent, Action action);
  Result<> open(IfAbsent if_absent);
  // With `mutex_` held.
  Result<> move_away(std::string_view cause);
  void await_scans();
  std::uint64_t free_bytes() const;
  // Returns whether they are paused.
  bool pace_compactions(rocksdb::DB& database);
  rocksdb::Status rewrite_dead(rocksdb::DB& database);

  const std::filesystem::path folder_;
  const Limits& limits_;
  RefusedFiles refused_{folder_};
  std::shared_mutex mutex_;  // Exclusive to open or close.
  std::unique_ptr<rocksdb::DB> database_;
  std::shared_ptr<RocksFlusher> flusher_;  // Of `database_`, like the next two.
  std::shared_ptr<RocksStalls> stalls_;
  std::unique_ptr<RocksHistory> history_;  // Guarded by `reclaim_mutex_`.
  bool absent_ = false;
  std::optional<Error> refusal_;  // Of the last attempt to open, which stands while the store is suspect.
  std::uint64_t opened_count_ = 0;
  std::atomic<std::uint64_t> removals_ = 0;

  std::mutex pacing_mutex_;
  std::optional<bool> compactions_paused_;          // Empty if that is not known.
  std::atomic<std::uint64_t> unpaced_bytes_ = 0;    // Written since pace_compactions().
  std::shared_mutex scans_mutex_;                   // Shared by the running scans.
  std::mutex reclaim_mutex_;                        // Held through each manual compaction.
  const std::shared_ptr<DeadRanges> dead_;          // Guarded by `reclaim_mutex_`.
  std::atomic<std::uint64_t> rewriting_bytes_ = 0;  // The most that the running rewrite may write.
};

}  // namespace th
