#include "shard/sums/changes.h"

#include <numeric>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "rows/block/block_reader.h"
#include "rows/version/merge_policy.h"

namespace th::sums {
namespace {

using rows::Block;
using rows::ColumnValues;
using rows::Segment;

// All in proportion to Limits::block_rows. The figures are for its default.
struct Sizes {
  explicit Sizes(std::uint32_t block_rows)
      : scanned_rows(block_rows / 256),
        recent_rows(std::max(block_rows / 512, 2U)),
        expired_rows(std::max(block_rows / 512, 2U)) {}

  std::uint32_t scanned_rows;  // 512. A block of no more has no sums, so it is scanned anyway.
  std::uint32_t recent_rows;   // 256. So many are copied again for a correction, and a call reads about as many.
  std::uint32_t expired_rows;  // 256. Fewer at the start of a block are copied like any others.
};

constexpr std::size_t kMostKnown = 64;

}  // namespace

// Makes the delta of a layout from that of any other.
class DeltaMaker {
 public:
  DeltaMaker(const rows::TableVersion& version, const Delta& base, rows::Misses* misses)
      : layout_(*version.layout), base_(base), misses_(misses), delta_(std::make_shared<Delta>()) {
    delta_->layout_ = version.layout;
    delta_->position_ = version.position;
    delta_->positions_ = base.positions_;
  }

  // Null after a miss.
  Result<std::shared_ptr<const Delta>> run() && {
    const std::vector<Candidate> candidates = list_candidates();
    if (candidates.empty()) return std::move(delta_);
    for (const Candidate& candidate : candidates) TH_TRY(take(candidate));
    if (has_missed_) return nullptr;
    std::ranges::sort(delta_->odd_terms_, {}, &Delta::Term::segment);
    std::ranges::sort(delta_->sources_, {}, &Delta::Source::block);
    TH_TRY(make_copies());
    return std::move(delta_);
  }

 private:
  struct Candidate {
    const Segment* segment;
    const Delta::Source* known;  // In the base, or null.
    std::uint32_t first_row;
    std::uint32_t dead_rows;  // From that one on.
  };
  struct Rows {
    std::vector<ColumnValues> columns;  // For the delta's positions.
    std::vector<Delta::Origin> origins;
  };

  Sizes sizes() const { return Sizes(home()->env.limits.block_rows); }
  // Compaction keeps a table at half of it.
  std::uint32_t most_copied_rows() const { return 2 * tolerated_dead_rows(layout_, home()->env.limits.block_rows); }
  const std::shared_ptr<const rows::BlockHome>& home() const { return layout_.segments[0].block->home(); }

  static const Delta::Source* source_in(const Delta& delta, const Block* block) {
    const auto found = std::ranges::lower_bound(delta.sources_, block, {}, &Delta::Source::block);
    return found != delta.sources_.end() && found->block == block ? &*found : nullptr;
  }
  static bool copies(const Delta::Source* source, std::uint32_t row) {
    return source != nullptr && row >= source->first_row && source->dead->contains(row);
  }

  // The segments with dead rows, from the one with the fewest.
  std::vector<Candidate> list_candidates() const {
    std::vector<Candidate> candidates;
    for (const Segment& segment : layout_.segments) {
      if (!segment.dead) continue;
      const Delta::Source* const known = source_in(base_, segment.block.get());
      // This spares a look at the rows of every block.
      if (known != nullptr && known->dead == segment.dead) {
        candidates.push_back({&segment, known, known->first_row, known->copied_rows});
        continue;
      }
      const std::uint32_t gap = segment.dead->first_gap();
      const std::uint32_t first_row = gap >= sizes().expired_rows ? gap : 0;
      candidates.push_back({&segment, known, first_row, segment.dead->size() - first_row});
    }
    std::ranges::stable_sort(candidates, {}, &Candidate::dead_rows);
    return candidates;
  }

  Result<> take(const Candidate& candidate) {
    const auto [segment, known, first_row, dead_rows] = candidate;
    const bool fits = segment->rows > sizes().scanned_rows && copied_rows_ + dead_rows <= most_copied_rows();
    const bool is_copied = dead_rows == 0 || (fits && TH_TRY(read_new_rows(candidate)));
    if (is_copied) {
      copied_rows_ += dead_rows;
      delta_->sources_.push_back({segment->block.get(), segment->block, segment->dead, first_row, dead_rows});
    }
    if (first_row > 0) TH_PROBE("sums.expired_rows_cut");
    if (!is_copied || first_row > 0) {
      delta_->odd_terms_.push_back({static_cast<std::size_t>(segment - layout_.segments.data()),
                                    {first_row, segment->rows},
                                    is_copied ? nullptr : segment->dead.get()});
    }
    return {};
  }

  // Those that the base lacks. False if a call has read its share.
  Result<bool> read_new_rows(const Candidate& candidate) {
    const Block& block = *candidate.segment->block;
    const Delta::Source* const known = candidate.known;
    if (known != nullptr && known->dead == candidate.segment->dead) return true;
    if (misses_ != nullptr && fresh_.origins.size() >= sizes().recent_rows) return delta_->is_complete_ = false;
    const rows::RowSet none;
    const bool has_all_known = known != nullptr && known->first_row <= candidate.first_row;
    std::vector<std::uint32_t> listed = candidate.segment->dead->beyond(has_all_known ? *known->dead : none);
    std::erase_if(listed, [&](std::uint32_t row) { return row < candidate.first_row || copies(known, row); });
    TH_TRY(read(block, listed, fresh_));
    for (const std::uint32_t row : listed) fresh_.origins.push_back({&block, row});
    return true;
  }

  Result<> read(const Block& block, std::span<const std::uint32_t> listed, Rows& into) {
    if (listed.empty()) return {};
    into.columns.resize(delta_->positions_.size());
    rows::BlockReader reader(block, rows::Caching::on, misses_);
    for (auto column = into.columns.begin(); const std::uint32_t position : delta_->positions_) {
      Result<ColumnValues> values =
          position < block.summary().columns ? reader.read_rows(position, listed) : nulls(position, listed.size());
      has_missed_ = has_missed_ || !values;
      if (!values) TH_TRY(rows::unless_missed(values));
      (column++)->append(std::move(values).value_or(ColumnValues()));
    }
    return {};
  }

  ColumnValues nulls(std::uint32_t position, std::size_t count) const {
    return ColumnValues::of(rows::null_column(), static_cast<std::uint32_t>(count), layout_.shape->type(position));
  }

  // The rows of earlier copies that this delta has too.
  std::vector<std::uint32_t> still_dead(const Delta::Copies* old) const {
    std::vector<std::uint32_t> kept;
    const Delta::Source* source = nullptr;
    for (std::uint32_t row = 0; old != nullptr && row < old->origins.size(); ++row) {
      const Delta::Origin origin = old->origins[row];
      if (source == nullptr || source->block != origin.block) source = source_in(*delta_, origin.block);
      if (copies(source, origin.row)) kept.push_back(row);
    }
    return kept;
  }

  Result<> take_over(const Delta::Copies* old, std::span<const std::uint32_t> kept) {
    if (old == nullptr) return {};
    for (const std::uint32_t row : kept) fresh_.origins.push_back(old->origins[row]);
    return read(*old->block, kept, fresh_);
  }

  Result<> make_copies() {
    const auto rows_of = [](const auto& copies) { return copies ? copies->origins.size() : 0; };
    const std::vector<std::uint32_t> recent = still_dead(base_.recent_.get());
    const std::size_t unsettled_rows = recent.size() + fresh_.origins.size();
    if (unsettled_rows + rows_of(base_.settled_) != copied_rows_ || unsettled_rows > sizes().recent_rows) {
      const std::vector<std::uint32_t> settled = still_dead(base_.settled_.get());
      TH_CHECK(settled.size() + unsettled_rows == copied_rows_);
      TH_PROBE("sums.dead_rows_settled");
      TH_TRY(take_over(base_.settled_.get(), settled));
      TH_TRY(take_over(base_.recent_.get(), recent));
      delta_->settled_ = write(fresh_);
    } else if (recent.size() < rows_of(base_.recent_) || !fresh_.origins.empty()) {
      TH_TRY(take_over(base_.recent_.get(), recent));
      std::tie(delta_->settled_, delta_->recent_) = std::pair(base_.settled_, write(fresh_));
    } else {
      std::tie(delta_->settled_, delta_->recent_) = std::pair(base_.settled_, base_.recent_);
    }
    for (const auto& copies : {delta_->settled_, delta_->recent_}) {
      if (copies) delta_->removed_.push_back(copies->block);
    }
    return {};
  }

  // Null if there is no row.
  std::shared_ptr<const Delta::Copies> write(const Rows& unsorted) const {
    if (unsorted.origins.empty()) return nullptr;
    const rows::Shape& shape = *layout_.shape;
    const auto column_at = [&](std::uint32_t position) {
      const auto found = std::ranges::find(delta_->positions_, position);
      return found == delta_->positions_.end() ? nullptr : &unsorted.columns[found - delta_->positions_.begin()];
    };
    std::vector<std::uint32_t> order(unsorted.origins.size());
    std::iota(order.begin(), order.end(), 0);
    if (shape.order) {
      const std::vector<std::int64_t>& times = column_at(*shape.order)->numbers;
      std::ranges::stable_sort(order, {}, [&](std::uint32_t row) { return times[row]; });
    }
    rows::BlockWriter writer(shape, static_cast<std::uint32_t>(order.size()));
    for (std::uint32_t position = 0; position < shape.columns(); ++position) {
      const ColumnValues* column = column_at(position);
      writer.add(column != nullptr ? column->picked(order) : nulls(position, order.size()));
    }
    std::vector<Delta::Origin> origins(order.size());
    std::ranges::transform(order, origins.begin(), [&](std::uint32_t row) { return unsorted.origins[row]; });
    auto block = std::make_shared<const Block>(home(), layout_.shape, std::move(writer).finish());
    rows::Charge charge(home()->cache, block->summary().size_bytes + std::span(origins).size_bytes());
    return std::make_shared<const Delta::Copies>(std::move(block), std::move(origins), std::move(charge));
  }

  const rows::Layout& layout_;
  const Delta& base_;
  rows::Misses* misses_;
  std::shared_ptr<Delta> delta_;
  Rows fresh_;  // For the block that is made next.
  std::uint64_t copied_rows_ = 0;
  bool has_missed_ = false;
};

Delta::Term Delta::term(const rows::Layout& layout, std::size_t segment) const {
  const auto found = std::ranges::lower_bound(odd_terms_, segment, {}, &Term::segment);
  if (found != odd_terms_.end() && found->segment == segment) return *found;
  return {segment, {0, layout.segments[segment].rows}};
}

std::shared_ptr<const Delta> Changes::nearest(const rows::TableVersion& version,
                                              std::span<const std::uint32_t> positions) {
  const std::lock_guard lock(mutex_);
  const std::span<const std::uint32_t> copied = known_.empty() ? positions.first(0) : known_.back()->positions_;
  const std::uint32_t columns = version.layout->shape->columns();
  if (!known_.empty() && std::ranges::all_of(positions, [&](auto at) { return contains(copied, at); }) &&
      (copied.empty() || copied.back() < columns)) {
    const std::weak_ptr<const rows::Layout> layout = version.layout;
    return *std::ranges::min_element(known_.rbegin(), known_.rend(), {}, [&](const auto& delta) {
      const auto [low, high] = std::minmax(delta->position_, version.position);
      return delta->is_of(layout) ? 0 : high - low + 1;
    });
  }
  auto blank = std::make_shared<Delta>();
  for (std::uint32_t at = 0; at < columns; ++at) {
    if (contains(positions, at) || contains(copied, at)) blank->positions_.push_back(at);
  }
  return blank;
}

void Changes::remember(std::shared_ptr<const Delta> delta) {
  const std::lock_guard lock(mutex_);
  if (!known_.empty() && known_.back()->positions_.size() > delta->positions_.size()) return;
  std::erase_if(known_, [&](const auto& old) {
    return old->layout_.expired() || old->is_of(delta->layout_) || old->positions_ != delta->positions_;
  });
  if (known_.size() == kMostKnown) known_.erase(known_.begin());
  known_.push_back(std::move(delta));
}

Result<std::shared_ptr<const Delta>> Changes::at(const rows::TableVersion& version, std::span<const ColumnId> columns,
                                                 rows::Misses* misses) {
  const rows::Shape& shape = *version.layout->shape;
  absl::InlinedVector<std::uint32_t, 16> positions;
  if (shape.order) positions.push_back(*shape.order);
  for (const ColumnId id : columns) positions.push_back(TH_TRY(rows::position_of(shape, id)));
  std::shared_ptr<const Delta> delta = nearest(version, positions);
  const bool is_known = delta->is_complete_ && delta->is_of(version.layout);
  if (!is_known) delta = TH_TRY(DeltaMaker(version, *delta, misses).run());
  if (delta && (!is_known || misses == nullptr)) remember(delta);
  return delta;
}

}  // namespace th::sums
