#include "shard/sums/trail.h"

#include "base/log.h"

namespace th::sums {
namespace {

// These two bound what one call does for all, to a few milliseconds.
constexpr std::uint64_t kMostRowsAtOnce = 8192;
constexpr std::uint64_t kMostReadRowsAtOnce = 128;
// A change takes about 70 bytes.
constexpr std::uint64_t kRowsForALoggedOne = 128;
constexpr std::uint64_t kLeastLoggedRows = 1024;
constexpr std::uint64_t kMostLoggedRows = 16384;
constexpr Duration kTrimEvery = 1s;

}  // namespace

Trail::Trail(std::uint64_t id, const rows::TableVersion& version)
    : id_(id),
      reader_(version.journal, version.position),
      log_(version.position),
      position_(version.position),
      live_rows_(version.live_rows()) {}

std::optional<Trail::Patch> Trail::patch(std::uint64_t from, const rows::TableVersion& version, rows::Range orders,
                                         std::span<const std::uint32_t> columns, Instant now) {
  if (from == version.position) return Patch();
  const std::lock_guard lock(mutex_);
  if (!log_.keeps(columns)) log_.widen(*version.layout->shape, columns);
  if (version.position > position_) catch_up(version, now);
  return from <= position_ ? log_.patch(orders, from, version.position) : std::nullopt;
}

void Trail::catch_up(const rows::TableVersion& version, Instant now) {
  using enum rows::Change::Kind;
  std::optional<std::uint64_t> rows = std::exchange(live_rows_, version.live_rows());
  std::uint64_t read_rows = 0;
  for (const rows::Change& change : reader_.take(version.position)) {
    if (!change.memory) read_rows += change.rows.size();
    if (version.position - change.begin > kMostRowsAtOnce || (!change.memory && read_rows > kMostReadRowsAtOnce)) {
      log_.forget(change.orders, change.end);
    } else {
      rows::Misses misses;
      log_.add(change, change.begin, now, &misses);
    }
    if (change.kind == unlisted) rows.reset();
    if (rows) *rows += change.kind == added ? change.rows.size() : -change.rows.size();
  }
  position_ = version.position;
  // Rows that came or went unannounced would stay wrong in all that is kept.
  if (rows && *rows != live_rows_) {
    log::warn("a table has {} rows where its journal accounts for {}, so its windows are added up again", live_rows_,
              *rows);
    log_.forget(rows::Range::all(), position_);
  }
  if (now < trimmed_at_ + kTrimEvery) return;
  trimmed_at_ = now;
  log_.trim(std::clamp(live_rows_ / kRowsForALoggedOne, kLeastLoggedRows, kMostLoggedRows), now);
  size_bytes_ = log_.size_bytes();
}

}  // namespace th::sums
