#pragma once

#include <future>

#include "cli/follow/file_queue.h"
#include "cli/follow/follower.h"

namespace th::follow {

// Gathers the changes that are read from a log into batches, and stores one batch after another. One thread.
//
// Nothing else may use the follower unless it has just flushed, as it sends a full batch while the next is being read.
class ChangeSink {
 public:
  using Spell = std::function<std::string(std::uint32_t lane, FeedPosition position)>;

  // See ChangeBatch::by_version.
  ChangeSink(Follower& follower, bool by_version, Spell spell);

  const Schema& schema() const { return schema_; }
  // Of the first lane, in the feed's record.
  FeedPosition saved() const { return saved_; }
  // As it will be once all that was added is stored. The caller moves it past what changes no row.
  FeedState& state() { return state_; }
  void reach(std::uint32_t lane, FeedPosition position);
  bool has_passed(std::uint32_t lane, FeedPosition position) const { return position <= state_.positions.at(lane); }
  // For a note that must be saved before the rows which it tells of, and not after them.
  void note_ahead(std::function<Bytes()> note) { note_ = std::move(note); }
  // It runs before each batch or state is sent, and may use the follower. After an error nothing more is sent.
  void before_sending(std::function<Result<>()> step) { before_sending_ = std::move(step); }
  // Likewise once a batch is stored, before its position is saved.
  void after_sending(std::function<Result<>(const ChangesOutcome&)> step) { after_sending_ = std::move(step); }

  // A put or an erase. The positions of a lane ascend.
  Result<> add(RowChange change, std::span<const Value> row);
  // It is an error unless there is a file of rejects. In a mirror, the caller then erases the row.
  Result<> reject(std::uint32_t lane, FeedPosition position, Error cause, std::string text);

  // For a feed with one lane. What is added between these two goes into one batch, unless it is too large for that.
  // Then it waits in a file until its end, as a bad record may yet stop it, and its partitions refuse reads until the
  // position lies beyond it. If the reading ends in between, finish() leaves out what has not been sent.
  void begin_transaction();
  // `keep_alive` runs after each batch of those that have waited.
  Result<> end_transaction(const std::function<void()>& keep_alive);

  // To call between two records. With `idle`, the source has no more just now.
  Result<> send_if_due(bool idle);
  // Stores all that was added.
  Result<> flush();
  // The same, and saves the state.
  Result<> save();
  // The same at the end of the reading, whose outcome it gives.
  Result<> finish(const Result<>& outcome);
  // Sends no more changes, and gives `outcome`. If it can, it saves the position of those that have been stored.
  Result<> abandon(const Result<>& outcome);

 private:
  // How the batch was when the open transaction began, or when its last part was sent.
  struct Before {
    std::size_t changes = 0;
    std::size_t rejects = 0;
    FeedPosition position;
  };

  // All that has been added and not sent, and the state after it.
  struct Unsent {
    std::vector<RowChange> changes;
    Bytes rows;
    std::vector<BadRecord> rejects;
    FeedState state;
  };

  Unsent take_unsent();
  Result<> put_back(Unsent unsent);
  Result<Unsent> take_held();
  Result<> hold();
  Result<> send_held(const std::function<void()>& keep_alive);
  Result<> drop_open_transaction();
  TransactionStep take_transaction_step();
  Result<> start_sending();
  Result<> await_sending();

  Follower& follower_;
  const Schema schema_;
  const bool by_version_;
  const Spell spell_;
  std::function<Bytes()> note_;
  std::function<Result<>()> before_sending_;
  std::function<Result<>(const ChangesOutcome&)> after_sending_;
  FeedState state_;
  std::vector<RowChange> changes_;
  RowBatchBuilder rows_;
  std::vector<BadRecord> rejects_;
  std::size_t reject_bytes_ = 0;
  std::optional<Before> transaction_;
  FileQueue held_;  // Of that.
  bool may_hold_ = false;
  Clock::time_point last_sent_;
  Clock::time_point flushed_;
  FeedPosition saved_;
  FeedPosition saving_;  // With the batch that is being sent.
  Result<> failure_;     // After a batch has failed, no later one may be sent.
  std::future<Result<ChangesOutcome>> sending_;
};

}  // namespace th::follow
