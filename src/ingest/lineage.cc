#include "ingest/lineage.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

// An answer is at most twice as large, and so no larger than a round of places.
constexpr std::size_t kMostSoughtBytes = 2_MiB;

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

std::unexpected<Error> same_digest(std::uint64_t row) {
  return fail(Code::conflict, "same_start",
              "its row {} has the digest of another file's stored row, so this file is not stored. To load it, set "
              "source=NAME, with a name of its own",
              row);
}

}  // namespace

void Lineage::add(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered) {
  const std::optional<NumberingColumns> numbering = row.numbered_after ? numbering_columns(schema) : std::nullopt;
  if (!numbering || !row.numbered_after) return;
  const auto digest = static_cast<std::uint64_t>(std::get<std::int64_t>(row.values[numbering->digest]));
  links_.push_back({row.numbered_after->rows + 1, digest, row.numbered_after->digest, row.through.check});
  hashes_.push_back(hashes_of(schema, row.values));
  const PartitionId partition = seek(schema, row, digest, partitions);
  if (links_.size() == 1) {
    first_partition_ = partition;
    first_key_ = source_key(schema, row.values);
  }
  if (altered) add_older(schema, *numbering, row, partitions);
}

PartitionId Lineage::seek(const Schema& schema, const ReadRow& row, std::uint64_t digest, std::uint32_t partitions) {
  const Column* column = schema.find(schema.partition_by);
  const Value key = column->name == kDigestColumn
                        ? Value(static_cast<std::int64_t>(digest))
                        : row.values[static_cast<std::size_t>(column - schema.columns.data())];
  const auto* text = std::get_if<std::string_view>(&key);
  const PartitionId partition =
      text != nullptr ? partition_for(*text, partitions) : partition_for(std::get<std::int64_t>(key), partitions);
  std::size_t& place = filling_.try_emplace(partition, sought_.size()).first->second;
  if (place == sought_.size() || sought_[place].size_bytes >= kMostSoughtBytes) {
    place = sought_.size();
    sought_.push_back({partition, row.through.rows});
  }
  Sought& sought = sought_[place];
  sought.first_row = std::min(sought.first_row, row.through.rows);
  sought.last_row = std::max(sought.last_row, row.through.rows);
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
    const std::string& last = schema.columns[at - 1].name;
    older_.push_back({fmt::format("without the columns after {}, as from before it had them", last),
                      "numbered_through=" + last,
                      link,
                      {run.digest}});
    seek(schema, row, run.digest, partitions);
    columns_with_values_ = at + 1;
  }
}

void Lineage::begin_other_reading(std::span<const std::string_view> options) {
  older_.push_back({"as they read under other options. To store them anew, first delete them with those options",
                    fmt::to_string(fmt::join(options, " and "))});
}

void Lineage::add_other_row(const Schema& schema, const ReadRow& row, std::uint32_t partitions) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering || !row.numbered_after) return;
  const auto link = std::ranges::lower_bound(links_, row.numbered_after->rows + 1, {}, &Link::row);
  const auto digest = static_cast<std::uint64_t>(std::get<std::int64_t>(row.values[numbering->digest]));
  if (link == links_.end() || link->digest == digest) return;
  Older& older = older_.back();
  if (older.digests.empty()) older.parting = *link;
  older.digests.push_back(digest);
  sought_bytes_ += sizeof digest;
  seek(schema, row, digest, partitions);
}

void Lineage::finish() {
  for (Sought& sought : sought_) {
    sort_keys<std::int64_t>(sought.keys);
    sort_keys<std::string>(sought.keys);
    std::ranges::sort(sought.digests);
  }
}

std::size_t Lineage::size_bytes() const { return links_.size() * (sizeof(Link) + sizeof(RowHashes)) + sought_bytes_; }

const StoredRow* Lineage::find_stored(std::uint64_t digest) const {
  const auto found = std::ranges::lower_bound(stored_, digest, {}, &StoredRow::digest);
  return found != stored_.end() && found->digest == digest ? &*found : nullptr;
}

Result<> Lineage::note_stored(std::vector<StoredRow> rows) {
  stored_ = std::move(rows);
  std::ranges::sort(stored_, {}, &StoredRow::digest);
  for (std::size_t at = 0; at < links_.size(); ++at) {
    const StoredRow* stored = find_stored(links_[at].digest);
    all_stored_ = all_stored_ && stored != nullptr;
    if (stored == nullptr) continue;
    last_stored_ = links_[at].mark();
    // A row that was updated differs in both hashes.
    if (stored->hashes.in_digest == hashes_[at].in_digest && stored->hashes.check != hashes_[at].check)
      return same_digest(links_[at].row);
    if (first_changed_ == 0 && stored->hashes.check != hashes_[at].check) first_changed_ = links_[at].row;
  }
  for (const Older& older : older_) {
    const auto found = std::ranges::find_if(older.digests, [this](std::uint64_t one) { return is_stored(one); });
    if (found == older.digests.end() || is_stored(older.parting.digest)) continue;
    // Any of its own rows shows that the table holds this reading too.
    if (found != older.digests.begin() && last_stored_.rows >= older.parting.row) continue;
    return fail(Code::conflict, "same_start",
                "the table holds these rows up to row {} {}. If they are the same rows, set {}; if they are others, "
                "set source=NAME, with a name of their own",
                older.parting.row + static_cast<std::uint64_t>(found - older.digests.begin()), older.how,
                older.options);
  }
  return {};
}

FileMark Lineage::end_of_file() const {
  return marks_.empty() || marks_.front().rows <= last_row() ? links_.back().mark() : marks_.front();
}

Result<bool> Lineage::starts_with(const FileMark& start) const {
  if (start.rows > end_of_file().rows) return false;
  const auto link = std::ranges::lower_bound(links_, start.rows, {}, &Link::row);
  const auto mark = std::ranges::find(marks_, start.rows, &FileMark::rows);
  if (link == links_.end() && mark == marks_.end())
    return fail(Code::conflict, kMarkNeeded, "file_marks lacks row {}", start.rows);
  const FileMark own = link != links_.end() ? link->mark() : *mark;
  if (own.digest == start.digest && own.check != start.check) return same_digest(start.rows);
  return own == start;
}

std::vector<Link> Lineage::places_after(std::uint64_t row) const {
  return {std::ranges::upper_bound(links_, row, {}, &Link::row), links_.end()};
}

std::vector<Link> Lineage::places_to_check(bool deleting) const {
  std::vector<Link> places;
  if (deleting && stored_.empty()) return places;
  bool may_fork = first_row() > 1;  // For all that a piece can tell.
  for (const Link& link : links_) {
    const bool stored = is_stored(link.digest);
    // Earlier releases stored both sides of a fork, so for a deletion there may be one at a stored row too.
    if (deleting ? link.row > 1 : may_fork && !stored) places.push_back(link);
    // The rows just before a fork may have been erased.
    may_fork = stored || (may_fork && !stored_.empty());
  }
  if (deleting) places.push_back({last_row() + 1, 0, links_.back().digest});
  return places;
}

}  // namespace th
