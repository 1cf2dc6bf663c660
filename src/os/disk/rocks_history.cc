#include "os/disk/rocks_history.h"

#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <map>

#include "os/disk/rocks_faults.h"

namespace th {
namespace {

using Files = std::map<std::string, rocksdb::LiveFileMetaData>;  // By path.

Files live_files(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> listed;
  database.GetLiveFilesMetaData(&listed);
  Files files;
  for (const rocksdb::LiveFileMetaData& file : listed) files.emplace(file.db_path + file.name, file);
  return files;
}

bool spans(const rocksdb::LiveFileMetaData& file, std::string_view first, std::string_view last) {
  return file.smallestkey <= last && first <= file.largestkey;
}

// Whether a file in the range may hold a change up to this one that has yet to meet what it replaced. When they meet,
// in the last level, RocksDB drops the older and sets the number of the other to zero.
bool has_history(const Files& files, std::string_view first, std::string_view last, rocksdb::SequenceNumber through) {
  return std::ranges::any_of(files, [&](const auto& named) {
    const rocksdb::LiveFileMetaData& file = named.second;
    return spans(file, first, last) && file.largest_seqno != 0 && file.smallest_seqno <= through;
  });
}

// A compaction of a range may pass over a file only if that has no value in the range.
rocksdb::Status check_passed_over(rocksdb::DB& database, const std::string& path, const Bytes& prefix) {
  rocksdb::SstFileReader reader(database.GetOptions());
  if (rocksdb::Status opened = reader.Open(path); !opened.ok())
    return live_files(database).contains(path) ? opened : rocksdb::Status();
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> values(reader.NewIterator(options));
  values->Seek(prefix);
  if (!values->Valid() || !values->key().starts_with(prefix)) return values->status();
  return rocksdb::Status::TryAgain("a compaction has passed over", path);
}

}  // namespace

// A compaction for one prefix rewrites whole files, and so mostly does the work of many.
rocksdb::Status RocksHistory::rewrite(rocksdb::DB& database, const std::vector<Bytes>& prefixes) {
  const rocksdb::SequenceNumber through = database.GetLatestSequenceNumber();
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  Files files = live_files(database);
  for (const Bytes& prefix : prefixes) {
    const Bytes beyond = prefix + '\xff';
    if (!has_history(files, prefix, beyond, through)) continue;
    const rocksdb::Slice first(prefix);
    const rocksdb::Slice last(beyond);
    rocksdb::Status status = flush_or_resume(database, [&] { return database.CompactRange(options, &first, &last); });
    for (const auto& [path, file] : std::exchange(files, live_files(database))) {
      if (!files.contains(path)) {
        replaced_.insert(path);
      } else if (status.ok() && spans(file, prefix, beyond)) {
        status = check_passed_over(database, path, prefix);
      }
    }
    if (!status.ok()) return status;
  }
  return {};
}

rocksdb::Status RocksHistory::check_deleted(rocksdb::DB& database) {
  const auto any_left = [&] {
    std::erase_if(replaced_, [&](const std::string& path) { return database.GetEnv()->FileExists(path).IsNotFound(); });
    return !replaced_.empty();
  };
  if (!any_left()) return {};
  // This has RocksDB look through its folder. By itself, it repeats a deletion that failed only after hours.
  rocksdb::Status status = database.DisableFileDeletions();
  if (status.ok()) status = database.EnableFileDeletions(/*force=*/false);
  return status.ok() && any_left() ? rocksdb::Status::TryAgain("a file is not yet deleted", *replaced_.begin())
                                   : status;
}

}  // namespace th
