#include "rows/version/journal.h"

#include <algorithm>

#include "base/check.h"

namespace th::rows {
namespace {

// Readers come at least once a second. These cover that at a few thousand corrections a second for one partition, and
// keep a bulk load from holding its rows twice.
constexpr std::size_t kMostChanges = 4096;
constexpr std::size_t kMostListedRows = 16384;

}  // namespace

Journal::Reader::Reader(std::shared_ptr<Journal> journal, std::uint64_t position, std::uint64_t most_bytes)
    : journal_(std::move(journal)), most_bytes_(most_bytes), position_(position) {
  const std::lock_guard lock(journal_->mutex_);
  journal_->readers_.push_back(this);
  journal_->has_readers_ = true;
}

Journal::Reader::~Reader() {
  const std::lock_guard lock(journal_->mutex_);
  std::erase(journal_->readers_, this);
  journal_->has_readers_ = !journal_->readers_.empty();
  journal_->fit();
}

std::vector<Change> Journal::Reader::take(std::uint64_t position) {
  std::vector<Change> taken;
  // What happened while nobody read the journal is unknown.
  const auto skip_to = [&](std::uint64_t next) {
    if (position_ < next) taken.push_back({.begin = std::exchange(position_, next), .end = next});
  };
  const std::lock_guard lock(journal_->mutex_);
  std::deque<Change>& changes = journal_->changes_;
  for (auto change = std::ranges::upper_bound(changes, position_, {}, &Change::end);
       change != changes.end() && change->begin < position; ++change) {
    skip_to(change->begin);
    const std::uint64_t end = std::min(change->end, position);
    Change& part = taken.emplace_back(change->kind, change->orders, change->memory, change->block);
    if (change->kind != Change::Kind::unlisted) {
      const auto rows = std::span(change->rows).subspan(position_ - change->begin, end - position_);
      part.rows.assign(rows.begin(), rows.end());
    }
    part.begin = std::exchange(position_, end);
    part.end = end;
  }
  skip_to(position);

  std::uint64_t slowest = position_;
  for (const Reader* reader : journal_->readers_) slowest = std::min(slowest, reader->position_);
  while (!changes.empty() && changes.front().end <= slowest) journal_->drop_oldest();
  journal_->fit();
  return taken;
}

std::uint64_t Journal::add_row(const std::shared_ptr<const MemoryTable>& memory, std::uint32_t row, Range order) {
  if (!has_readers_.load(std::memory_order_relaxed)) return ++position_;
  const std::lock_guard lock(mutex_);
  const Change* last = changes_.empty() ? nullptr : &changes_.back();
  if (last == nullptr || last->kind != Change::Kind::added || last->memory != memory || last->end != position_) {
    keep({.kind = Change::Kind::added, .orders = {}, .memory = memory, .begin = position_});
  }
  Change& change = changes_.back();
  change.orders = change.orders | order;
  change.rows.push_back(row);
  change.end = ++position_;
  fit();
  return position_;
}

std::uint64_t Journal::add(Change change) {
  change.begin = position_;
  change.end = position_ += change.kind == Change::Kind::unlisted ? 1 : change.rows.size();
  if (!has_readers_.load(std::memory_order_relaxed)) return position_;
  const std::lock_guard lock(mutex_);
  keep(std::move(change));
  fit();
  return position_;
}

void Journal::keep(Change change) {
  if (changes_.size() >= kMostChanges) drop_oldest();
  for (Change& old : changes_) {
    if (memory_tables_ == 0 || old.end + kMostListedRows > position_) break;
    if (!old.memory) continue;
    TH_PROBE("journal.reader_lagged");
    held_bytes_ -= old.held_bytes;
    old = {.orders = old.orders, .begin = old.begin, .end = old.end};
    --memory_tables_;
  }
  const auto has_table = [](const Change& old) { return old.memory != nullptr; };
  const bool is_counted = change.memory && memory_tables_ > 0 &&
                          std::find_if(changes_.rbegin(), changes_.rend(), has_table)->memory == change.memory;
  change.held_bytes = sizeof change + std::span(change.rows).size_bytes() +
                      (change.memory && !is_counted ? change.memory->size_bytes() : 0);
  held_bytes_ += change.held_bytes;
  memory_tables_ += change.memory ? 1 : 0;
  changes_.push_back(std::move(change));
}

// A reader that comes every second loses nothing by one that does not, and the other is served as far as that goes.
void Journal::fit() {
  std::uint64_t most_bytes = 0;
  std::uint64_t needed_from = UINT64_MAX;
  for (const Reader* reader : readers_) {
    if (reader->most_bytes_ == UINT64_MAX) {
      needed_from = std::min(needed_from, reader->position_);
    } else {
      most_bytes = std::max(most_bytes, reader->most_bytes_);
    }
  }
  while (!changes_.empty() && changes_.front().end <= needed_from && (held_bytes_ > most_bytes || most_bytes == 0))
    drop_oldest();
}

void Journal::drop_oldest() {
  held_bytes_ -= changes_.front().held_bytes;
  memory_tables_ -= changes_.front().memory ? 1 : 0;
  changes_.pop_front();
}

}  // namespace th::rows
