#include "os/rocks_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>

#include <mutex>

#include "base/check.h"
#include "base/log.h"
#include "os/posix_files.h"

#if __has_feature(thread_sanitizer)
// Debian's RocksDB is not instrumented, so ThreadSanitizer sees its memory accesses but not its atomics.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so\n"; }
#endif

namespace th {
namespace {

rocksdb::BlockBasedTableOptions table_options(const Limits& limits) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(limits.result_cache_bytes);
  // Nearly every look-up is for a new key. Filters answer those, and are partitioned so that the cache bounds them.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.checksum = rocksdb::kXXH3;
  return table;
}

rocksdb::Options database_options(const Limits& limits) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options(limits)));
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  // A stalled write stalls every call of the group, and checkpoints make many small files. Leave room for both.
  options.write_buffer_size = 16_MiB;
  options.max_write_buffer_number = 8;
  options.level0_file_num_compaction_trigger = 8;
  options.level0_slowdown_writes_trigger = 48;
  options.level0_stop_writes_trigger = 96;
  options.max_background_jobs = 3;
  options.enable_write_thread_adaptive_yield = false;  // It spins, on cores that guests want.
  options.bytes_per_sync = 1_MiB;                      // So that a compaction's sync does not hold up the log's.
  options.max_open_files = 1024;
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = 1_MiB;
  options.keep_log_file_num = 2;
  options.max_manifest_file_size = 16_MiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::Status write_batch(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const rocksdb::Status status = database.Write(options, &batch);
  // After a failed flush, RocksDB refuses writes until it is told to try again.
  return status.IsIOError() && database.Resume().ok() ? database.Write(options, &batch) : status;
}

// An iterator of RocksDB 7.8 that heeds erased ranges can pass over a file that it cannot read, and still report
// success. So the keys come from one that ignores those ranges. The other only spares a look-up for each key that is
// not erased.
rocksdb::Status scan_range(rocksdb::DB& database, rocksdb::Slice from, rocksdb::Slice to,
                           Fn<bool(std::string_view key, std::string_view value)>& visit) {
  rocksdb::ManagedSnapshot instant(&database);
  rocksdb::ReadOptions options;
  options.snapshot = instant.snapshot();
  options.iterate_upper_bound = &to;
  options.fill_cache = false;
  rocksdb::ReadOptions with_erased = options;
  with_erased.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> all(database.NewIterator(with_erased));
  const std::unique_ptr<rocksdb::Iterator> kept(database.NewIterator(options));
  kept->Seek(from);
  for (all->Seek(from); all->Valid(); all->Next()) {
    while (kept->Valid() && kept->key().compare(all->key()) < 0) kept->Next();
    if (!kept->Valid() || kept->key() != all->key()) {
      Bytes value;
      rocksdb::Status found = database.Get(options, all->key(), &value);
      if (found.IsNotFound()) continue;
      if (!found.ok()) return found;
    }
    if (!visit(all->key().ToStringView(), all->value().ToStringView())) break;
  }
  return all->status();
}

bool is_damage(const rocksdb::Status& status) { return status.IsCorruption() || status.IsPathNotFound(); }

Result<> to_result(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const Code code = is_damage(status) ? Code::corrupt : status.IsNoSpace() ? Code::disk_full : Code::io;
  return fail(code, "result_store", "the result store failed: {}", status.ToString());
}

}  // namespace

RocksStore::RocksStore(std::filesystem::path folder, const Limits& limits)
    : folder_(std::move(folder)), limits_(limits) {}

RocksStore::~RocksStore() = default;

template <class Action>
Result<> RocksStore::with_database(IfAbsent if_absent, Action action) {
  std::shared_lock reading(mutex_);
  while (!database_) {
    if (absent_ && if_absent == IfAbsent::skip) return {};
    reading.unlock();
    TH_TRY(open(if_absent));
    reading.lock();
  }
  const rocksdb::Status status = action(*database_);
  if (!is_damage(status)) return to_result(status);
  const std::uint64_t damaged = opened_count_;
  reading.unlock();
  const std::lock_guard writing(mutex_);
  if (database_ && opened_count_ == damaged) TH_TRY(set_aside(status));
  return to_result(status);
}

Result<> RocksStore::open(IfAbsent if_absent) {
  const std::lock_guard writing(mutex_);
  if (database_) return {};
  std::error_code error;
  absent_ = !std::filesystem::exists(folder_, error) && !error;
  if (absent_ && if_absent == IfAbsent::skip) return {};
  absent_ = false;
  TH_TRY(PosixFiles(folder_.parent_path()).make_folder(folder_.filename()));

  rocksdb::DB* opened = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(database_options(limits_), folder_, &opened);
  database_.reset(opened);
  ++opened_count_;
  // Without its CURRENT file, a database's other files make it an invalid argument.
  return is_damage(status) || status.IsInvalidArgument() ? set_aside(status) : to_result(status);
}

Result<> RocksStore::set_aside(const rocksdb::Status& cause) {
  const std::string name = folder_.filename();
  log::error("the result store is damaged, and moves to {}.damaged: {}", folder_.string(), cause.ToString());
  database_.reset();
  PosixFiles parent(folder_.parent_path());
  Result<> moved = parent.remove(name + ".damaged");
  if (moved) moved = parent.rename(name, name + ".damaged");
  // Opened again it would lack its newest writes, and nobody would know.
  if (!moved) moved = parent.remove(name);
  TH_CHECK(moved.has_value());
  return parent.sync_folder("");
}

Result<std::optional<Bytes>> RocksStore::get(std::string_view key) {
  std::optional<Bytes> found;
  TH_TRY(with_database(IfAbsent::skip, [&](rocksdb::DB& database) {
    Bytes value;
    const rocksdb::Status status = database.Get({}, key, &value);
    if (status.ok()) found = std::move(value);
    return status.IsNotFound() ? rocksdb::Status() : status;
  }));
  return found;
}

Result<> RocksStore::write(const std::vector<Change>& batch) {
  rocksdb::WriteBatch changes;
  for (const auto& [key, value] : batch) TH_TRY(to_result(value ? changes.Put(key, *value) : changes.Delete(key)));
  return with_database(IfAbsent::create, [&](rocksdb::DB& database) { return write_batch(database, changes); });
}

Result<> RocksStore::scan(std::string_view from, std::string_view to,
                          Fn<bool(std::string_view key, std::string_view value)> visit) {
  return with_database(IfAbsent::skip, [&](rocksdb::DB& database) { return scan_range(database, from, to, visit); });
}

Result<> RocksStore::erase_range(std::string_view from, std::string_view to) {
  rocksdb::WriteBatch changes;
  TH_TRY(to_result(changes.DeleteRange(from, to)));
  return with_database(IfAbsent::skip, [&](rocksdb::DB& database) { return write_batch(database, changes); });
}

Result<> RocksStore::flush() {
  return with_database(IfAbsent::skip, [](rocksdb::DB& database) {
    const rocksdb::Status status = database.Flush({});
    return status.IsIOError() && database.Resume().ok() ? database.Flush({}) : status;
  });
}

}  // namespace th
