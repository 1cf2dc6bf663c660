#pragma once

#include "partition/source_record.h"
#include "rows/column/row_batch.h"
#include "rows/table/write_outcome.h"

namespace th {

// Followers send only puts and erases. The other kinds, and `kept`, are in the entries of earlier releases.
struct RowChange {
  enum class Kind : std::uint8_t {
    put,    // Inserts or replaces the row.
    patch,  // The same, but the columns in `kept` have the stored row's values.
    erase,  // The row needs only its primary key.
    leave,  // An erase of a row that goes on under another key. See ApplyChanges::leaves_only.
    clear,  // Erases every row.
  };

  Kind kind = Kind::put;
  std::uint32_t lane = 0;
  FeedPosition position;
  std::vector<std::uint32_t> kept;

  bool operator==(const RowChange&) const = default;
};

// Some changes of a feed, in their order.
struct ChangeBatch {
  std::vector<RowChange> changes;
  Bytes rows;  // From a RowBatchBuilder: one for each change.
  // In a table with a version_by, whether that decides which change is the later. Otherwise their order does.
  bool by_version = false;
};

// A follower of release 0.8.0 that copied its source anew emptied the table first. No one reads it until the copy ends.
enum class CopyStep : std::uint8_t {
  none,
  begin,  // With the batch's clear.
  end,    // The feed ends, and the rows are served as they are, even amid a transaction. It goes to every partition.
};

// How a batch stands to a transaction that outgrows it. Only a feed with one lane has transactions.
enum class TransactionStep : std::uint8_t {
  none,     // It ends at a commit, and so did the batch before.
  goes_on,  // Its last transaction has more changes. Each partition that applies a share refuses reads from then on.
  ends,     // It ends at a commit, unlike the batch before. It may be empty, and goes to every partition.
};

// A follower that stops for good must leave no batch that only some of its partitions have. Both steps go to every
// partition, and have no batch.
enum class CutStep : std::uint8_t {
  none,
  ask,   // For the last two fields of ChangesOutcome.
  hide,  // Reads are refused as after TransactionStep::goes_on.
};

// A batch of a feed with one lane. Each partition keeps the greatest that it has had a share of.
struct BatchMark {
  FeedPosition end;
  FeedPosition begin;  // A successor may cut its batches elsewhere.
  std::uint32_t shares = 0;

  auto operator<=>(const BatchMark&) const = default;
};

struct LastBatch {
  BatchMark mark;
  std::uint32_t stored_shares = 0;

  void add(const LastBatch& other) {
    if (other.mark == mark) stored_shares += other.stored_shares;
    if (other.mark > mark) *this = other;
  }
  bool is_cut_after(FeedPosition saved) const { return mark.end > saved && stored_shares < mark.shares; }
  bool operator==(const LastBatch&) const = default;
};

// Only in the entries of release 0.8.0. A follower that was about to empty a table had every partition watch for the
// rows of other sources.
enum class WatchStep : std::uint8_t {
  none,
  begin,  // It goes to every partition, and has no batch.
  check,  // With a question or a clear, which then fails unless the feed's watch has lasted.
};

// What a partition keeps of the times that a follower has emptied a table. All partitions come to the same, but for the
// watch.
struct Emptied {
  std::uint64_t copying_feed = 0;   // The id of the feed whose transaction or copy is applied in part, or zero.
  std::uint64_t truncation = 0;     // A hash of the last one's place in its feed, or zero. See DeletedVersions.
  std::uint64_t watching_feed = 0;  // No other source has written here since this one's WatchStep::begin.

  auto operator<=>(const Emptied&) const = default;
};

// With its patches made whole, a batch may have up to this much.
inline constexpr std::size_t kMostChangeBytes = 16_MiB;
inline constexpr std::size_t kMostChanges = 100'000;

// Code::bad_request unless each change has the values that it needs. The arguments outlive the result.
Result<EncodedRows> open_changes(const Schema& schema, const ChangeBatch& batch);

// A reason of Code::bad_request. The table may have rows of a client, or of a source that has just begun.
inline constexpr const char* kOtherWriters = "other_writers";

struct ChangesOutcome {
  WriteOutcome counts;
  std::vector<RowChange> unmatched;       // The patches that found no row, and so stored none.
  Since<3, std::vector<RowChange>> tied;  // Some of those that WriteOutcome::ties counts.
  Since<4, LastBatch> last_batch;
  Since<4, std::vector<FeedPosition>> applied;  // By lane, the greatest of any partition.

  void name_tie(const RowChange& change) {
    if (tied->size() == kConflictsListed) return;
    std::vector<RowChange> named = *tied;
    named.push_back(change);
    tied.set(3, std::move(named));
  }
};

}  // namespace th
