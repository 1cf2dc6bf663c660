#include "cli/load/folder_order.h"

#include <unistd.h>

#include "cli/descriptors.h"

namespace th::load {
namespace {

constexpr std::uint64_t kBucketRows = 8'000'000;  // 128 MB.
constexpr std::uint64_t kMostBuckets = 256;
constexpr std::size_t kSpilledRows = 16384;

struct KeyedRow {
  std::uint64_t key = 0;  // A hash, like `values`.
  std::uint32_t file = 0;
  std::uint32_t values = 0;

  auto operator<=>(const KeyedRow&) const = default;
};

// The rows of some keys. If there are several buckets, they wait in TMPDIR.
class Bucket {
 public:
  Result<> add(KeyedRow row, bool may_spill) {
    rows_.push_back(row);
    if (!may_spill || rows_.size() < kSpilledRows) return {};
    if (!file_) file_ = TH_TRY(make_temporary_file());
    TH_TRY(write_fully(file_, {reinterpret_cast<const char*>(rows_.data()), kSpilledBytes}, "TMPDIR"));
    rows_.clear();
    ++spills_;
    return {};
  }

  Result<std::vector<KeyedRow>> take_sorted() {
    std::vector<KeyedRow> rows = std::move(rows_);
    rows.resize(rows.size() + spills_ * kSpilledRows);
    for (std::size_t spill = 0; spill < spills_; ++spill) {
      KeyedRow* const place = &rows[rows.size() - (spill + 1) * kSpilledRows];
      if (pread(file_.get(), place, kSpilledBytes, static_cast<off_t>(spill * kSpilledBytes)) != kSpilledBytes)
        return system_failure("read", "TMPDIR", errno);
    }
    std::ranges::sort(rows);
    return rows;
  }

 private:
  static constexpr std::size_t kSpilledBytes = kSpilledRows * sizeof(KeyedRow);

  std::vector<KeyedRow> rows_;
  Descriptor file_;
  std::size_t spills_ = 0;
};

std::int64_t time_of(const CheckedFile* file) { return file->snapshot().modified_ns(); }

// Those that come after a newer file, or before an older one.
std::vector<const CheckedFile*> out_of_order(std::span<const CheckedFile* const> files) {
  std::vector<std::int64_t> oldest_after(files.size() + 1, INT64_MAX);
  for (std::size_t at = files.size(); at-- > 0;) oldest_after[at] = std::min(oldest_after[at + 1], time_of(files[at]));
  std::vector<const CheckedFile*> found;
  std::int64_t newest = INT64_MIN;
  for (std::size_t at = 0; at < files.size(); ++at) {
    newest = std::max(newest, time_of(files[at]));
    if (newest > oldest_after[at]) found.push_back(files[at]);
  }
  return found;
}

Result<std::vector<Bucket>> hash_rows(const Schema& schema, std::span<const CheckedFile* const> files) {
  std::uint64_t rows = 0;
  for (const CheckedFile* file : files) rows += file->rows();
  std::vector<Bucket> buckets(std::min(rows / kBucketRows + 1, kMostBuckets));
  RowHasher hasher(schema, kMaxColumns);
  Result<> added;
  for (std::uint32_t at = 0; at < files.size(); ++at) {
    TH_TRY(files[at]->visit(files[at]->passed_rows(), files[at]->rows(), [&](const ReadRow& row) {
      const std::uint64_t key = hasher.hash_of(row);
      const auto values = static_cast<std::uint32_t>(hasher.hash_of({.numbered = true, .as_read = row.as_read}));
      if (added) added = buckets[key % buckets.size()].add({key, at, values}, buckets.size() > 1);
    }));
    TH_TRY(added);
  }
  return buckets;
}

}  // namespace

void sort_by_times(std::vector<std::string>& paths) {
  std::error_code ignored;  // The load names a file that has gone.
  std::map<std::string, std::filesystem::file_time_type> times;
  for (const std::string& path : paths) times[path] = std::filesystem::last_write_time(path, ignored);
  std::ranges::stable_sort(paths, {}, [&times](const std::string& path) { return times.at(path); });
}

Result<> check_one_order(const Schema& schema, const std::string& folder, std::span<const NamedFile> files) {
  std::vector<const CheckedFile*> doubted;
  for (const NamedFile& named : files) {
    if (named.file.path().starts_with(folder.ends_with('/') ? folder : folder + '/')) doubted.push_back(&named.file);
  }
  doubted = out_of_order(doubted);
  const auto time = [&doubted](const KeyedRow& row) { return time_of(doubted[row.file]); };
  for (Bucket& bucket : TH_TRY(hash_rows(schema, doubted))) {
    const std::vector<KeyedRow> rows = TH_TRY(bucket.take_sorted());
    for (auto next = rows.begin(); next != rows.end();) {
      const auto end = std::find_if(next, rows.end(), [&next](KeyedRow row) { return row.key != next->key; });
      const std::span same(std::exchange(next, end), end);
      const auto older = std::ranges::is_sorted_until(same, {}, time);
      if (older == same.end() || std::ranges::count(same, older->values, &KeyedRow::values) == std::ssize(same))
        continue;
      return fail(Code::conflict, "ambiguous_source",
                  "{} comes after {} by its name, but is older, and the two have a key in common. Say which rows win: "
                  "give --order=times for those of newer files, or --order=names. Nothing was stored",
                  doubted[older->file]->path(), doubted[std::prev(older)->file]->path());
    }
  }
  return {};
}

}  // namespace th::load
