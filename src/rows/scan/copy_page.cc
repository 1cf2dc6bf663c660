#include "rows/scan/copy_page.h"

#include <numeric>
#include <utility>

#include "base/check.h"

namespace th::rows {
namespace {

// Sorting a page costs about as much as filtering it a few dozen times.
constexpr std::uint32_t kWishesBeforeSorting = 24;

Packed allocate(Buffer& buffer, std::uint32_t rows, std::uint8_t width, std::int64_t base = 0) {
  buffer = Buffer(std::size_t{rows} * width);
  return {buffer.data(), base, width};
}

// As wide as the type's values can be, and no wider than a chunk has them.
Packed allocate(Buffer& buffer, std::uint32_t rows, ColumnType type) {
  if (type == ColumnType::int32) return allocate(buffer, rows, 4, std::numeric_limits<std::int32_t>::min());
  return allocate(buffer, rows, type == ColumnType::boolean || type == ColumnType::string ? 1 : 8);
}

// The rows by ascending value, sorted a byte at a time.
std::vector<std::uint32_t> ascending(const Packed& values, std::uint32_t count) {
  std::vector<std::int64_t> numbers(count);
  for (std::uint32_t row = 0; row < count; ++row) numbers[row] = values[row];
  const Range all = Range::of(numbers);
  std::vector<std::uint32_t> rows(count);
  std::vector<std::uint32_t> spare(count);
  std::iota(rows.begin(), rows.end(), 0);
  for (int shift = 0; std::cmp_less(shift, std::bit_width(all.spread())); shift += 8) {
    const auto digit = [&](std::uint32_t row) { return (Range{all.min, numbers[row]}.spread() >> shift) & 0xff; };
    std::array<std::uint32_t, 256> starts{};
    for (std::uint32_t row = 0; row < count; ++row) ++starts[digit(row)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const std::uint32_t row : rows) spare[starts[digit(row)]++] = row;
    rows.swap(spare);
  }
  return rows;
}

}  // namespace

std::optional<std::size_t> CopyForm::slot_of(std::uint32_t position) const {
  const auto found = std::ranges::find(positions, position);
  return found != positions.end() ? std::optional<std::size_t>(found - positions.begin()) : std::nullopt;
}

CopyPage::CopyPage(std::shared_ptr<const CopyForm> form, std::uint32_t capacity_rows)
    : views_(form->slots()),
      zones_(capacity_rows / form->zone_rows + 1),
      form_(std::move(form)),
      buffers_(2 * views_.size()),
      capacity_rows_(capacity_rows) {
  views_.back().values = allocate(buffers_[2 * form_->source_slot()], capacity_rows, 4);
  for (std::size_t slot = 0; slot < form_->positions.size(); ++slot) {
    const Column& column = form_->shape->schema.columns[form_->positions[slot]];
    views_[slot].values = allocate(buffers_[2 * slot], capacity_rows, column.type);
    if (column.nullable) views_[slot].nulls = allocate(buffers_[2 * slot + 1], capacity_rows, 1);
  }
  charge();
}

template <class Read>
void CopyPage::fill(Read read) {
  views_.resize(form_->slots());
  buffers_.resize(2 * views_.size());
  sorted_.resize(views_.size());
  capacity_rows_ = rows_;
  std::vector<std::int64_t> numbers(rows_);
  for (std::size_t slot = 0; slot < views_.size(); ++slot) {
    read(&ColumnView::values, slot, numbers.data());
    views_[slot].values = pack(numbers, buffers_[2 * slot]);
    if (!form_->nullable(slot)) continue;
    read(&ColumnView::nulls, slot, numbers.data());
    views_[slot].nulls = pack(numbers, buffers_[2 * slot + 1]);
  }
  charge();
}

CopyPage::CopyPage(std::span<const CopyPage* const> parts) : form_(parts[0]->form_) {
  for (const CopyPage* part : parts) {
    rows_ += part->rows_;
    has_removed_ = has_removed_ || part->has_removed_;
    zones_.insert(zones_.end(), part->zones_.begin(), part->zones_.begin() + part->rows_ / form_->zone_rows);
  }
  fill([&](Packed ColumnView::* which, std::size_t slot, std::int64_t* numbers) {
    for (const CopyPage* part : parts) {
      const Packed from = part->views_[slot].*which;
      for (std::uint32_t row = 0, rows = part->rows_; row < rows; ++row) *numbers++ = from[row];
    }
  });
}

CopyPage::CopyPage(const CopyPage& other, std::size_t slot)
    : form_(other.form_), rows_(other.rows_), has_removed_(other.has_removed_) {
  const std::vector<std::uint32_t> rows = ascending(other.views_[slot].values, rows_);
  fill([&](Packed ColumnView::* which, std::size_t each, std::int64_t* numbers) {
    std::ranges::transform(rows, numbers, [from = other.views_[each].*which](std::uint32_t row) { return from[row]; });
  });
  fences_.reserve(rows_ / kFenceRows + 1);
  for (std::uint32_t row = 0; row < rows_; row += kFenceRows) fences_.push_back(views_[slot].values[row]);
}

CopyPage::CopyPage(const CopyPage& other, std::span<const std::uint32_t> removed)
    : views_(other.views_),
      zones_(other.zones_),
      form_(other.form_),
      buffers_(other.buffers_.size()),
      capacity_rows_(other.capacity_rows_),
      rows_(other.rows_),
      has_removed_(true),
      sorted_(other.sorted_.size()) {
  const auto copy = [&](Packed& packed, std::size_t at) {
    if (packed.width == 0) return;
    packed = allocate(buffers_[at], capacity_rows_, packed.width, packed.base);
    std::copy_n(other.buffers_[at].data(), std::size_t{rows_} * packed.width, buffers_[at].data());
  };
  for (std::size_t slot = 0; slot < form_->positions.size(); ++slot) {
    copy(views_[slot].values, 2 * slot);
    copy(views_[slot].nulls, 2 * slot + 1);
  }
  const Packed& old_sources = other.views_.back().values;
  Buffer& buffer = buffers_[2 * form_->source_slot()];
  const Packed& sources = views_.back().values = allocate(buffer, capacity_rows_, 4);
  for (std::uint32_t row = 0; row < rows_; ++row) store(sources, buffer, row, old_sources[row]);
  for (const std::uint32_t row : removed) store(sources, buffer, row, CopyForm::kRemoved);
  charge();
}

CopyPage::~CopyPage() { form_->room->used_bytes -= size_bytes_; }

void CopyPage::charge() {
  size_bytes_ = sizeof(CopyPage) + views_.size() * (sizeof(ColumnView) + 2 * sizeof(Buffer) + sizeof(Sorted)) +
                (capacity_rows_ / form_->zone_rows + 1) * sizeof(Range) +
                capacity_rows_ / kFenceRows * sizeof(std::int64_t);
  for (const Buffer& buffer : buffers_) size_bytes_ += buffer.size_bytes();
  form_->room->used_bytes += size_bytes_;
}

void CopyPage::append(const LooseRows& from, std::uint32_t row) {
  for (std::size_t slot = 0; slot < views_.size(); ++slot) {
    const ColumnView& view = views_[slot];
    store(view.values, buffers_[2 * slot], rows_, from[slot].numbers[row]);
    if (view.has_nulls()) store(view.nulls, buffers_[2 * slot + 1], rows_, from[slot].nulls[row]);
  }
  zones_[rows_++ / form_->zone_rows].include(from[0].numbers[row]);
}

std::shared_ptr<const CopyPage> CopyPage::sorted_by(std::size_t slot, bool& may_sort) const {
  {
    const std::lock_guard lock(mutex_);
    Sorted& sorted = sorted_[slot];
    if (sorted.page) return sorted.page;
    if (++sorted.wishes < kWishesBeforeSorting || !may_sort) return nullptr;
    sorted.wishes = 0;
  }
  // New rows need room more than this does.
  if (!form_->room->fits(size_bytes_ + form_->room->most_bytes / 8)) return nullptr;
  may_sort = false;
  TH_PROBE("table_copy.page_sorted");
  auto page = std::make_shared<const CopyPage>(*this, slot);
  const std::lock_guard lock(mutex_);
  return sorted_[slot].page = std::move(page);
}

void CopyPage::forget_sorted() const {
  const std::lock_guard lock(mutex_);
  std::ranges::fill(sorted_, Sorted());
}

Run CopyPage::around(Range values) const {
  const auto below = static_cast<std::uint32_t>(std::ranges::lower_bound(fences_, values.min) - fences_.begin());
  const auto within = static_cast<std::uint32_t>(std::ranges::upper_bound(fences_, values.max) - fences_.begin());
  return {(std::max(below, 1U) - 1) * kFenceRows, std::min(within * kFenceRows, rows_)};
}

}  // namespace th::rows
