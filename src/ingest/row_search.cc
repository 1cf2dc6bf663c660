#include "ingest/row_search.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

// An answer is at most four times as large.
constexpr std::size_t kMostSoughtBytes = 1_MiB;

template <class Key>
void add_key(abi::Values& keys, Key key, bool first) {
  if (first) keys = std::vector<Key>();
  auto& list = std::get<std::vector<Key>>(keys);
  if (first || list.back() != key) list.push_back(std::move(key));
}

template <class Key>
void sort_keys(abi::Values& keys) {
  if (auto* list = std::get_if<std::vector<Key>>(&keys)) {
    std::ranges::sort(*list);
    list->erase(std::ranges::unique(*list).begin(), list->end());
  }
}

}  // namespace

std::uint64_t search_digest(const Schema& schema, std::span<const Value> row) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  return static_cast<std::uint64_t>(numbering ? std::get<std::int64_t>(row[numbering->digest])
                                              : source_key(schema, row).hash);
}

PartitionId RowSearch::seek(const Schema& schema, std::span<const Value> row, std::uint64_t number,
                            std::uint64_t digest, std::uint32_t partitions) {
  const Column* column = schema.find(schema.partition_by);
  const Value key = column->name == kDigestColumn && numbering_columns(schema)
                        ? Value(static_cast<std::int64_t>(digest))
                        : row[static_cast<std::size_t>(column - schema.columns.data())];
  const auto* text = std::get_if<std::string_view>(&key);
  const PartitionId partition =
      text != nullptr ? partition_for(*text, partitions) : partition_for(std::get<std::int64_t>(key), partitions);
  std::size_t& place = filling_.try_emplace(partition, sought_.size()).first->second;
  if (place == sought_.size() || sought_[place].size_bytes >= kMostSoughtBytes) {
    place = sought_.size();
    sought_.push_back({partition, number});
  }
  Sought& sought = sought_[place];
  sought.first_row = std::min(sought.first_row, number);
  sought.last_row = std::max(sought.last_row, number);
  if (text != nullptr) {
    add_key(sought.keys, std::string(*text), sought.digests.empty());
  } else {
    add_key(sought.keys, std::get<std::int64_t>(key), sought.digests.empty());
  }
  sought.digests.push_back(digest);
  const std::size_t size_bytes =
      sizeof digest + (text != nullptr ? sizeof(std::string) + text->size() : sizeof(std::int64_t));
  sought.size_bytes += size_bytes;
  sought_bytes_ += size_bytes;
  return partition;
}

void RowSearch::finish() {
  for (Sought& sought : sought_) {
    sort_keys<std::int64_t>(sought.keys);
    sort_keys<std::string>(sought.keys);
    std::ranges::sort(sought.digests);
  }
}

void RowSearch::note_stored(std::vector<StoredRow> rows) {
  stored_ = std::move(rows);
  std::ranges::sort(stored_, {}, &StoredRow::digest);
}

const StoredRow* RowSearch::find(std::uint64_t digest) const {
  const auto found = std::ranges::lower_bound(stored_, digest, {}, &StoredRow::digest);
  return found != stored_.end() && found->digest == digest ? &*found : nullptr;
}

}  // namespace th
