#include "shard/sums/trail.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/log.h"

namespace th::sums {
namespace {

// These two bound what one call does for all, to a few milliseconds.
constexpr std::uint64_t kMostRowsAtOnce = 8192;
constexpr std::uint64_t kMostReadRowsAtOnce = 128;
// A change takes about 70 bytes.
constexpr std::uint64_t kRowsForALoggedOne = 128;
constexpr std::uint64_t kBytesForALoggedRow = 40;  // Of Request::most_bytes.
constexpr std::uint64_t kChunksOfALog = 8;
constexpr std::uint64_t kLeastLoggedRows = 1024;
constexpr std::uint64_t kMostLoggedRows = 16384;
constexpr Duration kTrimEvery = 1s;
// A copy takes about 0.2 ms and 20 KiB. With more ends than copies, the others read their blocks.
constexpr std::size_t kMostCopies = 16;
constexpr Duration kBetweenCopies = 200ms;
constexpr Duration kIdleLifeOfACopy = 5s;

rows::Range widened(rows::Range orders, std::uint64_t margin) {
  const auto to_min = rows::Range{INT64_MIN, orders.min}.spread();
  const auto to_max = rows::Range{orders.max, INT64_MAX}.spread();
  return {static_cast<std::int64_t>(static_cast<std::uint64_t>(orders.min) - std::min(margin, to_min)),
          static_cast<std::int64_t>(static_cast<std::uint64_t>(orders.max) + std::min(margin, to_max))};
}

}  // namespace

Trail::Trail(std::uint64_t id, const rows::TableVersion& version, std::uint64_t most_bytes)
    : id_(id),
      reader_(version.journal, version.position, most_bytes),
      log_(version.position),
      position_(version.position),
      live_rows_(version.live_rows()) {}

std::optional<Trail::Patch> Trail::patch(const Request& request, rows::Range orders, std::uint64_t from) {
  if (from == request.version.position) return Patch();
  const std::lock_guard lock(mutex_);
  prepare(request);
  return from <= position_ ? log_.patch(orders, from, request.version.position) : std::nullopt;
}

std::optional<rows::Stretch> Trail::rows_of(const Request& request, rows::Range orders, std::uint64_t margin,
                                            std::uint32_t most_rows) {
  const std::lock_guard lock(mutex_);
  prepare(request);
  const auto found = std::ranges::find_if(copies_, [&](const Copy& each) { return each.orders.contains(orders); });
  Copy* copy = found != copies_.end() ? &*found : nullptr;
  if (copy != nullptr && !is_true_at(*copy, request.version.position)) {
    if (request.version.position < copy->first_position) return std::nullopt;
    TH_PROBE("sums.copy_outdated");
    copies_.erase(found);
    copy = nullptr;
  }
  if (copy == nullptr && margin > 0) copy = add_copy(request, widened(orders, margin), most_rows);
  if (copy == nullptr) return std::nullopt;
  TH_PROBE("sums.copy_read");
  copy->used = request.now;
  rows::Run run{0, copy->cut};
  while (run.end < copy->rows && copy->sorted[run.end] <= orders.max) ++run.end;
  while (run.end > 0 && copy->sorted[run.end - 1] > orders.max) --run.end;
  for (run.begin = copy->cut = run.end; run.begin > 0 && copy->sorted[run.begin - 1] >= orders.min;) --run.begin;
  return run.size() > 0 ? timeline::Sheet::stretch(copy->sheet, run) : rows::Stretch();
}

bool Trail::is_true_at(Copy& copy, std::uint64_t position) const {
  if (copy.first_position <= position && position <= copy.last_position) return true;
  const auto patch = log_.patch(copy.orders, std::clamp(position, copy.first_position, copy.last_position), position);
  if (!patch || !patch->added.empty() || !patch->removed.empty()) return false;
  (position < copy.first_position ? copy.first_position : copy.last_position) = position;
  return true;
}

// New rows would soon outdate one that reaches the newest.
Trail::Copy* Trail::add_copy(const Request& request, rows::Range orders, std::uint32_t most_rows) {
  const auto& [version, columns, now, most_bytes] = request;
  if (now < may_copy_from_ || orders.max >= version.layout->orders.max) return nullptr;
  may_copy_from_ = now + kBetweenCopies;
  std::erase_if(copies_, [&](const Copy& each) { return each.used + kIdleLifeOfACopy <= request.now; });
  if (copies_.size() == kMostCopies || copies_bytes() >= most_bytes) return nullptr;
  timeline::Sheet::Shared sheet = timeline::Sheet::of_version(version, orders, columns_, most_rows);
  if (!sheet) return nullptr;
  // The latest comes first, so that those which the ends have nearly left fall idle.
  const rows::Packed sorted = (*timeline::Sheet::stretch(sheet, {}).columns)[*version.layout->shape->order].values;
  copies_.insert(copies_.begin(), {orders, version.position, version.position, now, sheet, sorted, sheet->rows()});
  measure(most_bytes);
  return copies_.data();
}

void Trail::prepare(const Request& request) {
  if (!std::ranges::includes(columns_, request.columns)) {
    std::ranges::remove_copy_if(request.columns, std::back_inserter(columns_),
                                [this](std::uint32_t column) { return contains(columns_, column); });
    std::ranges::sort(columns_);
    copies_.clear();
  }
  if (!log_.keeps(request.columns)) log_.widen(*request.version.layout->shape, columns_);
  if (request.version.position > position_) catch_up(request);
}

void Trail::catch_up(const Request& request) {
  const auto& [version, columns, now, most_bytes] = request;
  using enum rows::Change::Kind;
  log_.limit_chunks(most_bytes / kBytesForALoggedRow / kChunksOfALog);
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
  if (now >= trimmed_at_ + kTrimEvery) {
    trimmed_at_ = now;
    const std::uint64_t logged_rows = std::clamp(live_rows_ / kRowsForALoggedOne, kLeastLoggedRows, kMostLoggedRows);
    log_.trim(std::min(logged_rows, most_bytes / kBytesForALoggedRow), now);
  }
  measure(most_bytes);
}

std::uint64_t Trail::copies_bytes() const {
  std::uint64_t total = 0;
  for (const Copy& copy : copies_) total += copy.sheet->size_bytes();
  return total;
}

// Long strings may fill it at any time, and then no later call may come.
void Trail::measure(std::uint64_t most_bytes) {
  std::uint64_t total = log_.size_bytes();
  if (total > 2 * most_bytes) {
    log_.shrink_to(2 * most_bytes);
    total = log_.size_bytes();
  }
  size_bytes_ = total + copies_bytes();
}

}  // namespace th::sums
