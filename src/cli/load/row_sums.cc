#include "cli/load/row_sums.h"

#include "ingest/write/partition_key.h"

namespace th::load {
namespace {

constexpr std::int64_t kStretches = 65536;  // Of the retention.
// The nodes' clocks may be so far ahead of this one.
constexpr Duration kClockSlack = 10s;

}  // namespace

RowSums::RowSums(const Schema& schema, std::int64_t now_us)
    : hasher_(schema, kMaxColumns),
      retention_us_(std::chrono::seconds(schema.retention_s) / 1us),
      oldest_us_(now_us - retention_us_),
      time_position_(retention_us_ > 0 ? position_of(schema, schema.order_by) : 0) {}

RowSums RowSums::without_rows() const {
  RowSums none = *this;
  none.by_stretch_.clear();
  return none;
}

std::int64_t RowSums::stretch_of(std::int64_t time_us) const {
  return (std::clamp(time_us, oldest_us_, oldest_us_ + 2 * retention_us_) - oldest_us_) / (retention_us_ / kStretches);
}

void RowSums::add(std::span<const Value> row) {
  const std::int64_t stretch = retention_us_ > 0 ? stretch_of(std::get<std::int64_t>(row[time_position_])) : 0;
  by_stretch_[stretch] += hasher_.hash_of({.numbered = true, .as_read = row});
}

void RowSums::merge(const RowSums& other) {
  for (const auto& [stretch, sum] : other.by_stretch_) by_stretch_[stretch] += sum;
}

bool RowSums::has_rows_of(const RowSums& other, std::int64_t now_us) const {
  const std::int64_t gone = retention_us_ > 0 ? stretch_of(now_us + kClockSlack / 1us - retention_us_) : -1;
  return std::equal(by_stretch_.upper_bound(gone), by_stretch_.end(), other.by_stretch_.upper_bound(gone),
                    other.by_stretch_.end());
}

}  // namespace th::load
