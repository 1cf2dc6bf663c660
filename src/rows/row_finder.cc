#include "rows/row_finder.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "rows/block_cache.h"
#include "rows/cached_block.h"
#include "rows/key_filter.h"

namespace th::rows {
namespace {

// With more keys to test than this, reading a whole filter is cheaper than reading a line for each.
constexpr std::size_t kMostLineReads = 8;

using KeyColumns = absl::InlinedVector<const ColumnView*, 4>;

class Finder {
 public:
  Finder(const TableVersion& version, const RowBatch& batch)
      : version_(version), shape_(*version.layout->shape), batch_(batch), matches_(batch.rows()) {}

  Result<std::vector<Match>> run() && {
    link_repeats();
    if (version_.memory) search_memory();
    Ranges ranks(shape_.primary_key.size());
    for (std::uint32_t row = 0; row < matches_.size(); ++row) {
      if (matches_[row].first != row || matches_[row].stored || !within(row, version_.layout->key_ranks)) continue;
      sought_.push_back(row);
      for (std::size_t key = 0; key < ranks.size(); ++key) ranks[key].include(rank(row, key));
    }
    const auto& segments = version_.layout->segments;
    for (auto at = static_cast<std::uint32_t>(segments.size()); at-- > 0 && !sought_.empty();) {
      const auto overlap = [](Range left, Range right) { return left.overlaps(right); };
      if (std::ranges::equal(ranks, segments[at].block->summary().key_ranks, overlap)) TH_TRY(search_block(at));
    }
    return std::move(matches_);
  }

 private:
  using Ranges = absl::InlinedVector<Range, 4>;

  std::int64_t rank(std::uint32_t row, std::size_t key) const {
    return rank_of(batch_.row(row)[shape_.primary_key[key]]);
  }

  bool within(std::uint32_t row, const std::vector<Range>& ranks) const {
    for (std::size_t key = 0; key < ranks.size(); ++key) {
      if (!ranks[key].contains(rank(row, key))) return false;
    }
    return true;
  }

  void link_repeats() {
    for (std::uint32_t row = 0; row < matches_.size(); ++row) matches_[row].hash = hash_key(shape_, batch_.row(row));
    if (matches_.size() < 2) return;
    HashIndex seen(batch_.rows());
    for (std::uint32_t row = 0; row < matches_.size(); ++row) {
      matches_[row].first = seen.find_or_add(matches_[row].hash, row, [&](std::uint32_t earlier) {
        return std::ranges::all_of(shape_.primary_key, [&](std::uint32_t position) {
          return batch_.row(earlier)[position] == batch_.row(row)[position];
        });
      });
    }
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

  Result<> search_block(std::uint32_t at) {
    const Segment& segment = version_.layout->segments[at];
    const Block& block = *segment.block;
    candidates_.clear();
    for (const std::uint32_t row : sought_) {
      if (within(row, block.summary().key_ranks)) candidates_.push_back(row);
    }
    if (!candidates_.empty() && block.summary().filter_lines > 0) TH_TRY(filter_candidates(block));
    if (candidates_.empty()) return {};

    const auto pinned = block.pin();
    pinned->mark_used();
    const HashIndex* index = TH_TRY(pinned->primary_index());
    KeyColumns keys;
    for (const std::uint32_t position : shape_.primary_key) keys.push_back(TH_TRY(pinned->stored_column(position)));
    for (const std::uint32_t row : candidates_) search(row, at, *index, keys, segment.dead);
    std::erase_if(sought_, [&](std::uint32_t row) { return matches_[row].stored.has_value(); });
    return {};
  }

  // Decodes only the key's columns, past the cache.
  Result<bool> has_key(const Block& block, std::uint32_t row) const {
    std::vector<std::uint32_t> alike;
    for (const std::uint32_t position : shape_.primary_key) {
      const OnlyRows only = alike.empty() ? OnlyRows() : alike;
      const auto tokens = TH_TRY(block.read_column(position, shape_.type(position), only)).tokens();
      const std::int64_t wanted = token_of(batch_.row(row)[position]);
      std::vector<std::uint32_t> still_alike;
      for (std::uint32_t at = 0; at < tokens.size(); ++at) {
        if (tokens[at] == wanted) still_alike.push_back(only ? alike[at] : at);
      }
      if (still_alike.empty()) return false;
      alike = std::move(still_alike);
    }
    return true;
  }

  Result<> filter_candidates(const Block& block) {
    auto cached = block.cached();
    if (cached && cached->has_primary_index()) return {};
    const bool few = candidates_.size() <= kMostLineReads;
    const Bytes* filter = nullptr;
    if (!few || (cached && cached->has_key_filter()) ||
        (block.cache().roomy() && block.count_filter_miss() > kMostLineReads)) {
      cached = block.pin();
      cached->mark_used();
      filter = TH_TRY(cached->key_filter());
    }
    std::size_t kept = 0;
    Bytes lone_line;
    for (const std::uint32_t row : candidates_) {
      const std::uint32_t line = key_filter::line_of(matches_[row].hash, block.summary().filter_lines);
      if (filter == nullptr) lone_line = TH_TRY(block.read_filter({line, line + 1}));
      const char* bits = filter != nullptr ? filter->data() + line * key_filter::kLineBytes : lone_line.data();
      // A trickle of random keys passes every filter now and then, and must not index every block for it.
      if (key_filter::may_hold(bits, matches_[row].hash) && (!few || kept > 0 || TH_TRY(has_key(block, row))))
        candidates_[kept++] = row;
    }
    candidates_.resize(kept);
    return {};
  }

  const TableVersion& version_;
  const Shape& shape_;
  const RowBatch& batch_;
  std::vector<Match> matches_;
  std::vector<std::uint32_t> sought_;      // Rows of the batch that may still be in a block.
  std::vector<std::uint32_t> candidates_;  // Those that may be in the current one.
};

}  // namespace

Result<std::vector<Match>> find_rows(const TableVersion& version, const RowBatch& batch) {
  return Finder(version, batch).run();
}

Result<Value> RowReader::cell(Place place, std::uint32_t position) {
  const ColumnType type = version_.layout->shape->type(position);
  if (place.segment == Place::kMemory) return version_.memory->column(position).value_at(place.row, type);
  if (place.segment != pinned_segment_) {
    pinned_ = version_.layout->segments[place.segment].block->pin();
    pinned_segment_ = place.segment;
  }
  return TH_TRY(pinned_->stored_column(position))->value_at(place.row, type);
}

Result<bool> RowReader::equals(Place place, std::span<const Value> row) {
  for (std::uint32_t position = 0; position < row.size(); ++position) {
    if (!same_value(TH_TRY(cell(place, position)), row[position])) return false;
  }
  return true;
}

}  // namespace th::rows
