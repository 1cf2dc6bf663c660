#include "os/disk/rocks_store.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_partitioner.h>
#include <rocksdb/table.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <numeric>

#include "base/check.h"
#include "base/log.h"
#include "os/disk/posix_files.h"
#include "os/disk/rocks_faults.h"
#include "os/disk/rocks_flusher.h"
#include "os/disk/rocks_history.h"
#include "os/disk/rocks_pacer.h"
#include "os/disk/rocks_stalls.h"
#include "results/records.h"

#if __has_feature(thread_sanitizer)
// Debian's RocksDB is not instrumented, so ThreadSanitizer sees its memory accesses but not its atomics.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so\n"; }
#endif

namespace th {
namespace {

// The most that one compaction writes: a file of 64 MiB with the ten below it, or level 0 with the level below it.
constexpr std::uint64_t kLargestCompactionBytes = 1_GiB;
constexpr int kBackgroundJobs = 3;

// RocksDB's own logger writes to a file, and in version 7.8 it aborts on its next line once the disk has refused one.
class NodeLogger final : public rocksdb::Logger {
 public:
  NodeLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  [[gnu::format(printf, 2, 0)]] void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> line{};
    if (std::vsnprintf(line.data(), line.size(), format, arguments) > 0) log::warn("the result store: {}", line.data());
  }
};

// An insert into memory starts from the place of the last key with the same first two bytes. Most keys follow that one
// or replace it, and a search from the top waits for memory at each of twenty levels.
//
// In version 7.8 an erased range must not begin with a key that has such a hint, or it lands among the keys. So only
// keys of even length have one.
class InsertHints final : public rocksdb::SliceTransform {
 public:
  static bool covers(const rocksdb::Slice& key) { return !key.empty() && key.size() % 2 == 0; }

  const char* Name() const override { return "InsertHints"; }
  bool InDomain(const rocksdb::Slice& key) const override { return covers(key); }
  rocksdb::Slice Transform(const rocksdb::Slice& key) const override { return {key.data(), 2}; }
};

// Ends a compaction's files where a group's results begin and end. A file of nothing but new results overlaps no older
// one, so it sinks through the levels without being written again. Beside keys, it was rewritten ten times in each.
class ResultsApart final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "ResultsApart"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<Cuts>();
  }

 private:
  class Cuts final : public rocksdb::SstPartitioner {
   public:
    const char* Name() const override { return "Cuts"; }
    bool CanDoTrivialMove(const rocksdb::Slice& /*first*/, const rocksdb::Slice& /*last*/) override { return true; }
    rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& at) override {
      if (results::Keys::are_written_alike(at.prev_user_key->ToStringView(), at.current_user_key->ToStringView()))
        return rocksdb::kNotRequired;
      is_large_ = is_large_ || at.current_output_file_size >= kLeastBytes;
      return is_large_ ? rocksdb::kRequired : rocksdb::kNotRequired;
    }

   private:
    static constexpr std::uint64_t kLeastBytes = 256_KiB;  // Less is rewritten sooner than 48 files are synced.

    bool is_large_ = false;
  };
};

rocksdb::Status add_erasure(rocksdb::WriteBatch& batch, rocksdb::Slice from, rocksdb::Slice to) {
  if (from.compare(to) >= 0) return {};
  if (!InsertHints::covers(from)) return batch.DeleteRange(from, to);
  const rocksdb::Status status = batch.Delete(from);
  return status.ok() ? add_erasure(batch, from.ToString() + '\0', to) : status;
}

// Unflushed writes need room that no one has measured, so with a small reserve there are fewer of them. A flush that
// has fallen behind joins all eight buffers in one file, which must fit half of the reserve, with a margin, to be
// rewritten.
std::uint64_t write_buffer_bytes(const Limits& limits) {
  return std::clamp<std::uint64_t>(limits.disk_reserve_bytes / 24, 1_MiB, 16_MiB);
}

// A new key may be looked for in any file, and 30 days at 2,000 calls/s make 3,000. Opening one reads its index again.
// Clients may take half of the descriptors.
int most_open_files() { return static_cast<int>(std::clamp(sysconf(_SC_OPEN_MAX) / 4, 1024L, 65536L)); }

std::uint64_t property(rocksdb::DB& database, const std::string& name) {
  std::uint64_t value = 0;
  return database.GetIntProperty(name, &value) ? value : 0;
}

std::uint64_t file_bytes(rocksdb::DB& database) {
  return property(database, rocksdb::DB::Properties::kLiveSstFilesSize);
}

std::optional<rocksdb::LiveFileMetaData> newest_file_before(rocksdb::DB& database, std::uint64_t number) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::erase_if(files, [&](const auto& file) { return file.file_number >= number; });
  if (files.empty()) return std::nullopt;
  return *std::ranges::max_element(files, {}, &rocksdb::LiveFileMetaData::file_number);
}

rocksdb::BlockBasedTableOptions table_options(const Limits& limits) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(limits.result_cache_bytes);
  // Nearly every look-up is for a new key. Filters answer those, and are partitioned so that the cache bounds them.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  // With shortened keys, the size of a range would lack its last block in each file, which may be a whole large result.
  table.index_shortening = rocksdb::BlockBasedTableOptions::IndexShorteningMode::kNoShortening;
  table.checksum = rocksdb::kXXH3;
  return table;
}

rocksdb::Options database_options(const Limits& limits, RefusedFiles& refused) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options(limits)));
  options.memtable_insert_with_hint_prefix_extractor = std::make_shared<InsertHints>();
  options.allow_concurrent_memtable_write = false;  // It would ignore the hints.
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.sst_partitioner_factory = std::make_shared<ResultsApart>();
  options.max_bytes_for_level_base = 64_MiB;  // Each compaction of level 0 rewrites all of the next.
  // A stalled write stalls every call of the group, and checkpoints make many small files. Leave room for both.
  options.write_buffer_size = write_buffer_bytes(limits);
  // So that a file can be rewritten in the half of the reserve that results leave.
  options.target_file_size_base = std::clamp<std::uint64_t>(limits.disk_reserve_bytes / 4, 4_MiB, 64_MiB);
  options.max_write_buffer_number = 8;
  options.level0_file_num_compaction_trigger = RocksStalls::kFilesToCompact;
  options.level0_slowdown_writes_trigger = RocksStalls::kFilesToSlow;
  options.level0_stop_writes_trigger = RocksStalls::kFilesToStop;
  options.max_background_jobs = kBackgroundJobs;
  options.enable_write_thread_adaptive_yield = false;  // It spins, on cores that guests want.
  options.bytes_per_sync = 1_MiB;                      // So that a compaction's sync does not hold up the log's.
  options.max_open_files = most_open_files();
  options.max_file_opening_threads = 1;
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.info_log = std::make_shared<NodeLogger>();
  handle_disk_faults(options, refused);
  compact_in_the_background(options);
  options.disable_auto_compactions = true;  // Until pace_compactions() has seen room for them.
  options.max_manifest_file_size = 16_MiB;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// RocksDB's threads are shared by all databases of a process. They start with the first that is opened, and one that
// the system refuses ends the process. So an empty database in memory starts them with the node, and keeps them.
void start_shared_threads() {
  [[maybe_unused]] static rocksdb::DB* const kKeeper = [] {
    start_rocks_threads(kBackgroundJobs - 1);
    rocksdb::Options options;
    options.create_if_missing = true;
    options.env = rocksdb::NewMemEnv(rocksdb::Env::Default());
    options.info_log = std::make_shared<NodeLogger>();
    options.info_log->SetInfoLogLevel(rocksdb::FATAL_LEVEL);  // It complains that its folder is new.
    options.max_background_jobs = kBackgroundJobs;
    options.write_buffer_size = 64_KiB;
    rocksdb::DB* opened = nullptr;
    TH_CHECK(rocksdb::DB::Open(options, "/threads", &opened).ok());
    return opened;
  }();
}

rocksdb::Status write_batch(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const rocksdb::Status status = database.Write(options, &batch);
  // After a failed flush, RocksDB refuses writes until it is told to try again.
  return status.IsIOError() && resume(database) ? database.Write(options, &batch) : status;
}

// An iterator of RocksDB 7.8 that heeds erased ranges can pass over a file that it cannot read, and still report
// success. So the keys come from one that ignores those ranges. The other only spares a look-up for each key that is
// not erased.
rocksdb::Status scan_range(rocksdb::DB& database, const rocksdb::Snapshot* snapshot, rocksdb::Slice from,
                           rocksdb::Slice to, KeyValueStore::Visit& visit) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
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

// Deletes the files inside an erased range. This needs no room, but leaves those that hold anything else, and level 0.
rocksdb::Status drop_files(rocksdb::DB& database, RocksFlusher& flusher, rocksdb::Slice from, rocksdb::Slice to) {
  const std::uint64_t before_bytes = file_bytes(database);
  rocksdb::Status status =
      rocksdb::DeleteFilesInRange(&database, database.DefaultColumnFamily(), &from, &to, /*include_end=*/false);
  if (!status.ok() || file_bytes(database) == before_bytes) return status;
  // A deleted file may have held the erasure of keys in one that stays.
  rocksdb::WriteBatch again;
  status = add_erasure(again, from, to);
  if (status.ok()) status = write_batch(database, again);
  return status.ok() ? flusher.flush(database) : status;
}

}  // namespace

// The ranges given to reclaim() whose room is not yet free.
//
// A compaction drops an erased key only if the erasure is in one of its files, and no scan is older than it. So it is
// not known beforehand how much it will write. This filter drops such keys from any file that is rewritten alone.
class RocksStore::DeadRanges final : public rocksdb::CompactionFilterFactory {
 public:
  const char* Name() const override { return "DeadRanges"; }
  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& context) override {
    return context.is_manual_compaction && database != nullptr ? std::make_unique<Erased>(*this) : nullptr;
  }

  // Whether any of them has a key from `first` through `last`.
  bool overlap(std::string_view first, std::string_view last) const {
    return std::ranges::any_of(ends, [&](const auto& range) { return range.first <= last && first < range.second; });
  }

  std::map<Bytes, Bytes> ends;      // By their beginnings.
  rocksdb::DB* database = nullptr;  // Only while rewrite_dead() runs. Other manual compactions get no filter.

 private:
  class Erased final : public rocksdb::CompactionFilter {
   public:
    explicit Erased(const DeadRanges& ranges) : ranges_(ranges) {}

    const char* Name() const override { return "Erased"; }
    // A range may have been written again since, so the database has the last word. An erasure that a crash could
    // undo does not count.
    Decision FilterV2(int /*level*/, const rocksdb::Slice& key, ValueType /*type*/, const rocksdb::Slice& /*value*/,
                      std::string* /*new_value*/, std::string* skip_until) const override {
      if (!ranges_.overlap(key.ToStringView(), key.ToStringView())) return Decision::kKeep;
      rocksdb::ReadOptions options;
      options.read_tier = rocksdb::kPersistedTier;
      options.fill_cache = false;
      Bytes value;
      if (!ranges_.database->Get(options, key, &value).IsNotFound()) return Decision::kKeep;
      *skip_until = key.ToString() + '\0';
      return Decision::kRemoveAndSkipUntil;
    }

   private:
    const DeadRanges& ranges_;
  };
};

RocksStore::RocksStore(std::filesystem::path folder, const Limits& limits)
    : folder_(std::move(folder)), limits_(limits), dead_(std::make_shared<DeadRanges>()) {
  start_shared_threads();
}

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
  if (!status.ok()) refused_.note(status.ToString());
  if (!is_damage(status)) return to_result(status);
  const std::uint64_t damaged = opened_count_;
  reading.unlock();
  const std::lock_guard writing(mutex_);
  if (database_ && opened_count_ == damaged) TH_TRY(move_away(status.ToString()));
  return fail(Code::corrupt, kSetAside, "the result store failed: {}", status.ToString());
}

Result<> RocksStore::open(IfAbsent if_absent) {
  const std::lock_guard writing(mutex_);
  if (database_) return {};
  // Each attempt would take half a second, and every group makes several.
  if (refusal_ && refused_.any()) return std::unexpected(*refusal_);
  refusal_.reset();
  std::error_code error;
  absent_ = !std::filesystem::exists(folder_, error) && !error;
  if (absent_ && if_absent == IfAbsent::skip) return {};
  absent_ = false;
  TH_TRY(PosixFiles(folder_.parent_path()).make_folder(folder_.filename()));

  rocksdb::DB* opened = nullptr;
  rocksdb::Options options = database_options(limits_, refused_);
  options.compaction_filter_factory = dead_;
  options.listeners.push_back(flusher_ = std::make_shared<RocksFlusher>());
  options.listeners.push_back(stalls_ = std::make_shared<RocksStalls>());
  const rocksdb::Status status = rocksdb::DB::Open(options, folder_, &opened);
  database_.reset(opened);
  history_ = std::make_unique<RocksHistory>();
  ++opened_count_;
  compactions_paused_ = true;
  if (database_) pace_compactions(*database_);
  // Without its CURRENT file, a database's other files make it an invalid argument.
  if (is_damage(status) || status.IsInvalidArgument()) return move_away(status.ToString());
  if (status.ok()) return {};
  refused_.note(status.ToString());
  refusal_ = to_result(status).error();
  return std::unexpected(*refusal_);
}

std::optional<KeyValueStore::CheckedFile> RocksStore::check_file_before(std::uint64_t number) {
  std::optional<CheckedFile> checked;
  std::ignore = with_database(IfAbsent::skip, [&](rocksdb::DB& database) {
    const auto file = newest_file_before(database, number);
    if (!file) return rocksdb::Status();
    checked = CheckedFile{file->file_number, file->size};
    const rocksdb::Status status =
        rocksdb::VerifySstFileChecksum(database.GetOptions(), rocksdb::EnvOptions(), folder_ / file->relative_filename);
    // A compaction may have deleted it meanwhile.
    const auto still = newest_file_before(database, file->file_number + 1);
    return still && still->file_number == file->file_number ? status : rocksdb::Status();
  });
  return checked;
}

Result<> RocksStore::set_aside() {
  const std::lock_guard writing(mutex_);
  return refused_.any() ? move_away("a file cannot be read, and the other nodes hold every group") : Result<>();
}

Result<> RocksStore::scan_set_aside(const Range& range, Visit visit) {
  const std::string folder = folder_.string() + ".damaged";
  if (std::error_code error; !std::filesystem::exists(folder, error) && !error) return {};
  RefusedFiles refused(folder);
  rocksdb::Options options;
  options.paranoid_checks = false;  // A missing or cut file then fails only the scans that need it.
  options.max_open_files = 32;
  options.max_file_opening_threads = 1;
  options.info_log = std::make_shared<NodeLogger>();
  handle_disk_faults(options, refused);
  rocksdb::DB* opened = nullptr;
  TH_TRY(to_result(rocksdb::DB::OpenForReadOnly(options, folder, &opened)));
  const std::unique_ptr<rocksdb::DB> database(opened);
  return to_result(scan_range(*database, /*snapshot=*/nullptr, range.from, range.to, visit));
}

Result<> RocksStore::move_away(std::string_view cause) {
  const std::string name = folder_.filename();
  log::error("the result store is damaged, and moves to {}.damaged: {}", folder_.string(), cause);
  PosixFiles parent(folder_.parent_path());
  // It stays open if it cannot move. Opened again it would lack its newest writes, and nobody would know.
  TH_TRY(parent.remove(name + ".damaged"));
  TH_TRY(parent.rename(name, name + ".damaged"));
  database_.reset();
  ++removals_;
  refused_.clear();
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
  return with_database(IfAbsent::create, [&](rocksdb::DB& database) {
    if ((unpaced_bytes_ += changes.GetDataSize()) > write_buffer_bytes(limits_) / 2) pace_compactions(database);
    return write_batch(database, changes);
  });
}

Result<> RocksStore::scan_ranges(NextRange next, Visit visit) {
  const std::shared_lock scanning(scans_mutex_);
  return with_database(IfAbsent::skip, [&](rocksdb::DB& database) {
    rocksdb::ManagedSnapshot instant(&database);
    bool wanted = true;
    Visit visit_and_note = [&](std::string_view key, std::string_view value) { return wanted = visit(key, value); };
    while (const std::optional<Range> range = next()) {
      rocksdb::Status status = scan_range(database, instant.snapshot(), range->from, range->to, visit_and_note);
      if (!status.ok() || !wanted) return status;
    }
    return rocksdb::Status();
  });
}

Result<> RocksStore::erase_range(std::string_view from, std::string_view to) {
  rocksdb::WriteBatch changes;
  TH_TRY(to_result(add_erasure(changes, from, to)));
  const absl::Cleanup count = [this] { ++removals_; };
  return with_database(IfAbsent::skip, [&](rocksdb::DB& database) { return write_batch(database, changes); });
}

Result<> RocksStore::flush() {
  return with_database(IfAbsent::skip, [this](rocksdb::DB& database) {
    pace_compactions(database);
    return flusher_->flush(database);
  });
}

KeyValueStore::Size RocksStore::size() {
  const std::shared_lock reading(mutex_);
  if (!database_) return {};
  Size size{file_bytes(*database_), property(*database_, rocksdb::DB::Properties::kCurSizeAllMemTables)};
  size.coming_bytes += rewriting_bytes_;
  if (!pace_compactions(*database_)) {
    size.coming_bytes += std::min(size.stored_bytes, kLargestCompactionBytes);  // One may start at any moment.
    return size;
  }
  if (property(*database_, rocksdb::DB::Properties::kNumRunningCompactions) == 0) return size;
  std::vector<rocksdb::LiveFileMetaData> files;
  database_->GetLiveFilesMetaData(&files);
  for (const auto& file : files) size.coming_bytes += file.being_compacted ? file.size : 0;
  return size;
}

bool RocksStore::read_delay_exceeds(std::chrono::microseconds limit) const { return table_read_exceeds(limit); }

void RocksStore::interrupt() {
  const std::shared_lock reading(mutex_);
  if (database_) database_->DisableManualCompaction();
}

// A disk that cannot be measured counts as full.
std::uint64_t RocksStore::free_bytes() const { return PosixFiles(folder_.parent_path()).free_bytes().value_or(0); }

// While they are paused, RocksDB also holds up no write for the number of files.
bool RocksStore::pace_compactions(rocksdb::DB& database) {
  const std::lock_guard lock(pacing_mutex_);
  unpaced_bytes_ = 0;
  stalls_->review(database);
  const std::uint64_t output_bytes = std::min(file_bytes(database), kLargestCompactionBytes);
  // A small store may use the reserve, or a disk that rows have filled would leave it in ever more files.
  const bool small = output_bytes < limits_.disk_reserve_bytes / 8;
  const bool pause =
      stalls_->wants_rest() || free_bytes() < output_bytes + (small ? output_bytes : limits_.disk_reserve_bytes);
  // A change that the disk refuses may have taken effect all the same.
  if (pause != compactions_paused_) {
    const bool set = database.SetOptions({{"disable_auto_compactions", pause ? "true" : "false"}}).ok();
    compactions_paused_ = set ? std::optional(pause) : std::nullopt;
  }
  return compactions_paused_.value_or(false);
}

Result<> RocksStore::reclaim(std::string_view from, std::string_view to) {
  if (free_bytes() / 2 >= limits_.disk_reserve_bytes) return {};
  const std::lock_guard lock(reclaim_mutex_);
  dead_->ends[Bytes(from)] = to;
  const Result<> reclaimed = with_database(IfAbsent::skip, [&](rocksdb::DB& database) {
    const rocksdb::Status dropped = drop_files(database, *flusher_, from, to);
    return dropped.ok() ? rewrite_dead(database) : dropped;
  });
  if (reclaimed || reclaimed.error().code == Code::corrupt) return reclaimed;
  log::warn("expired results stay on the disk for now: {}", reclaimed.error().detail);
  return {};
}

Result<> RocksStore::forget_history(const std::vector<Bytes>& prefixes) {
  // A compaction keeps whatever a scan that began earlier could still read.
  await_scans();
  const std::lock_guard lock(reclaim_mutex_);
  TH_TRY(with_database(IfAbsent::skip, [&](rocksdb::DB& database) { return history_->rewrite(database, prefixes); }));
  await_scans();  // One that ran beside the compaction keeps the files that it replaced.
  return with_database(IfAbsent::skip, [&](rocksdb::DB& database) { return history_->check_deleted(database); });
}

void RocksStore::await_scans() { const std::lock_guard after_them(scans_mutex_); }

// Rewrites the files of the dead ranges if enough is gained, the smallest first, so that each makes room for the next.
rocksdb::Status RocksStore::rewrite_dead(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::erase_if(files, [&](const auto& file) { return !dead_->overlap(file.smallestkey, file.largestkey); });
  std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::size);
  std::uint64_t all_bytes = 0;
  for (const auto& file : files) all_bytes += file.size;

  std::vector<rocksdb::Range> ranges;
  for (const auto& [from, to] : dead_->ends) ranges.emplace_back(from, to);
  std::vector<std::uint64_t> sizes(ranges.size());
  rocksdb::Status status = database.GetApproximateSizes(ranges.data(), static_cast<int>(ranges.size()), sizes.data());
  const std::uint64_t dead_bytes = std::min(std::reduce(sizes.begin(), sizes.end()), all_bytes);
  // Inside the reserve, the share of one of the 24 result groups is worth it.
  if (dead_bytes <= all_bytes / (free_bytes() < limits_.disk_reserve_bytes ? 32 : 5)) return status;

  dead_->database = &database;
  const absl::Cleanup end_filtering = [this] { dead_->database = nullptr; };
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kLZ4Compression;
  bool all_done = true;
  for (auto file = files.begin(); file != files.end() && status.ok(); ++file) {
    const std::uint64_t output_bytes = std::min(file->size, all_bytes - dead_bytes);
    const std::uint64_t margin_bytes = std::min(output_bytes, limits_.disk_reserve_bytes / 8);
    if (free_bytes() < output_bytes + margin_bytes) return status;
    rewriting_bytes_ = output_bytes;
    status = database.CompactFiles(options, {file->name}, file->level);
    rewriting_bytes_ = 0;
    // Another compaction has the file, or has replaced it.
    if (status.IsAborted() || status.IsInvalidArgument()) {
      all_done = false;
      status = rocksdb::Status();
    }
  }
  if (status.ok() && all_done) dead_->ends.clear();
  return status;
}

}  // namespace th
