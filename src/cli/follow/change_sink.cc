#include "cli/follow/change_sink.h"

#include <absl/time/clock.h>

#include "ingest/write/partition_key.h"
#include "tallyhost/abi/chunk.h"

namespace th::follow {
namespace {

// A batch costs each partition that it touches one entry, whatever its size. This allows 50 a second.
constexpr Duration kBatchGap = 20ms;
// One record adds up to two rows of 1 MiB beyond these.
constexpr std::size_t kBatchBytes = kMostChangeBytes / 4;
constexpr std::size_t kBatchChanges = kMostChanges / 2;
// FeedState::sent shares its room with the positions. A batch of a source with more than half of kMostLanes therefore
// ends when so many lanes have had a move.
constexpr std::size_t kMostMovingLanes = 32;
// Most such transactions add up to one round to their batch, and those with early leaves two.
constexpr std::size_t kMostMovingTransactions = kMostRounds / 2 - 1;
constexpr std::size_t kDecodedCells = 256'000;  // 6 MiB.

// A move is one change.
std::uint64_t count_of(const RowChange& change) { return change.kind == RowChange::Kind::leave ? 0 : 1; }

}  // namespace

ChangeSink::ChangeSink(Follower& follower, bool by_version, Spell spell)
    : follower_(follower),
      schema_(follower.table().schema()),
      by_version_(by_version),
      spell_(std::move(spell)),
      state_(follower.state()),
      rows_(schema_) {}

void ChangeSink::reach(std::uint32_t lane, FeedPosition position) {
  state_.positions.at(lane) = std::max(state_.positions.at(lane), position);
}

bool ChangeSink::is_resuming() const {
  return std::ranges::any_of(state_.sent, [this](const auto& sent) { return !has_passed(sent.first, sent.second); });
}

bool ChangeSink::is_resuming(std::uint32_t lane) const {
  const auto sent = state_.sent.find(lane);
  return sent != state_.sent.end() && !has_passed(lane, sent->second);
}

Result<> ChangeSink::add(RowChange change, std::span<const Value> row) {
  if (has_passed(change.lane, change.position)) return {};
  const bool clears = change.kind == RowChange::Kind::clear;
  reach(change.lane, change.position);
  other_bytes_ += change.kept.size() * abi::kMaxStringBytes;
  state_.changes += count_of(change);
  if (change.kind == RowChange::Kind::leave || state_.positions.size() == 1) sent_[change.lane] = change.position;
  if (change.kind == RowChange::Kind::leave && !by_version_) moving_commits_.insert(change.position.major);
  if (change.kind == RowChange::Kind::patch && by_version_ && schema_.retention_s > 0) {
    if (const auto* const time_us = std::get_if<std::int64_t>(&row[position_of(schema_, schema_.order_by)]))
      patch_times_[{change.lane, change.position}] = *time_us;
  }
  changes_.push_back(std::move(change));
  clears ? rows_.append(std::vector<Value>(schema_.columns.size())) : rows_.append(row);
  // Every partition is empty before any gets a later row.
  return clears ? flush() : Result<>();
}

Result<> ChangeSink::truncate(std::uint32_t lane, FeedPosition position) {
  if (state_.positions.size() > 1) {
    return reject(lane, position,
                  {Code::bad_request, "bad_row", "a truncation has no order with the messages of the other partitions"},
                  "TRUNCATE");
  }
  if (has_passed(lane, position)) return {};
  TH_TRY(flush());
  // A clear ends its batch, and the next one saves its position. So FeedState::sent tells what an earlier try made of
  // it.
  const FeedPosition sent = state_.sent.contains(lane) ? state_.sent.at(lane) : FeedPosition();
  if (sent > position) {
    return reject(lane, position,
                  {Code::bad_request, "bad_row", "a truncation has been set aside, and later changes may be stored"},
                  "TRUNCATE");
  }
  const RowChange clear{RowChange::Kind::clear, lane, position};
  const bool has_begun = sent == position;
  if (has_begun) {
    RowBatchBuilder row(schema_);
    row.append(std::vector<Value>(schema_.columns.size()));
    if (TH_TRY(follower_.finish_clear({{clear}, std::move(row).finish(), by_version_}))) return add(clear);
  }
  const Result<> allowed = follower_.prepare_clear();
  if (allowed) return add(clear);
  if (allowed.error().code != Code::bad_request) return allowed;
  if (!has_begun) return reject(lane, position, allowed.error(), "TRUNCATE");
  return fail(Code::bad_request, allowed.error().reason,
              "{}: a truncation may have emptied some partitions already, so it cannot be set aside. But {}",
              spell_(lane, position), allowed.error().detail);
}

Result<> ChangeSink::reject(std::uint32_t lane, FeedPosition position, Error cause, std::string text) {
  BadRecord record{spell_(lane, position), std::move(cause), std::move(text)};
  if (follower_.options().rejects.empty()) return follower_.reject({&record, 1});
  other_bytes_ += record.text.size() + record.cause.detail.size();
  rejects_.push_back(std::move(record));
  ++state_.rejected;
  return {};
}

void ChangeSink::begin_transaction() { transaction_ = {changes_.size(), rejects_.size(), state_.positions, sent_}; }

Result<> ChangeSink::drop_open_transaction() {
  if (!transaction_) return {};
  Before before = *std::exchange(transaction_, {});
  const Bytes all = std::exchange(rows_, RowBatchBuilder(schema_)).finish();
  const EncodedRows rows = TH_TRY(EncodedRows::open(schema_, all, kDecodedCells));
  std::vector<Value> scratch;
  for (std::uint32_t at = 0; at < before.changes; ++at) rows_.append(rows.row(at, scratch));
  for (; changes_.size() > before.changes; changes_.pop_back()) state_.changes -= count_of(changes_.back());
  for (; rejects_.size() > before.rejects; rejects_.pop_back()) --state_.rejected;
  state_.positions = std::move(before.positions);
  sent_ = std::move(before.sent);
  return {};
}

bool ChangeSink::is_full() const {
  const std::size_t size_bytes = rows_.size_bytes() + other_bytes_;
  // The lanes of the batch that was left open may come in another order, in which it is full before its end.
  if (is_resuming()) return size_bytes >= 2 * kBatchBytes || changes_.size() + 2 > kMostChanges;
  if (transaction_) return size_bytes >= kBatchBytes * 3 / 2 || changes_.size() >= kBatchChanges * 3 / 2;
  return size_bytes >= kBatchBytes || changes_.size() >= kBatchChanges ||
         moving_commits_.size() >= kMostMovingTransactions ||
         (state_.positions.size() > kMostLanes / 2 && sent_.size() >= kMostMovingLanes);
}

Result<> ChangeSink::send_if_due(bool idle) {
  if (is_full()) return start_sending();
  // While the source has more, a slow answer must not make the very next change due.
  const auto waited = Clock::now() - (idle ? last_sent_ : std::max(last_sent_, flushed_));
  const bool is_due = waited >= (idle && !changes_.empty() ? kBatchGap : kReportInterval);
  return is_due && !is_resuming() && !transaction_ ? flush() : Result<>();
}

Result<> ChangeSink::flush() {
  TH_TRY(start_sending());
  TH_TRY(await_sending());
  flushed_ = Clock::now();
  return {};
}

Result<> ChangeSink::finish(const Result<>& outcome) {
  TH_TRY(await_sending());
  TH_TRY(drop_open_transaction());
  if (is_resuming()) return outcome;
  TH_TRY(flush());
  TH_TRY(flush());
  return outcome;
}

Result<> ChangeSink::abandon(const Result<>& outcome) {
  if (await_sending()) std::ignore = follower_.save(follower_.state());
  return outcome;
}

Result<> ChangeSink::start_sending() {
  TH_TRY(await_sending());
  // A record is bad only by the table's present definition, and a save fails if that has changed.
  if (!rejects_.empty()) TH_TRY(failure_ = follower_.save(follower_.state()));
  if (before_sending_) TH_TRY(failure_ = before_sending_());
  TH_TRY(failure_ = follower_.reject(std::exchange(rejects_, {})));
  last_sent_ = Clock::now();
  other_bytes_ = 0;
  moving_commits_.clear();
  if (transaction_) transaction_ = Before{.positions = state_.positions};
  unmatched_.clear();
  sent_patch_times_ = std::exchange(patch_times_, {});
  if (note_) follower_.set_note(state_.note = note_());
  if (changes_.empty()) {
    TH_TRY(failure_ = follower_.save(state_));
    saved_ = state_.positions.front();
    return {};
  }
  saving_ = follower_.state().positions.front();
  std::erase_if(state_.sent,
                [this](const auto& sent) { return sent.second <= follower_.state().positions.at(sent.first); });
  for (const auto& [lane, position] : std::exchange(sent_, {}))
    state_.sent[lane] = std::max(state_.sent[lane], position);
  ChangeBatch batch{std::exchange(changes_, {}), std::exchange(rows_, RowBatchBuilder(schema_)).finish(), by_version_};
  sending_ = std::async(std::launch::async, &Follower::send, &follower_, std::move(batch), state_);
  return {};
}

bool ChangeSink::may_have_expired(const RowChange& patch) const {
  const auto time_us = sent_patch_times_.find({patch.lane, patch.position});
  if (time_us == sent_patch_times_.end()) return schema_.retention_s > 0;
  return absl::Now() - absl::FromUnixMicros(time_us->second) >= absl::Seconds(schema_.retention_s);
}

Result<> ChangeSink::await_sending() {
  if (!sending_.valid()) return failure_;
  const Result<ChangesOutcome> outcome = sending_.get();
  if (!outcome) return failure_ = std::unexpected(outcome.error());
  saved_ = saving_;
  // The copy of a database may be from after the row's delete.
  if (follower_.state().copying && !by_version_) return {};
  for (const RowChange& patch : outcome->unmatched) {
    if (may_have_expired(patch)) continue;
    unmatched_.push_back(patch);
    const BadRecord record{
        spell_(patch.lane, patch.position),
        {Code::conflict, "row_missing",
         "an update lacks a long value that it left alone, and the table has no row to take it from"}};
    // Later changes are stored already, so a stop would not come again.
    fmt::print(stderr, "{}: {}. The row stays absent.\n", record.position, record.cause.detail);
    if (!follower_.options().rejects.empty()) TH_TRY(failure_ = follower_.reject({&record, 1}));
    ++state_.rejected;
  }
  return {};
}

}  // namespace th::follow
