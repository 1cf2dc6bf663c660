#include "rows/history.h"

#include "base/types.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kLeastLateRows = 16;
constexpr std::size_t kLateTextBytes = 64_KiB;

}  // namespace

void History::watch() const {
  if (!watched_->load(std::memory_order_relaxed)) watched_->store(true, std::memory_order_relaxed);
}

void History::add(const std::shared_ptr<const Shape>& shape, std::span<const Value> row, std::int64_t order,
                  std::uint64_t hash, std::uint32_t most_late_rows) {
  if (!orders_.contains(order)) return orders_.include(order);
  if (late_ && (late_rows_ >= most_late_rows || late_->text_bytes() >= kLateTextBytes)) {
    watched_->store(false, std::memory_order_relaxed);
  }
  if (!watched_->load(std::memory_order_relaxed)) return start_epoch();
  while (!late_ || !late_->append(row, hash)) {
    const std::uint32_t capacity = std::max(kLeastLateRows, 2 * late_rows_);
    late_ = late_ ? late_->grown(row, capacity) : std::make_shared<MemoryTable>(shape, capacity);
  }
  ++late_rows_;
}

void History::start_epoch() {
  ++epoch_;
  late_ = nullptr;
  late_rows_ = 0;
}

void History::expire(std::int64_t before) {
  start_epoch();
  orders_ = before > orders_.max ? Range() : Range{std::max(before, orders_.min), orders_.max};
}

}  // namespace th::rows
