#include "results/dump.h"

#include "base/limits.h"
#include "env/disk_faults.h"
#include "replica/room.h"
#include "results/catch_up.h"

namespace th::results {
namespace {

// A full disk is a good reason for an archive, so a dump may take one part in so many of whatever is left.
constexpr std::uint64_t kShareOfAFullDisk = 16;

// The store takes one write at a time, so the publications of other groups wait for this many records: about 0.3 ms.
constexpr std::size_t kRecordsInWrite = 128;

class DumpWriter {
 public:
  DumpWriter(Env& env, const Keys& keys, const std::string& folder, const std::string& stem)
      : env_(env), progress_key_(keys.progress()), folder_(folder), stem_(stem) {}

  // Each has files of its own. They are listed in the order in which they end.
  using Series = std::uint64_t;

  Result<> add(Series series, std::string_view key, std::string_view value) {
    if (key == progress_key_) index_ = TH_TRY(decode<Progress>(value)).index;
    Bytes& pending = pending_[series];
    abi::Writer writer(pending);
    writer.put(key);
    writer.put(value);
    return pending.size() < env_.limits.result_dump_file_bytes ? Result<>() : finish_file(series);
  }

  Result<> finish() {
    while (!pending_.empty()) TH_TRY(finish_file(pending_.begin()->first));
    return {};
  }

  Result<> finish_file(Series series) {
    const auto found = pending_.extract(series);
    if (!found) return {};
    const Bytes& pending = found.mapped();
    written_bytes_ += pending.size();
    const std::uint64_t free_bytes = TH_TRY(env_.disk.free_bytes());
    const std::uint64_t left_bytes = free_bytes - std::min<std::uint64_t>(free_bytes, pending.size());
    const std::uint64_t result_bytes = env_.key_values.size().stored_bytes + written_bytes_;
    if (written_bytes_ > left_bytes / kShareOfAFullDisk &&
        replica::room_for_results(env_.limits, left_bytes, result_bytes) != replica::Room::ample)
      return fail(Code::disk_full, "disk_full", "there is no room for a copy of {} bytes of results", written_bytes_);
    files_.push_back({fmt::format("{}-{}.results", stem_, files_.size()), pending.size(), checksum(pending)});
    const auto file = TH_TRY(env_.disk.open(folder_ + "/" + files_.back().name, FileSystem::Mode::create));
    TH_TRY(file->write(0, pending));
    return file->sync();
  }

  const std::vector<CheckpointFile>& files() const { return files_; }
  LogIndex index() const { return index_; }

 private:
  Env& env_;
  const Bytes progress_key_;
  LogIndex index_;
  const std::string& folder_;
  const std::string& stem_;
  std::map<Series, Bytes> pending_;
  std::uint64_t written_bytes_ = 0;
  std::vector<CheckpointFile> files_;
};

// At the same records in every dump, so that the bases of an archive share most files. A base stores the last file of
// each group again, and a day's results at 2,000 calls/s make 14,000 files in a group.
bool ends_a_file(std::string_view key, std::string_view value, std::uint64_t usual_bytes) {
  return checksum(key) % usual_bytes < value.size();
}
constexpr std::uint64_t kUsualResultFileBytes = 256_KiB;
constexpr std::uint64_t kUsualKeyFileBytes = 1_MiB;

// Keys lie in the order of their hashes, where each new one would change a file of old ones. Apart, the files of a past
// day stay the same until its keys are forgotten. Days that lie far apart share a series, which bounds the memory.
DumpWriter::Series series_of_key(std::string_view record) {
  constexpr std::uint64_t kDayUs = Duration(24h).count();
  constexpr std::uint64_t kMostDays = 64;
  return 1 + decode<KeyRecord>(record).value_or(KeyRecord()).published.value / kDayUs % kMostDays;
}

Result<> dump_range(Env& env, const Keys& keys, DumpWriter& writer) {
  Result<> written;
  TH_TRY(env.key_values.scan(keys.begin(), keys.end(), [&](std::string_view key, std::string_view value) {
    const DumpWriter::Series series = keys.is_key_record(key) ? series_of_key(value) : 0;
    written = writer.add(series, key, value);
    // What changes with every call comes before the results, and ends with the progress.
    const bool ends = series > 0 ? ends_a_file(key, value, kUsualKeyFileBytes)
                                 : key == keys.progress() || (key.starts_with(keys.results_begin()) &&
                                                              ends_a_file(key, value, kUsualResultFileBytes));
    if (written && ends) written = writer.finish_file(series);
    return written.has_value();
  }));
  return written;
}

Result<bool> is_published_by(KeyValueStore& store, const Keys& keys, std::string_view key, std::string_view value,
                             Epoch epoch) {
  if (keys.is_key_record(key)) return TH_TRY(decode<KeyRecord>(value)).published <= epoch;
  if (keys.is_long_key_record(key)) return true;  // Only earlier releases made these.
  if (keys.is_result(key)) return TH_TRY(decode<StoredResult>(value)).published <= epoch;
  if (!keys.is_piece(key)) return false;
  const auto owner = TH_TRY(get_record<StoredResult>(store, key.substr(0, keys.result({}).size())));
  return owner && owner->published <= epoch;
}

}  // namespace

Result<DumpPage> read_dump_page(Env& env, const Keys& keys, std::string_view from, Epoch through) {
  DumpPage page;
  const auto add = [&](std::string_view key, std::string_view value) {
    abi::Writer writer(page.bytes);
    writer.put(key);
    writer.put(value);
  };
  std::vector<std::pair<Bytes, Bytes>> seen;
  std::uint64_t seen_bytes = 0;
  const auto visit = [&](std::string_view key, std::string_view value) {
    if (seen_bytes >= env.limits.transfer_chunk_bytes) {
      page.next = key;
      return false;
    }
    seen_bytes += key.size() + value.size();
    seen.emplace_back(key, value);
    return true;
  };
  TH_TRY(env.key_values.scan(std::clamp(Bytes(from), keys.begin(), keys.end()), keys.end(), visit));
  for (const auto& [key, value] : seen) {
    if (TH_TRY(is_published_by(env.key_values, keys, key, value, through))) add(key, value);
  }
  if (!page.next.empty()) return page;
  // Last, so that they account for every key whose result has expired since it was read.
  for (const Bytes& key : {keys.retention(), keys.progress()}) {
    if (const std::optional<Bytes> value = TH_TRY(env.key_values.get(key))) add(key, *value);
  }
  return page;
}

Result<Checkpoint> write_dump(Env& env, const Keys& keys, const std::string& folder, const std::string& stem,
                              const std::optional<Holding>& peer) {
  TH_TRY(env.disk.make_folder(folder));
  DumpWriter writer(env, keys, folder, stem);
  Result<> dumped = peer ? read_changes(env.key_values, keys, *peer, std::bind_front(&DumpWriter::add, &writer, 0))
                         : dump_range(env, keys, writer);
  if (dumped) dumped = writer.finish();
  if (dumped) dumped = env.disk.sync_folder(folder);
  if (dumped) return Checkpoint{.index = writer.index(), .files = writer.files()};
  for (const auto& file : writer.files()) std::ignore = env.disk.remove(folder + "/" + file.name);
  return std::unexpected(dumped.error());
}

Result<std::vector<std::pair<Bytes, Bytes>>> read_dump_file(ObjectStore& store, const Keys& keys,
                                                            const std::string& folder, const CheckpointFile& file) {
  const auto damaged = [&] { return fail(Code::corrupt, "checksum", "{}/{} is damaged", folder, file.name); };
  const Result<Bytes> bytes = store.get(folder + "/" + file.name);
  if (!bytes && only_unreadable(bytes.error())) return std::unexpected(bytes.error());
  if (!bytes || checksum(*bytes) != file.sum) return damaged();
  std::vector<std::pair<Bytes, Bytes>> records;
  for (abi::Reader reader(*bytes); !reader.rest().empty();) {
    reader.get(records.emplace_back());
    if (!reader.ok() || !records.back().first.starts_with(keys.begin())) return damaged();
  }
  return records;
}

Result<> load_dump(Env& env, const Keys& keys, const std::string& folder, const std::vector<CheckpointFile>& files,
                   const std::optional<Progress>& own) {
  FolderStore own_files(env.disk);
  const Bytes progress_key = keys.progress();
  std::optional<Bytes> progress;
  // The eraser may run at any time, and takes a mark to mean that its tombstone is in the store. So marks come last.
  std::vector<KeyValueStore::Change> last;
  // First, so that it is missing if the store is set aside at any point of the load.
  if (!own) TH_TRY(env.key_values.write({{keys.origin(), encode(kFormat)}}));
  for (const CheckpointFile& file : files) {
    // A copy was admitted when it arrived, but a restart loads it again, whatever has taken the room since.
    const std::uint64_t needed_bytes = env.key_values.size().coming_bytes + file.size_bytes +
                                       std::min(file.size_bytes, replica::last_bytes(env.limits));
    if (TH_TRY(env.disk.free_bytes()) < needed_bytes)
      return fail(Code::disk_full, "disk_full", "there is no room to load {}/{}", folder, file.name);
    std::vector<KeyValueStore::Change> batch;
    for (auto& [key, value] : TH_TRY(read_dump_file(own_files, keys, folder, file))) {
      if (key == progress_key) {
        progress = std::move(value);
      } else if (key.starts_with(keys.erasures_begin())) {
        last.push_back({std::move(key), std::move(value)});
      } else if (key != keys.origin()) {
        batch.push_back({std::move(key), std::move(value)});
      }
      if (batch.size() == kRecordsInWrite) TH_TRY(env.key_values.write(std::exchange(batch, {})));
    }
    TH_TRY(env.key_values.write(batch));
  }
  if (own) {
    // The notes of the earlier entries are still its own.
    auto joined = TH_TRY(decode<Progress>(progress.value_or("")));
    joined.noted_after = own->noted_after.value_or(own->index);
    progress = encode(joined);
  }
  last.push_back({progress_key, std::move(progress)});
  return env.key_values.write(last);
}

}  // namespace th::results
