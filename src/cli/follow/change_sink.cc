#include "cli/follow/change_sink.h"

#include "base/check.h"
#include "base/codec.h"

namespace th::follow {
namespace {

// A batch costs each partition that it touches one entry, whatever its size. This allows 50 a second.
constexpr Duration kBatchGap = 20ms;
// An open transaction may add half as much again, and one record up to two rows of 1 MiB.
constexpr std::size_t kBatchBytes = kMostChangeBytes / 4;
constexpr std::size_t kBatchChanges = kMostChanges / 2;
constexpr std::size_t kDecodedCells = 256'000;  // 6 MiB.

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

Result<> ChangeSink::add(RowChange change, std::span<const Value> row) {
  TH_CHECK(change.kind == RowChange::Kind::put || change.kind == RowChange::Kind::erase);
  if (has_passed(change.lane, change.position)) return {};
  reach(change.lane, change.position);
  ++state_.changes;
  changes_.push_back(std::move(change));
  rows_.append(row);
  return {};
}

Result<> ChangeSink::reject(std::uint32_t lane, FeedPosition position, Error cause, std::string text) {
  BadRecord record{spell_(lane, position), std::move(cause), std::move(text)};
  if (follower_.options().rejects.empty()) return follower_.reject({&record, 1});
  reject_bytes_ += record.text.size() + record.cause.detail.size();
  rejects_.push_back(std::move(record));
  ++state_.rejected;
  return {};
}

void ChangeSink::begin_transaction() {
  TH_CHECK(state_.positions.size() == 1);
  transaction_ = {changes_.size(), rejects_.size(), state_.positions.front()};
  may_hold_ = true;
}

Result<> ChangeSink::end_transaction(const std::function<void()>& keep_alive) {
  TH_TRY(send_held(keep_alive));
  transaction_.reset();
  may_hold_ = false;
  return {};
}

ChangeSink::Unsent ChangeSink::take_unsent() {
  reject_bytes_ = 0;
  return {std::exchange(changes_, {}), std::exchange(rows_, RowBatchBuilder(schema_)).finish(),
          std::exchange(rejects_, {}), state_};
}

// It takes one row for each change.
Result<> ChangeSink::put_back(Unsent unsent) {
  const EncodedRows rows = TH_TRY(EncodedRows::open(schema_, unsent.rows, kDecodedCells));
  std::vector<Value> scratch;
  for (std::uint32_t at = 0; at < unsent.changes.size(); ++at) rows_.append(rows.row(at, scratch));
  changes_ = std::move(unsent.changes);
  rejects_ = std::move(unsent.rejects);
  state_.positions = std::move(unsent.state.positions);
  state_.changes = unsent.state.changes;
  state_.rejected = unsent.state.rejected;
  return {};
}

Result<ChangeSink::Unsent> ChangeSink::take_held() { return decode<Unsent>(TH_TRY(held_.pop())); }

Result<> ChangeSink::hold() {
  Unsent unsent = take_unsent();
  const Result<> held = held_.push(encode(unsent));
  if (held) return {};
  fmt::print(stderr, "A large transaction is stored before all of it has been read: {}\n", held.error().detail);
  may_hold_ = false;
  TH_TRY(failure_ = put_back(std::move(unsent)));
  TH_TRY(send_held([] {}));
  return start_sending();
}

Result<> ChangeSink::send_held(const std::function<void()>& keep_alive) {
  if (held_.empty()) return {};
  const auto send_all = [&]() -> Result<> {
    Unsent rest = take_unsent();
    for (; !held_.empty(); keep_alive()) {
      TH_TRY(put_back(TH_TRY(take_held())));
      TH_TRY(start_sending());
    }
    return put_back(std::move(rest));
  };
  const Result<> sent = send_all();
  if (sent) return {};
  std::ignore = await_sending();
  return failure_ = sent;
}

Result<> ChangeSink::drop_open_transaction() {
  if (!transaction_) return {};
  const Before before = *std::exchange(transaction_, {});
  Unsent first = take_unsent();
  if (!held_.empty()) first = TH_TRY(take_held());
  held_ = {};
  may_hold_ = false;
  first.state.changes -= first.changes.size() - before.changes;
  first.state.rejected -= first.rejects.size() - before.rejects;
  first.state.positions.front() = before.position;
  first.changes.resize(before.changes);
  first.rejects.resize(before.rejects);
  return put_back(std::move(first));
}

Result<> ChangeSink::send_if_due(bool idle) {
  const std::size_t halves = transaction_ ? 3 : 2;
  if (rows_.size_bytes() + reject_bytes_ >= kBatchBytes * halves / 2 || changes_.size() >= kBatchChanges * halves / 2)
    return may_hold_ ? hold() : start_sending();
  // While the source has more, a slow answer must not make the very next change due.
  const auto waited = Clock::now() - (idle ? last_sent_ : std::max(last_sent_, flushed_));
  const bool is_due = waited >= (idle && !changes_.empty() ? kBatchGap : kReportInterval);
  return is_due && !transaction_ ? flush() : Result<>();
}

Result<> ChangeSink::flush() {
  TH_TRY(start_sending());
  TH_TRY(await_sending());
  flushed_ = Clock::now();
  return {};
}

// A request saves the state from before its batch.
Result<> ChangeSink::save() {
  TH_TRY(flush());
  return flush();
}

Result<> ChangeSink::finish(const Result<>& outcome) {
  TH_TRY(await_sending());
  TH_TRY(drop_open_transaction());
  TH_TRY(save());
  return outcome;
}

Result<> ChangeSink::abandon(const Result<>& outcome) {
  std::ignore = await_sending();
  std::ignore = follower_.save(follower_.state());
  return outcome;
}

// A successor may cut its batches elsewhere. So FeedState::sent is saved ahead of each part, and the first batch of any
// follower that ends at a commit beyond it lets calls in again.
TransactionStep ChangeSink::take_transaction_step() {
  const FeedPosition position = state_.positions.front();
  if (transaction_) {
    if (std::exchange(*transaction_, {.position = position}).position == position) return TransactionStep::none;
    state_.sent[0] = std::max(state_.sent[0], position);
    return TransactionStep::goes_on;
  }
  if (!state_.sent.contains(0) || position <= state_.sent.at(0)) return TransactionStep::none;
  state_.sent.clear();
  return TransactionStep::ends;
}

Result<> ChangeSink::start_sending() {
  TH_TRY(await_sending());
  // A record is bad only by the table's present definition, and a save fails if that has changed.
  if (!rejects_.empty()) TH_TRY(failure_ = follower_.save(follower_.state()));
  if (before_sending_) TH_TRY(failure_ = before_sending_());
  TH_TRY(failure_ = follower_.reject(std::exchange(rejects_, {})));
  last_sent_ = Clock::now();
  reject_bytes_ = 0;
  if (note_) follower_.set_note(state_.note = note_());
  const TransactionStep step = take_transaction_step();
  if (changes_.empty() && step != TransactionStep::ends) {
    TH_TRY(failure_ = follower_.save(state_));
    saved_ = state_.positions.front();
    return {};
  }
  saving_ = follower_.state().positions.front();
  ChangeBatch batch{std::exchange(changes_, {}), std::exchange(rows_, RowBatchBuilder(schema_)).finish(), by_version_};
  sending_ = std::async(std::launch::async, &Follower::send, &follower_, std::move(batch), state_, step);
  return {};
}

Result<> ChangeSink::await_sending() {
  if (!sending_.valid()) return failure_;
  const Result<ChangesOutcome> outcome = sending_.get();
  if (!outcome) return failure_ = std::unexpected(outcome.error());
  saved_ = saving_;
  return after_sending_ ? failure_ = after_sending_(*outcome) : Result<>();
}

}  // namespace th::follow
