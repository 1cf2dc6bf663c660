#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
#include <set>
#include <span>

#include "env/env.h"
#include "partition/source_record.h"
#include "partition/table_group.h"
#include "replica/state_machine.h"
#include "rows/column/scan_spec.h"
#include "rows/version/merge_policy.h"

namespace th {

namespace rows {
class Table;
class SpanTaker;
class TableScan;
struct KeySpan;
}  // namespace rows
struct Contents;
class DiskRelief;
class Scrubber;
class Upkeep;

// A partition's tables after one log entry. Immutable and safe from any thread.
class PartitionVersion : public std::enable_shared_from_this<PartitionVersion> {
 public:
  LogIndex index() const { return index_; }
  std::uint64_t stored_rows() const;
  std::uint64_t stored_bytes() const;  // Of its blocks, those of write ids included.
  std::uint64_t write_id_bytes() const { return write_id_bytes_; }
  // Whether AgeWrites has anything to age.
  bool remembers_writes() const { return remembers_writes_; }
  // Whether a backup holds an earlier state.
  bool is_held() const { return is_held_; }
  // Null for a table that is unknown or dropped.
  const rows::TableVersion* find(TableId table) const;
  // Like find(). A dropped table is Code::not_found, and one that the partition has yet to hear of Code::unavailable.
  Result<const rows::TableVersion*> require(TableId table) const;
  // Code::unavailable while it has only a part of a follower's transaction. See Emptied::copying_feed.
  Result<> check_whole(TableId table) const;
  // Null if the table's columns are as they began, which it mostly finds without a look at the table.
  const rows::Shape* changed_shape(TableId table) const;
  // The version of each table's schema.
  std::map<TableId, std::uint64_t> table_versions() const;
  // If it has dropped `table`: the generation that swaps have put in its place. Otherwise none.
  TableId successor_of(TableId table, TableId first_generation) const;
  // Its own id, unless a swap has put it in the place of another.
  TableId first_generation_of(TableId table) const;
  // By name, the feeds whose records it keeps for the table. It may be null.
  using Feeds = std::shared_ptr<const FeedStates>;
  Feeds feeds_of(TableId table) const;

 private:
  friend class Partition;
  friend class Scanner;

  using NumberedGroup = std::pair<std::uint32_t, std::shared_ptr<const TableGroup>>;

  // Makes those of the touched tables again.
  void renew_groups(const Contents& contents);
  const TableGroup* group_of(TableId table) const;  // May be null.
  // Pairs of an id and a version.
  auto used_tables() const {
    const auto used = [](const NumberedGroup& group) { return std::span(group.second->used); };
    return groups_ | std::views::transform(used) | std::views::join;
  }

  LogIndex index_;
  absl::InlinedVector<NumberedGroup, 1> groups_;  // Ascending, and none is empty.
  std::uint64_t write_id_bytes_ = 0;
  bool remembers_writes_ = false;
  bool is_held_ = false;
  std::uint64_t restored_steps_ = 0;
  const Limits* limits_ = nullptr;
  std::shared_ptr<const std::set<TableId>> dropped_;
};

// Runs one ScanSpec over one partition after another, keeping its prepared filters and scratch space. One thread.
class Scanner {
 public:
  // The spec outlives the scanner.
  explicit Scanner(const ScanSpec& spec);
  Scanner(Scanner&& other) noexcept;
  ~Scanner();

  // Moves to a partition. Null `keys` means all rows; otherwise they are sorted and distinct. Both arguments outlive
  // the scan. A missing table or column is an error, as for PartitionVersion::require(), never an empty scan.
  Result<> open(const PartitionVersion& version, const abi::Values* keys);
  // Writes the next chunk (tallyhost/abi/chunk.h) and returns its rows; 0 only at the end. Damage is reported to the
  // replica and returned as Code::corrupt. A version that is older than the replica's files gives Code::unavailable.
  Result<std::uint32_t> next(std::span<std::byte> buffer);

  // Before the first scan. See RowSelector for both.
  void offer_spans_to(rows::SpanTaker& taker) { taker_ = &taker; }
  void open(const rows::KeySpan& span);
  // Before the first scan. See TableScan.
  void lend_texts() { lends_ = true; }

  struct Upcoming {
    const PartitionVersion* version = nullptr;
    std::optional<std::span<const std::int64_t>> keys;  // Nothing for all rows; empty if they are strings.
  };
  static constexpr std::size_t kMostUpcoming = 32;
  // Says that these partitions come next, all with keys or all without, so that their cache misses overlap. Returns how
  // many it took. It ends the current scan. Their versions and keys last until the next prefetch() or the last scan.
  std::size_t prefetch(std::span<const Upcoming> partitions);

  // To fill one chunk from several partitions: when the rows of one end before the chunk is full, `go_on` may be told
  // how many the chunk has so far. It returns true if it has opened another with open_located(), and may prefetch().
  Result<std::uint32_t> next(std::span<std::byte> buffer, absl::FunctionRef<bool(std::uint32_t)> go_on);
  // Like open(), if prefetch() found all of the keys' rows, and returns at least their number. It ends the current
  // scan.
  std::optional<std::uint64_t> open_located(const PartitionVersion& version, std::span<const std::int64_t> keys);

 private:
  Result<> bind(const PartitionVersion& version, const rows::TableVersion& table);

  const ScanSpec& spec_;
  bool lends_ = false;
  rows::SpanTaker* taker_ = nullptr;
  std::unique_ptr<rows::TableScan> scan_;
  bool open_ = false;
};

// The state machine of one partition. Made by a PartitionStore.
class Partition final : public StateMachine {
 public:
  // Is shown the blocks of a merge before any version has them, on the merge's thread. Not while writes pour in.
  using BeforeMerge = std::function<void(const rows::Shape&, std::span<const std::shared_ptr<const rows::Block>>)>;

  Partition(std::shared_ptr<Upkeep> upkeep, const std::string& folder, std::shared_ptr<Host> host,
            BeforeMerge before_merge = nullptr);
  ~Partition() override;

  // Safe from any thread. Holds at least every entry for which apply() has returned.
  std::shared_ptr<const PartitionVersion> version() const;

  Result<> restore(const Checkpoint& checkpoint) override;
  Result<std::vector<Bytes>> apply(std::span<const Command> commands) override;
  bool waits_for_checkpoint() const override { return waits_for_checkpoint_; }
  Fn<Result<Checkpoint>()> freeze(Purpose purpose) override;
  Fn<Result<bool>()> shed() override;
  bool is_held() const override { return version()->is_held(); }
  bool only_holds(const std::string& file_name) const override;
  Result<> discard() override;
  Bytes heat() const override;
  void warm(std::string_view heat) override;

  // The rest is for the store's background work, on Pool::storage. None of it changes a row or an outcome.

  // Whether there may be something to merge.
  bool untidy() const { return untidy_; }
  // Makes one merge or locator, while apply() goes on, and returns its size in rows; 0 if there was nothing to do.
  // It leaves a merge for which the disk has no room.
  std::uint32_t compact(rows::Effort effort);
  // Once these are gone, no block holds a row that has been deleted by now.
  std::vector<std::weak_ptr<const rows::Block>> blocks_to_purge();
  // Rewrites one of those, unless it has gone or the disk has no room. Returns its size in rows, like the next.
  std::uint32_t purge_block(const rows::Block& block);
  // Makes a locator again that names a block that has gone; 0 if there is none.
  std::uint32_t purge_locator() { return make_locator(rows::Effort::purge); }
  // Measures the memory that a checkpoint would free.
  std::uint64_t unsaved_bytes() const;
  std::vector<std::weak_ptr<const rows::Block>> blocks() const;
  // Whether rows were deleted or purged since the last freeze(), so that a checkpoint would take them off the disk.
  bool has_stale_files() const;
  // Has the key files that hold rows of blocks that have gone made again.
  void purge_key_files() const;
  void remove_derived_files();
  void request_checkpoint() const { host_->request_checkpoint(); }

 private:
  std::optional<rows::MergePlan> choose_merge(rows::Effort effort);
  void catch_up(rows::Table& table);
  std::uint32_t make_locator(rows::Effort effort);
  // With `merge_mutex_` held. Returns the rows that it wrote, or Code::disk_full.
  Result<std::uint32_t> run_merge(rows::MergePlan plan, bool is_hurried = false);
  std::uint32_t try_merge(rows::MergePlan plan, bool is_hurried = false);  // The same, with 0 for a failure.
  bool claim_room(std::uint64_t size_bytes);
  Error after_failed_save(Error cause);
  // These two with `mutex_` held.
  std::uint64_t measure_unsaved() const;
  bool holds_too_much();
  void replace_contents(Contents contents);
  void publish();

  mutable std::mutex version_mutex_;  // Held only to copy the pointer.
  std::shared_ptr<const PartitionVersion> version_;

  std::shared_ptr<Upkeep> upkeep_;
  std::shared_ptr<Host> host_;
  const BeforeMerge before_merge_;
  std::shared_ptr<const rows::BlockHome> home_;
  std::atomic<bool> untidy_ = false;
  std::atomic<bool> waits_for_checkpoint_ = false;
  std::atomic<std::uint64_t> remerged_bytes_ = 0;  // What merges have taken out of files since the last checkpoint.
  std::atomic<bool> merges_wait_ = false;          // For a checkpoint, since one had no room for them.

  std::mutex merge_mutex_;  // Held from the choice of a merge until it is installed.

  mutable std::mutex mutex_;  // Guards what follows. Scans never take it.
  std::unique_ptr<Contents> contents_;
  std::shared_ptr<const std::set<TableId>> dropped_;  // A copy of Contents::dropped, which the versions share.
  LogIndex applied_;
  mutable std::uint64_t counted_bytes_ = 0;  // Its part of the Upkeep's sum of unsaved bytes.
  mutable bool is_measured_ = false;         // That is of the current version.
  std::uint64_t unmeasured_bytes_ = 0;       // Allocated since apply() last measured that.
};

// What a node's partitions share: the cache, the memory budget of new rows, compaction and the scrub. Made on the
// loop thread.
class PartitionStore {
 public:
  explicit PartitionStore(Env& env);

  // Safe from any thread.
  std::shared_ptr<Partition> make(const std::string& folder, std::shared_ptr<StateMachine::Host> host,
                                  Partition::BeforeMerge before_merge = nullptr);

 private:
  std::shared_ptr<Upkeep> upkeep_;
  std::shared_ptr<Scrubber> scrubber_;
  std::shared_ptr<DiskRelief> relief_;
};

}  // namespace th
