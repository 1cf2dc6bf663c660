#include "rows/version/history.h"

#include <utility>

#include "base/types.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kLeastLateRows = 16;
constexpr std::size_t kLateTextBytes = 32_KiB;

}  // namespace

void History::watch() const {
  if (!watched_->load(std::memory_order_relaxed)) watched_->store(true, std::memory_order_relaxed);
}

bool History::follows(const Bookmark& mark) const {
  return same_table(mark) && mark.epoch == epoch_ && mark.late_rows >= older_.first && removals_.since(mark.removals) &&
         (mark.expiries == expiries_ || mark.order.empty() || mark.order.min >= expired_before_);
}

void History::add(const std::shared_ptr<const Shape>& shape, std::span<const Value> row, std::int64_t order,
                  std::uint64_t hash, std::uint32_t most_late_rows) {
  if (!orders_.contains(order)) return orders_.include(order);
  std::shared_ptr<MemoryTable>& table = newer_.table;
  if (!table || newer_.rows >= most_late_rows / 2 || table->text_bytes() >= kLateTextBytes) {
    // Each table that fills up must have been asked for anew.
    const bool watched =
        table ? watched_->exchange(false, std::memory_order_relaxed) : watched_->load(std::memory_order_relaxed);
    if (!watched) return start_epoch();
    if (table) older_ = std::exchange(newer_, {.first = newer_.first + newer_.rows});
  }
  while (!table || !table->append(row, hash)) {
    const std::uint32_t capacity = std::max(kLeastLateRows, 2 * newer_.rows);
    table = table ? table->grown(row, capacity) : std::make_shared<MemoryTable>(shape, capacity);
  }
  ++newer_.rows;
}

void History::add_unseen(Range orders) {
  orders_ = orders_ | orders;
  start_epoch();
}

void History::start_epoch() {
  ++epoch_;
  older_ = {};
  newer_ = {};
  removals_ = {};
}

void History::expire(std::int64_t before) {
  ++expiries_;
  expired_before_ = std::max(expired_before_, before);
  orders_ = before > orders_.max ? Range() : Range{std::max(before, orders_.min), orders_.max};
}

}  // namespace th::rows
