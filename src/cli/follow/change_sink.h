#pragma once

#include <future>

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
  // Whether FeedState::sent has yet to be reached, in any lane or in this one.
  bool is_resuming() const;
  bool is_resuming(std::uint32_t lane) const;
  // For a note that must be saved before the rows which it tells of, and not after them.
  void note_ahead(std::function<Bytes()> note) { note_ = std::move(note); }

  // It runs before each batch or state is sent, and may use the follower. After an error nothing more is sent.
  void before_sending(std::function<Result<>()> step) { before_sending_ = std::move(step); }

  // The positions of a lane ascend. A clear needs no row.
  Result<> add(RowChange change, std::span<const Value> row = {});
  // For a source that has been emptied. It is a bad record if that could erase other rows, or an error if it has
  // also begun.
  Result<> truncate(std::uint32_t lane, FeedPosition position);
  // It is an error unless there is a file of rejects.
  Result<> reject(std::uint32_t lane, FeedPosition position, Error cause, std::string text);

  // The patches of the batch that was sent last which found no row, once that is stored.
  std::span<const RowChange> unmatched() const { return unmatched_; }

  // What is added between these two goes into one batch, unless it is too large for that or flush() is called. If the
  // reading ends in between, finish() leaves it out.
  void begin_transaction();
  void end_transaction() { transaction_.reset(); }

  // To call between two records. With `idle`, the source has no more just now.
  Result<> send_if_due(bool idle);
  // Stores all that was added.
  Result<> flush();
  // The same, and saves the state, unless FeedState::sent has not been reached. It gives the outcome of the reading.
  Result<> finish(const Result<>& outcome);
  // Sends no more changes, and gives `outcome`. If it can, it saves the position of those that have been stored.
  Result<> abandon(const Result<>& outcome);

 private:
  using RowTimes = std::map<std::pair<std::uint32_t, FeedPosition>, std::int64_t>;

  // How the batch was when the open transaction began, or when its last part was sent.
  struct Before {
    std::size_t changes = 0;
    std::size_t rejects = 0;
    std::vector<FeedPosition> positions;
    std::map<std::uint32_t, FeedPosition> sent;
  };

  Result<> drop_open_transaction();
  bool is_full() const;
  bool may_have_expired(const RowChange& patch) const;
  Result<> start_sending();
  Result<> await_sending();

  Follower& follower_;
  const Schema& schema_;
  const bool by_version_;
  const Spell spell_;
  std::function<Bytes()> note_;
  std::function<Result<>()> before_sending_;
  FeedState state_;
  std::vector<RowChange> changes_;
  RowBatchBuilder rows_;
  std::map<std::uint32_t, FeedPosition> sent_;  // What `changes_` add to FeedState::sent.
  std::size_t other_bytes_ = 0;                 // Of rejects, and of the values that patches keep.
  std::set<std::uint64_t> moving_commits_;      // The transactions in `changes_` that have a leave.
  std::vector<BadRecord> rejects_;
  RowTimes patch_times_;  // By which their rows expire, if the table has a retention.
  RowTimes sent_patch_times_;
  std::vector<RowChange> unmatched_;
  std::optional<Before> transaction_;
  Clock::time_point last_sent_;
  Clock::time_point flushed_;
  FeedPosition saved_;
  FeedPosition saving_;  // With the batch that is being sent.
  Result<> failure_;     // After a batch has failed, no later one may be sent.
  std::future<Result<ChangesOutcome>> sending_;
};

}  // namespace th::follow
