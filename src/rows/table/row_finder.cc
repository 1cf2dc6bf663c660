#include "rows/table/row_finder.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/contains.h"
#include "rows/block/block_cache.h"
#include "rows/block/cached_block.h"
#include "rows/block/key_filter.h"

namespace th::rows {
namespace {

// With more keys to test than this, reading a whole filter is cheaper than reading a line for each.
constexpr std::size_t kMostLineReads = 8;
// Reading all of a full block's filter costs about as much as this many lines do.
constexpr std::uint32_t kLineReadsForAFilter = 64;
// A key that the ranges of this many settled blocks allow is cheaper to look up in a locator than in their filters.
constexpr std::size_t kCrowdedBlocks = 8;
// Seeking a stored row in the batch takes as long as seeking this many keys in a block's index.
constexpr std::size_t kKeysLikeARow = 2;
// About as many are tested while a line of an index or a filter comes from memory.
constexpr std::size_t kKeysAhead = 12;

using KeyColumns = absl::InlinedVector<const ColumnView*, 4>;

class Finder {
 public:
  Finder(const TableVersion& version, Locators& locators, const RowBatch& batch, Comparing comparing)
      : version_(version),
        locators_(locators),
        shape_(*version.layout->shape),
        batch_(batch),
        comparing_(comparing),
        key_columns_(shape_.primary_key.size()),
        matches_(batch.rows()) {}

  Result<std::vector<Match>> run() && {
    link_repeats();
    if (version_.memory) search_memory();
    list_sought();
    if (sought_.empty()) return std::move(matches_);
    TH_TRY(search_located());
    TH_TRY(search_loose());
    return std::move(matches_);
  }

 private:
  void link_repeats() {
    for (std::uint32_t row = 0; row < matches_.size(); ++row) matches_[row].hash = hash_key(shape_, batch_.row(row));
    if (matches_.size() < 2) return;
    firsts_.emplace(batch_.rows());
    for (std::uint32_t row = 0; row < matches_.size(); ++row) {
      matches_[row].first = firsts_->find_or_add(matches_[row].hash, row, [&](std::uint32_t earlier) {
        return same_key(shape_, batch_.row(earlier), batch_.row(row));
      });
    }
  }

  // The first row of the batch with this primary key.
  std::optional<std::uint32_t> first_with(std::span<const Value> key) const {
    const auto has_it = [&](std::uint32_t row) { return same_key(shape_, batch_.row(row), key); };
    if (firsts_) return firsts_->find(hash_key(shape_, key), has_it);
    return has_it(0) ? std::optional(0U) : std::nullopt;
  }

  bool within(std::uint32_t row, const Range* ranks) const {
    bool inside = true;
    for (std::size_t key = 0; key < key_columns_; ++key)
      inside &= ranks[key].contains(ranks_[row * key_columns_ + key]);
    return inside;
  }

  void list_sought() {
    ranks_.reserve(matches_.size() * key_columns_);
    for (std::uint32_t row = 0; row < matches_.size(); ++row) {
      for (const std::uint32_t position : shape_.primary_key) ranks_.push_back(rank_of(batch_.row(row)[position]));
      if (matches_[row].first == row && !matches_[row].stored && within(row, version_.layout->key_ranks.data()))
        sought_.push_back(row);
    }
  }

  void drop_found() {
    std::erase_if(sought_, [&](std::uint32_t row) { return matches_[row].stored.has_value(); });
  }

  void search(std::uint32_t row, std::uint32_t segment, const HashIndex& index, const KeyColumns& keys,
              const DeadRows& dead) {
    const auto found = index.find(matches_[row].hash, [&](std::uint32_t stored) {
      for (std::size_t key = 0; key < keys.size(); ++key) {
        const std::uint32_t position = shape_.primary_key[key];
        if (keys[key]->value_at(stored, shape_.type(position)) != batch_.row(row)[position]) return false;
      }
      return !is_dead(dead, stored);
    });
    if (found) matches_[row].stored = Place{segment, *found};
  }

  void search_memory() {
    KeyColumns keys;
    for (const std::uint32_t position : shape_.primary_key) keys.push_back(&version_.memory->column(position));
    for (std::uint32_t row = 0; row < matches_.size(); ++row) {
      if (matches_[row].first == row)
        search(row, Place::kMemory, version_.memory->primary_index(), keys, version_.memory_dead);
    }
  }

  Result<> search_located() {
    absl::InlinedVector<std::uint64_t, 1> hashes;
    absl::InlinedVector<std::int64_t, 4> ranks;
    for (const std::uint32_t row : sought_) {
      hashes.push_back(matches_[row].hash);
      std::ranges::copy(std::span(ranks_).subspan(row * key_columns_, key_columns_), std::back_inserter(ranks));
    }
    std::vector<Locators::Lead> leads = locators_.locate(*version_.layout, hashes, ranks);
    std::ranges::sort(leads, {}, &Locators::Lead::segment);
    for (auto lead = leads.begin(); lead != leads.end();) {
      const std::uint32_t at = lead->segment;
      BlockSearch& block = reader_.open(at);
      for (; lead != leads.end() && lead->segment == at; ++lead)
        block.plan_rows(batch_, sought_[lead->key], lead->rows);
      TH_TRY(search_planned(at, block));
    }
    if (!leads.empty()) drop_found();
    return {};
  }

  Result<> search_planned(std::uint32_t segment, BlockSearch& block) {
    const auto sought = [&](std::uint32_t row) { return !matches_[row].stored; };
    return block.find(sought, [&](std::uint32_t stored, BlockSearch::Key key) -> Result<> {
      if (is_dead(version_.layout->segments[segment].dead, stored)) return {};
      const auto row = first_with(key);
      if (!row) return {};
      const Place place{segment, stored};
      matches_[*row].stored = place;
      if (comparing_ == Comparing::values) matches_[*row].equal = TH_TRY(reader_.equals(place, batch_.row(*row)));
      return {};
    });
  }

  Result<> search_loose() {
    absl::InlinedVector<Range, 4> all(key_columns_);
    for (const std::uint32_t row : sought_) {
      for (std::size_t key = 0; key < key_columns_; ++key) all[key].include(ranks_[row * key_columns_ + key]);
    }
    const std::size_t crowd = kCrowdedBlocks * sought_.size();
    std::size_t settled_tests = 0;
    absl::InlinedVector<std::uint32_t, kCrowdedBlocks> settled_blocks;
    for (std::size_t at = locators_.loose().size(); at-- > 0 && !sought_.empty();) {
      const auto ranks = locators_.loose_ranks().subspan(at * key_columns_, key_columns_);
      if (!std::ranges::equal(all, ranks, [](Range left, Range right) { return left.overlaps(right); })) continue;
      const auto [segment, full, settled] = locators_.loose()[at];
      if (!full && sought_.size() > kKeysLikeARow * version_.layout->segments[segment].rows) {
        TH_TRY(search_batch(segment));
        continue;
      }
      candidates_.clear();
      for (const std::uint32_t row : sought_) {
        if (within(row, ranks.data())) candidates_.push_back(row);
      }
      if (candidates_.empty()) continue;
      if (settled) {
        settled_tests += candidates_.size();
        settled_blocks.push_back(segment);
      }
      if (TH_TRY(search_block(segment, full))) locators_.want(version_.layout->segments[segment]);
    }
    if (settled_tests >= crowd) {
      for (const std::uint32_t segment : settled_blocks) locators_.want(version_.layout->segments[segment]);
    }
    return {};
  }

  // Seeks the rows of a block in the batch, which is much larger.
  Result<> search_batch(std::uint32_t at) {
    const Segment& segment = version_.layout->segments[at];
    const auto pinned = segment.block->pin();
    pinned->mark_used();
    KeyColumns keys;
    for (const std::uint32_t position : shape_.primary_key) keys.push_back(TH_TRY(pinned->stored_column(position)));
    std::vector<Value> key(shape_.primary_key.back() + 1);
    bool found = false;
    for (std::uint32_t stored = 0; stored < segment.rows; ++stored) {
      for (auto column = keys.begin(); const std::uint32_t position : shape_.primary_key)
        key[position] = (*column++)->value_at(stored, shape_.type(position));
      const auto row = first_with(key);
      if (!row || is_dead(segment.dead, stored)) continue;
      matches_[*row].stored = Place{at, stored};
      found = true;
    }
    if (found) drop_found();
    return {};
  }

  Result<> search_indexed(std::uint32_t at) {
    const Segment& segment = version_.layout->segments[at];
    const auto pinned = segment.block->pin();
    pinned->mark_used();
    const HashIndex* index = TH_TRY(pinned->primary_index());
    KeyColumns keys;
    for (const std::uint32_t position : shape_.primary_key) keys.push_back(TH_TRY(pinned->stored_column(position)));
    for (std::size_t next = 0; next < candidates_.size(); ++next) {
      if (next + kKeysAhead < candidates_.size()) index->prefetch(matches_[candidates_[next + kKeysAhead]].hash);
      search(candidates_[next], at, *index, keys, segment.dead);
    }
    drop_found();
    return {};
  }

  // Returns whether the block is full, and one key alone would have had it read most of a column. A table has few
  // others, so those may get an index in the cache: if they have no filter, or if many keys pass their ranges.
  Result<bool> search_block(std::uint32_t at, bool full) {
    const Segment& segment = version_.layout->segments[at];
    const auto cached = segment.block->cached();
    const bool many = candidates_.size() > kMostLineReads;
    BlockSearch& block = reader_.open(at);
    const bool indexed = segment.block->summary().filter_lines == 0 || (cached && cached->has_primary_index());
    if (!indexed) TH_TRY(filter_candidates(*segment.block, cached, block.reader()));
    if (candidates_.empty()) return false;
    if (indexed || (many && !full)) {
      TH_TRY(search_indexed(at));
      return false;
    }
    const bool dear = TH_TRY(block.plan_strips(batch_, candidates_)) > segment.rows / 2 && full;
    TH_TRY(search_planned(at, block));
    drop_found();
    return dear;
  }

  Result<> filter_candidates(const Block& block, std::shared_ptr<CachedBlock> cached, BlockReader& reader) {
    const Bytes* filter = nullptr;
    if (candidates_.size() > kMostLineReads || (cached && cached->has_key_filter()) ||
        (block.cache().roomy() && block.filter_misses() > kLineReadsForAFilter)) {
      if (!cached) cached = block.pin();
      cached->mark_used();
      filter = TH_TRY(cached->key_filter());
    }
    for (std::size_t row = filter_hashes_.size(); row < matches_.size(); ++row)
      filter_hashes_.push_back(filter_hash(shape_, batch_.row(row)));
    std::size_t kept = 0;
    Bytes lone_line;
    const auto line_of = [&](std::uint32_t row) {
      return key_filter::line_of(filter_hashes_[row], block.summary().filter_lines);
    };
    for (std::size_t next = 0; next < candidates_.size(); ++next) {
      if (filter != nullptr && next + kKeysAhead < candidates_.size())
        prefetch(filter->data() + line_of(candidates_[next + kKeysAhead]) * key_filter::kLineBytes,
                 key_filter::kLineBytes);
      const std::uint32_t row = candidates_[next];
      const std::uint32_t line = line_of(row);
      if (filter == nullptr) lone_line = TH_TRY(reader.read_filter({line, line + 1}));
      const char* bits = filter != nullptr ? filter->data() + line * key_filter::kLineBytes : lone_line.data();
      if (key_filter::may_hold(bits, filter_hashes_[row])) candidates_[kept++] = row;
    }
    // Beside the reads for a key that passes, one more hardly counts.
    if (filter == nullptr && kept < candidates_.size()) block.count_filter_miss();
    candidates_.resize(kept);
    return {};
  }

  const TableVersion& version_;
  Locators& locators_;
  const Shape& shape_;
  const RowBatch& batch_;
  const Comparing comparing_;
  RowReader reader_{version_};
  const std::size_t key_columns_;
  std::vector<Match> matches_;
  std::vector<std::uint64_t> filter_hashes_;    // By row, once a filter is tested.
  std::optional<HashIndex> firsts_;             // Unless the batch has only one row.
  absl::InlinedVector<std::int64_t, 4> ranks_;  // Of each row's key columns.
  std::vector<std::uint32_t> sought_;           // Rows of the batch that may still be in a block.
  std::vector<std::uint32_t> candidates_;       // Those that may be in the current one.
};

}  // namespace

Result<std::vector<Match>> find_rows(const TableVersion& version, Locators& locators, const RowBatch& batch,
                                     Comparing comparing) {
  return Finder(version, locators, batch, comparing).run();
}

BlockSearch& RowReader::open(std::uint32_t segment) {
  if (std::exchange(open_segment_, segment) != segment) block_.emplace(*version_.layout->segments[segment].block);
  return *block_;
}

Result<Value> RowReader::cell(Place place, std::uint32_t position) {
  if (version_.layout->shape->is_hole(position)) return Value();  // Only some replicas may have rewritten the block.
  const ColumnType type = version_.layout->shape->type(position);
  if (place.segment == Place::kMemory) return version_.memory->column(position).value_at(place.row, type);
  return open(place.segment).cell(place.row, position, type);
}

Result<bool> RowReader::equals(Place place, std::span<const Value> row) {
  for (std::uint32_t step = 0; step < row.size(); ++step) {
    const auto position = static_cast<std::uint32_t>((differed_ + step) % row.size());
    if (contains(version_.layout->shape->primary_key, position)) continue;
    if (same_value(TH_TRY(cell(place, position)), row[position])) continue;
    differed_ = position;
    return false;
  }
  return true;
}

}  // namespace th::rows
