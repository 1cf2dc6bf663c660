#include "shard/timeline/timeline.h"

#include "base/check.h"
#include "base/log.h"

namespace th::timeline {
namespace {

// A change takes about 70 bytes in the log, so this is half a byte for each stored row. It holds the erasure of all but
// the very busiest keys.
constexpr std::uint64_t kRowsForALoggedOne = 128;
// For each member. A host of many partitions also has their writes.
constexpr std::uint64_t kLeastLoggedRows = 1024;

}  // namespace

Timeline::Timeline(std::uint64_t id, Members members)
    : id_(id),
      moment_(std::make_shared<const Moment>(std::vector(members.begin(), members.end()), nullptr)),
      log_(moment_->position()) {
  for (const Moment::Member& member : members) readers_.emplace_back(member.table->journal, member.table->position);
}

std::shared_ptr<const Moment> Timeline::moment() const {
  const std::lock_guard lock(moment_mutex_);
  return moment_;
}

std::shared_ptr<const Moment> Timeline::catch_up(Members members, std::span<const std::uint32_t> columns, Instant now) {
  const std::lock_guard lock(mutex_);
  if (broken_) return nullptr;
  const Members held = moment_->members();
  std::vector<Moment::Member> newest;
  for (std::size_t at = 0; at < members.size(); ++at) {
    if (!members[at].version || members[at].version == held[at].version) continue;
    if (!readers_[at].reads(*members[at].table->journal)) return nullptr;
    if (members[at].version->index() < held[at].version->index()) continue;
    if (newest.empty()) newest.assign(held.begin(), held.end());
    newest[at] = members[at];
  }
  if (!columns.empty() && !log_.keeps(columns)) {
    const auto width = [](const Moment::Member& member) {
      return std::pair(member.table->layout->shape->columns(), member.table->layout->shape->last_change);
    };
    log_.widen(*std::ranges::max(newest.empty() ? held : Members(newest), {}, width).table->layout->shape, columns);
  }
  if (newest.empty()) return moment_;

  std::uint64_t position = moment_->position();
  for (std::size_t at = 0; at < held.size(); ++at) {
    if (newest[at].version != held[at].version) take_changes(at, *newest[at].table, position, now);
  }
  if (broken_) return nullptr;
  auto next = std::make_shared<const Moment>(std::move(newest), moment_.get());
  TH_CHECK(next->position() == position);
  const auto last = moment_;  // Its versions are freed outside the lock.
  const std::lock_guard swap(moment_mutex_);
  return moment_ = std::move(next);
}

void Timeline::take_changes(std::size_t member, const rows::TableVersion& table, std::uint64_t& position, Instant now) {
  using enum rows::Change::Kind;
  const rows::TableVersion& before = *moment_->members()[member].table;
  std::optional<std::uint64_t> rows = before.live_rows();
  if (table.position != before.position) {
    for (const rows::Change& change : readers_[member].take(table.position)) {
      position = log_.add(change, position, now);
      if (change.kind == unlisted) rows.reset();
      if (rows) *rows += change.kind == added ? change.rows.size() : -change.rows.size();
    }
  }
  // Rows that came or went unannounced would stay wrong in all that is kept.
  if (!rows || *rows == table.live_rows()) return;
  log::warn("partition {} has {} rows where its journal accounts for {}, so its running tallies are made again",
            moment_->members()[member].partition, table.live_rows(), *rows);
  broken_ = true;
}

std::optional<ChangeLog::Patch> Timeline::patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const {
  const std::lock_guard lock(mutex_);
  TH_CHECK(std::max(from, to) <= moment_->position());
  return log_.patch(orders, from, to);
}

std::uint64_t Timeline::trim(Instant now) {
  const std::lock_guard lock(mutex_);
  log_.trim(std::max(moment_->rows() / kRowsForALoggedOne, kLeastLoggedRows * readers_.size()), now);
  return log_.size_bytes();
}

}  // namespace th::timeline
