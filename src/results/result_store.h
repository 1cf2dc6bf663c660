#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "env/env.h"
#include "replica/state_machine.h"
#include "results/commands.h"
#include "results/dump.h"
#include "results/recent_keys.h"

namespace th {

// The state machine of one result group, over Env::key_values.
//
// The store is written without a log of its own, so after a crash it is somewhere between the last checkpoint and the
// last command applied. It records where, and replay skips what it already has. A store that is behind its checkpoint,
// or that vanishes while the node runs, is damage.
class ResultStore final : public StateMachine {
 public:
  // Loop thread only.
  ResultStore(Env& env, GroupId group, std::string folder, std::shared_ptr<Host> host);

  // Both block and are safe from any thread. "Nothing there" is only known to be current after a fence. A fault of
  // this replica is Code::unavailable.
  // If the key is free, `free_at` gets an entry after which it was.
  PublishOutcome find(const CallKey& key, LogIndex* free_at = nullptr) const;
  // Code::not_found or Code::expired if it is not there.
  // With the number of one of its Pieces, the response has that piece as its body.
  Result<StoredResult> read(const CallId& id, std::optional<std::uint32_t> piece = {}) const;
  // The same, but it gives the tombstone of an erased result, for a reader who has yet to see whose that was.
  Result<StoredResult> read_even_if_erased(const CallId& id, std::optional<std::uint32_t> piece) const;

  // See results::read_dump_page(). It blocks, and is safe from any thread.
  Result<results::DumpPage> read_page(std::string_view from, Epoch through) const;

  // Whether AgeResults has anything left to do. Safe from any thread.
  bool needs_ageing() const;
  // The highest RaiseFloor applied. Safe from any thread.
  std::uint64_t catalog_floor() const;

  // Reports damage if the store no longer holds the group, without waiting for a call to find that. Blocks; safe from
  // any thread.
  void report_if_lost() const;

  Result<> restore(const Checkpoint& checkpoint) override;
  Result<std::vector<Bytes>> apply(std::span<const Command> commands) override;
  Fn<Result<Checkpoint>()> freeze(Purpose purpose) override;
  Bytes holding(const Checkpoint& latest) const override;
  Fn<Result<Checkpoint>()> freeze_for(std::string_view holding) override;
  bool keeps_more_than(std::uint64_t size_bytes) const override;
  Fn<Result<bool>()> shed() override;
  Result<> discard() override;

 private:
  class Batch;

  // What readers on other threads need beside the store.
  struct View {
    std::uint64_t restore_count = 0;  // Zero while there is nothing to read from.
    LogIndex written;
    bool has_long_keys = false;
    bool needs_ageing = false;
    CallOrder expired;
    CallOrder forgotten;
    std::uint64_t catalog_floor = 0;
  };

  // Removes forgotten keys, a part of the range at a time. It is local, and no outcome depends on it.
  struct Sweep {
    Bytes next;        // Empty between passes.
    CallOrder target;  // What was forgotten when the pass began.
    CallOrder done;
  };

  struct Frozen {
    Purpose purpose;
    Checkpoint checkpoint;
    LogIndex written;
    std::uint64_t dump_number = 0;
    CallOrder expired;
    std::optional<results::Holding> peer;  // If it gets only what it lacks.
  };

  Result<> load(const Checkpoint& checkpoint);
  Result<> salvage_if_absent(LogIndex needed);
  Result<> extend(const results::CheckpointMeta& meta, const results::Holding& from,
                  const std::vector<CheckpointFile>& files);
  bool may_hold_keys(std::string_view from, std::string_view to) const;
  Result<> clear();
  Result<bool> disk_is_short() const;
  Result<std::vector<Bytes>> apply_batch(std::span<const Command> commands);
  Result<> erase_expired();
  Result<> erase_old_forwardings();
  Result<> sweep(const AgeResults& pace);
  Fn<Result<Checkpoint>()> freeze(Purpose purpose, std::optional<results::Holding> peer);
  Result<Checkpoint> save(Frozen frozen) const;
  Result<> check_present(LogIndex written) const;
  Result<View> confirm(const View& before) const;
  Result<PublishOutcome> look_up(const CallKey& key, const View& before) const;
  Result<Result<StoredResult>> look_up(CallOrder call, std::optional<std::uint32_t> piece) const;

  View view() const;
  void show(View view);
  void show_state();
  template <class T>
  Result<T> reported(Result<T> outcome) const;

  Env& env_;
  const GroupId group_;
  const results::Keys keys_;
  const std::string folder_;
  const std::shared_ptr<Host> host_;

  // Used by one of restore(), apply() and freeze() at a time.
  std::uint64_t dump_number_;
  std::uint64_t restore_count_ = 0;
  LogIndex applied_;
  results::Progress progress_;
  Retention retention_;
  Sweep sweep_;
  results::RecentKeys recent_keys_;
  bool has_long_keys_ = false;
  std::int64_t erased_at_us_ = 0;  // On the group's clock.

  mutable std::atomic<std::uint64_t> present_at_ = UINT64_MAX;  // KeyValueStore::removals() at the last look.
  mutable std::mutex mutex_;
  View view_;
};

}  // namespace th
