#include "ingest/lineage.h"

#include <algorithm>

namespace th {
namespace {

// Every partition is sent these places, so there are few. Files that agree for longer are versions of one file.
constexpr std::size_t kMostPlaces = 16384;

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

void Lineage::add(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered) {
  const std::optional<NumberingColumns> numbering = row.numbered_after ? numbering_columns(schema) : std::nullopt;
  if (!numbering || !row.numbered_after) return;
  const auto digest = static_cast<std::uint64_t>(std::get<std::int64_t>(row.values[numbering->digest]));
  links_.push_back({row.numbered_after->rows + 1, digest, row.numbered_after->digest});
  const PartitionId partition = seek(schema, row.values, digest, partitions);
  if (links_.size() == 1) opening_ = partition;
  if (partition == opening_) opening_digests_.push_back(digest);
  if (altered) add_older(schema, *numbering, row, partitions);
}

PartitionId Lineage::seek(const Schema& schema, std::span<const Value> row, std::uint64_t digest,
                          std::uint32_t partitions) {
  const Column* column = schema.find(schema.partition_by);
  const Value key = column->name == kDigestColumn ? Value(static_cast<std::int64_t>(digest))
                                                  : row[static_cast<std::size_t>(column - schema.columns.data())];
  const auto* text = std::get_if<std::string_view>(&key);
  const PartitionId partition =
      text != nullptr ? partition_for(*text, partitions) : partition_for(std::get<std::int64_t>(key), partitions);
  Sought& sought = sought_[partition];
  if (text != nullptr) {
    add_key(sought.keys, std::string(*text), sought.digests.empty());
  } else {
    add_key(sought.keys, std::get<std::int64_t>(key), sought.digests.empty());
  }
  sought.digests.push_back(digest);
  sought_bytes_ += sizeof digest + (text != nullptr ? sizeof(std::string) + text->size() : sizeof(std::int64_t));
  return partition;
}

// The digests without a column part from the present ones at the first row that has a value in it.
void Lineage::add_older(const Schema& schema, NumberingColumns numbering, const ReadRow& row,
                        std::uint32_t partitions) {
  for (std::size_t at = columns_with_values_; at < schema.columns.size(); ++at) {
    if (!schema.columns[at].nullable) columns_with_values_ = at + 1;
  }
  const Link& link = links_.back();
  for (std::size_t at = columns_with_values_; at < schema.columns.size(); ++at) {
    if (row.values[at] == Value() || row.values[at] == Value(std::string_view())) continue;
    std::vector<Value> earlier(row.values.begin(), row.values.begin() + static_cast<std::ptrdiff_t>(at));
    earlier[numbering.row] = earlier[numbering.digest] = Value();
    RowRun run{link.row - 1, link.digest_before};
    run.append(schema, earlier);
    older_.push_back({link, run.digest, schema.columns[at - 1].name});
    seek(schema, row.values, run.digest, partitions);
    columns_with_values_ = at + 1;
  }
}

void Lineage::finish() {
  for (auto& [partition, sought] : sought_) {
    sort_keys<std::int64_t>(sought.keys);
    sort_keys<std::string>(sought.keys);
    std::ranges::sort(sought.digests);
  }
}

std::size_t Lineage::size_bytes() const { return links_.size() * sizeof(Link) + sought_bytes_; }

bool Lineage::is_stored(std::uint64_t digest) const { return std::ranges::binary_search(stored_, digest); }

Result<> Lineage::note_stored(std::vector<std::uint64_t> digests) {
  stored_ = std::move(digests);
  std::ranges::sort(stored_);
  stored_in_opening_ = static_cast<std::uint64_t>(
      std::ranges::count_if(opening_digests_, [this](std::uint64_t digest) { return is_stored(digest); }));
  for (const Older& older : older_) {
    if (!is_stored(older.digest) || is_stored(older.link.digest)) continue;
    return fail(Code::conflict, "same_start",
                "the table holds these rows up to row {} without the columns after {}, as from before it had them. If "
                "they are the same rows, set numbered_through={}; if they are others, set source=NAME, with a name of "
                "their own",
                older.link.row, older.last_column, older.last_column);
  }
  return {};
}

std::optional<PartitionId> Lineage::opening_partition() const {
  if (empty() || first_row() != 1 || is_stored(links_.front().digest)) return std::nullopt;
  return opening_;
}

std::vector<Link> Lineage::early_places() const {
  return {links_.begin() + 1, links_.begin() + static_cast<std::ptrdiff_t>(std::min(links_.size(), kMostPlaces / 2))};
}

std::vector<Link> Lineage::places_to_check(bool deleting) const {
  std::vector<Link> places;
  if (deleting && stored_.empty()) return places;
  bool before_is_stored = first_row() > 1;  // For all that a piece can tell.
  for (const Link& link : links_) {
    const bool stored = is_stored(link.digest);
    // Earlier releases stored both sides of a fork, so for a deletion there may be one at a stored row too.
    const bool early = deleting && link.row > 1 && link.row < first_row() + kMostPlaces / 2;
    if ((early || (before_is_stored && !stored)) && places.size() < kMostPlaces) places.push_back(link);
    before_is_stored = stored;
  }
  if (deleting) places.push_back({last_row() + 1, 0, links_.back().digest});
  return places;
}

}  // namespace th
