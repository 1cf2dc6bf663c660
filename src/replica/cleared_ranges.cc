#include "replica/cleared_ranges.h"

#include <mutex>

namespace th::replica {
namespace {

// Above the first byte of every result group's keys.
constexpr std::string_view kMarks = "\x7f";
constexpr std::string_view kMarksEnd = "\x80";

// Between a mark and its erasure, the mark must not be seen. Nor may a new one be taken for one that is finished.
std::mutex marks_mutex;

}  // namespace

Result<> mark_range(KeyValueStore& store, std::string_view prefix) {
  return store.write({{Bytes(kMarks).append(prefix), Bytes()}});
}

// A crash keeps a prefix of the batches, so the mark comes first.
Result<> clear_range(KeyValueStore& store, std::string_view prefix, std::string_view end) {
  const std::lock_guard lock(marks_mutex);
  TH_TRY(mark_range(store, prefix));
  return store.erase_range(prefix, end);
}

Result<> forget_cleared_ranges(KeyValueStore& store) {
  const std::lock_guard lock(marks_mutex);
  std::vector<KeyValueStore::Change> marks;
  TH_TRY(store.scan(kMarks, kMarksEnd, [&](std::string_view key, std::string_view /*value*/) {
    marks.push_back({Bytes(key), std::nullopt});
    return true;
  }));
  if (marks.empty()) return {};
  TH_TRY(store.flush());
  std::vector<Bytes> prefixes;
  for (const auto& mark : marks) prefixes.push_back(mark.key.substr(kMarks.size()));
  TH_TRY(store.forget_history(prefixes));
  return store.write(marks);
}

}  // namespace th::replica
