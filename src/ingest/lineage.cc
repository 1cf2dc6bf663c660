#include "ingest/lineage.h"

#include <algorithm>
#include <bit>

namespace th {
namespace {

// The numbers up to 16, and then eight for each doubling.
bool is_sampled(std::uint64_t row) { return row >> static_cast<unsigned>(std::countr_zero(row)) < 16; }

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
  const PartitionId partition = search_.seek(schema, row.values, links_.back().row, digest, partitions);
  if (links_.size() == 1) {
    first_partition_ = partition;
    first_key_ = source_key(schema, row.values);
  }
  if (altered) add_narrower(schema, *numbering, row, links_.back(), partitions);
}

// The digests without a column part from the present ones at the first row that has a value in it. That row may have
// expired, so later ones are looked for too, though not all: each nullable column may be a new one.
void Lineage::add_narrower(const Schema& schema, NumberingColumns numbering, const ReadRow& row, const Link& link,
                           std::uint32_t partitions) {
  std::size_t& with_values = reading_.columns_with_values;
  for (std::size_t at = with_values; at < schema.columns.size(); ++at) {
    if (!schema.columns[at].nullable) with_values = at + 1;
  }
  for (std::size_t at = with_values; at < schema.columns.size(); ++at) {
    if (row.values[at] == Value() || row.values[at] == Value(std::string_view())) continue;
    const std::string& last = schema.columns[at - 1].name;
    reading_.narrower.push_back({at, older_.size(), row.numbered_after.value_or(RowRun())});
    older_.push_back(
        {fmt::format("without the columns after {}, as from before it had them", last),
         fmt::format("{}{}numbered_through={}", reading_.options, reading_.options.empty() ? "" : " and ", last),
         link});
    with_values = at + 1;
  }
  if (reading_.narrower.empty()) return;
  hashes_by_column(schema, numbering, row.values, by_column_);
  for (Narrower& narrower : reading_.narrower) {
    RowRun& run = narrower.run;
    run.append(RowRun{1, by_column_[narrower.columns - 1]});
    std::vector<std::uint64_t>& digests = older_[narrower.place].digests;
    if (!digests.empty() && !is_sampled(run.rows)) continue;
    digests.push_back(run.digest);
    search_.seek(schema, row.values, run.rows, run.digest, partitions);
  }
}

void Lineage::begin_other_reading(std::string_view options) {
  reading_ = {older_.size(), std::string(options)};
  older_.push_back(
      {"as they read under other options. To store them anew, first delete them with those options", reading_.options});
}

void Lineage::add_other_row(const Schema& schema, const ReadRow& row, std::uint32_t partitions, bool altered) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering || !row.numbered_after) return;
  const auto link = std::ranges::lower_bound(links_, row.numbered_after->rows + 1, {}, &Link::row);
  if (link == links_.end()) return;
  if (altered) add_narrower(schema, *numbering, row, *link, partitions);
  const auto digest = static_cast<std::uint64_t>(std::get<std::int64_t>(row.values[numbering->digest]));
  if (link->digest == digest) return;
  Older& older = older_[reading_.place];
  if (older.digests.empty()) older.parting = *link;
  older.digests.push_back(digest);
  search_.seek(schema, row.values, row.through.rows, digest, partitions);
}

std::size_t Lineage::size_bytes() const {
  std::size_t size_bytes = links_.size() * (sizeof(Link) + sizeof(RowHashes)) + search_.size_bytes();
  for (const Older& older : older_) size_bytes += older.digests.size() * sizeof(std::uint64_t);
  return size_bytes;
}

Result<> Lineage::note_stored() {
  for (std::size_t at = 0; at < links_.size(); ++at) {
    const StoredRow* stored = search_.find(links_[at].digest);
    all_stored_ = all_stored_ && stored != nullptr;
    if (stored == nullptr) continue;
    last_stored_ = links_[at].mark();
    // A row that was updated differs in both hashes.
    if (stored->hashes.in_digest == hashes_[at].in_digest && stored->hashes.check != hashes_[at].check)
      return same_digest(links_[at].row);
    if (first_changed_ == 0 && stored->hashes != hashes_[at]) first_changed_ = links_[at].row;
  }
  for (const Older& older : older_) {
    const auto found = std::ranges::find_if(older.digests, [this](std::uint64_t one) { return search_.has(one); });
    if (found == older.digests.end() || search_.has(older.parting.digest)) continue;
    // Any of its own rows shows that the table holds this reading too.
    if (found != older.digests.begin() && last_stored_.rows >= older.parting.row) continue;
    return fail(Code::conflict, "same_start",
                "the table holds rows of this file {}. If they are the same rows, set {}; if they are others, "
                "set source=NAME, with a name of their own",
                older.how, older.options);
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

std::optional<Link> Lineage::first_after_stored() const {
  if (last_stored_.rows == 0 && first_row() == 1) return std::nullopt;
  const auto link = std::ranges::upper_bound(links_, last_stored_.rows, {}, &Link::row);
  return link != links_.end() ? std::optional(*link) : std::nullopt;
}

WriteOutcome Lineage::counts() const {
  const auto unstored = links_.end() - std::ranges::upper_bound(links_, last_stored_.rows, {}, &Link::row);
  WriteOutcome counts;
  counts.inserted = static_cast<std::uint32_t>(unstored);
  counts.duplicates = static_cast<std::uint32_t>(links_.size()) - counts.inserted;
  return counts;
}

std::vector<Link> Lineage::places_after(std::uint64_t row) const {
  return {std::ranges::upper_bound(links_, row, {}, &Link::row), links_.end()};
}

std::vector<Link> Lineage::places_to_check(bool deleting) const {
  std::vector<Link> places;
  if (deleting && !search_.found_any()) return places;
  bool may_fork = first_row() > 1;  // For all that a piece can tell.
  for (const Link& link : links_) {
    const bool stored = search_.has(link.digest);
    // Earlier releases stored both sides of a fork, so for a deletion there may be one at a stored row too.
    if (deleting ? link.row > 1 : may_fork && !stored) places.push_back(link);
    // The rows just before a fork may have been erased.
    may_fork = stored || (may_fork && search_.found_any());
  }
  if (deleting) places.push_back({last_row() + 1, 0, links_.back().digest});
  return places;
}

}  // namespace th
