#include "cli/load/folder_order.h"

#include <unistd.h>

#include "base/codec.h"
#include "base/hash.h"
#include "cli/descriptors.h"

namespace th::load {
namespace {

constexpr std::uint64_t kBucketRows = 8'000'000;  // 128 MB.
constexpr std::uint64_t kMostBuckets = 256;
constexpr std::size_t kSpilledRows = 16384;
constexpr std::size_t kDoubtBits = std::size_t{1} << 26U;

struct KeyedRow {
  std::uint64_t key = 0;  // A hash, like `values`.
  std::uint32_t file = 0;
  std::uint32_t values = 0;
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

  // The rows of a key keep their order.
  Result<std::vector<KeyedRow>> take_sorted() {
    std::vector<KeyedRow> rows = std::move(rows_);
    rows.insert(rows.begin(), spills_ * kSpilledRows, {});
    for (std::size_t spill = 0; spill < spills_; ++spill) {
      KeyedRow* const place = &rows[spill * kSpilledRows];
      if (pread(file_.get(), place, kSpilledBytes, static_cast<off_t>(spill * kSpilledBytes)) != kSpilledBytes)
        return system_failure("read", "TMPDIR", errno);
    }
    std::ranges::stable_sort(rows, {}, &KeyedRow::key);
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

// Gives `take` the rows of each key that `doubted` may hold, in the order of the files. With `by_column`, each column
// that a row gives counts as a row with a key of its own.
Result<> visit_keys(const Schema& schema, std::span<const CheckedFile* const> files, const std::vector<bool>& doubted,
                    bool by_column, Fn<Result<>(std::span<const KeyedRow>)> take) {
  std::uint64_t most = 0;
  for (const CheckedFile* file : files) most += file->rows() * (by_column ? schema.columns.size() : 1);
  std::vector<Bucket> buckets(std::min(most / kBucketRows + 1, kMostBuckets));
  RowHasher hasher(schema, kMaxColumns);
  Result<> added;
  for (std::uint32_t at = 0; at < files.size(); ++at) {
    const auto add = [&](std::uint64_t key, std::uint64_t values) {
      if (!added) return;
      added = buckets[key % buckets.size()].add({key, at, static_cast<std::uint32_t>(values)}, buckets.size() > 1);
    };
    TH_TRY(files[at]->visit(files[at]->passed_rows(), files[at]->rows(), [&](const ReadRow& row) {
      const std::uint64_t key = hasher.hash_of(row);
      if (!doubted[key % doubted.size()]) return;
      if (!by_column) return add(key, hasher.hash_of({.numbered = true, .as_read = row.as_read}));
      for (std::uint64_t column = 0; column < row.given.size(); ++column) {
        if (row.given[column] == 0) continue;
        const Value& cell = row.as_read[column];
        add(checksum(encode(column), key), checksum(encode(std::uint64_t{std::hash<Value>()(cell)}), cell.index()));
      }
    }));
    TH_TRY(added);
  }
  for (Bucket& bucket : buckets) {
    const std::vector<KeyedRow> rows = TH_TRY(bucket.take_sorted());
    for (auto next = rows.begin(); next != rows.end();) {
      const auto end = std::find_if(next, rows.end(), [&next](KeyedRow row) { return row.key != next->key; });
      TH_TRY(take(std::span(std::exchange(next, end), end)));
    }
  }
  return {};
}

// A bit for each hash of a key, which is set if the two orders give its rows otherwise. Empty if none is.
Result<std::vector<bool>> find_doubted_keys(const Schema& schema, std::span<const CheckedFile* const> files) {
  std::vector<bool> doubted;
  const auto time = [files](const KeyedRow& row) { return time_of(files[row.file]); };
  TH_TRY(visit_keys(schema, files, {true}, /*by_column=*/false, [&](std::span<const KeyedRow> same) -> Result<> {
    if (std::ranges::is_sorted(same, {}, time) ||
        std::ranges::count(same, same.front().values, &KeyedRow::values) == std::ssize(same))
      return {};
    doubted.resize(kDoubtBits);
    doubted[same.front().key % kDoubtBits] = true;
    return {};
  }));
  return doubted;
}

}  // namespace

void sort_by_times(std::vector<std::string>& paths) {
  std::error_code ignored;  // The load names a file that has gone.
  std::map<std::string, std::filesystem::file_time_type> times;
  for (const std::string& path : paths) times[path] = std::filesystem::last_write_time(path, ignored);
  std::ranges::stable_sort(paths, {}, [&times](const std::string& path) { return times.at(path); });
}

Result<> check_one_order(const Schema& schema, const std::string& folder, std::span<const NamedFile> files,
                         bool updates) {
  std::vector<const CheckedFile*> own;
  for (const NamedFile& named : files) {
    if (named.file.path().starts_with(folder.ends_with('/') ? folder : folder + '/')) own.push_back(&named.file);
  }
  const std::vector<const CheckedFile*> moved = out_of_order(own);
  const std::vector<bool> doubted = TH_TRY(find_doubted_keys(schema, moved));
  if (doubted.empty()) return {};
  own.erase(own.begin(), std::ranges::find(own, moved.front()));
  const auto time = [&own](const KeyedRow& row) { return time_of(own[row.file]); };
  return visit_keys(schema, own, doubted, updates, [&](std::span<const KeyedRow> same) -> Result<> {
    const KeyedRow newest = *std::ranges::max_element(same.rbegin(), same.rend(), {}, time);
    if (newest.values == same.back().values) return {};
    return fail(Code::conflict, "ambiguous_source",
                "{} comes after {} by its name, but is older, and the two have a key in common. Say which rows win: "
                "give --order=times for those of newer files, or --order=names. Nothing was stored",
                own[same.back().file]->path(), own[newest.file]->path());
  });
}

}  // namespace th::load
