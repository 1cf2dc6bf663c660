#pragma once

#include <set>

#include "replica/groups.h"
#include "replica/replay.h"
#include "wal/wal.h"
#include "wire/epoch_clock.h"

namespace th::replica {

// Consecutive entries of one group, copied out of its log so that a pool can use them.
struct Run {
  GroupId group;
  LogIndex first;
  std::vector<raft::Entry> entries;
};

Run copy_run(const Replica& replica, LogIndex first, LogIndex last);

// Keeps every group's Raft state in the node's one log, with one sync a turn. Loop thread only, but for load().
class Store {
 public:
  // Keeps the log from being cut while a pool reads from it.
  using Pin = std::multiset<std::uint64_t>::const_iterator;

  Store(Env& env, Groups& groups, EpochClock& epochs) : env_(env), groups_(groups), epochs_(epochs) {}

  // Blocks. Adds the stored replicas to the groups: in doubt, unless the disk is proven whole.
  Result<> open();

  Member self() const { return {env_.self, node_.incarnation}; }
  // No earlier than the stamp of any entry that this disk has had.
  Epoch epoch() const { return epochs_.now(); }
  std::int64_t time_us() const { return epochs_.time_us(); }
  const Tombstone* tombstone(GroupId group) const;

  Generation generation(Member member) const;
  const Generations& generations() const { return generations_; }
  // Keeps the generation of a member, if it is higher than the one known.
  void raise_generation(Member member, Generation generation);
  // Changes whenever a peer's generation does.
  std::uint64_t generations_version() const { return generations_written_; }
  bool generations_synced() const { return synced_ >= generations_written_; }
  // Puts every replica, present or future, in doubt, and takes a generation above `known`.
  void doubt_disk(Generation known);

  // Adds a replica with an empty log, bound by whatever this node may have promised in that group before.
  Replica& create(GroupId group);
  // Replaces a replica by a tombstone.
  void bury(Replica& replica, raft::Configuration removed_by);

  // Writes what the replica's Raft has unsaved. The end of the turn starts a sync, of which the Raft hears, unless no
  // one waits for it: then it shares a later one. Call it again whenever that may have changed.
  void save(Replica& replica);
  // Writes `replica.base`. With `carry`, the entries after it are written anew; they must all be cached.
  void save_base(Replica& replica, bool carry);
  void save_node();
  // Runs once all that has been written so far is durable.
  void after_sync(Task task);
  // Starts the sync that has been put off since the last tick.
  void tick();
  void end_turn();

  // Drops the payloads that the replica no longer needs, and more if the node holds too many, but never its tail.
  void evict(Replica& replica, LogIndex needless_through);
  Pin pin();
  void unpin(Pin pin) { pins_.erase(pin); }
  // Reads the payloads that were evicted. Blocks; safe from any thread.
  Result<> load(Run& run) const;
  // Takes an error of load(), whose caller tries again later. It halts the node over wrong bytes, or once reads have
  // kept failing for long, since only a start can do without the log.
  void bear(const Error& cause);

  // The oldest segment that a restart of this replica would need.
  std::uint64_t first_needed_segment(const Replica& replica) const;
  std::uint64_t node_segment() const { return node_segment_; }
  // The weight of the log from this segment on, or zero for the current one, which cannot be dropped.
  std::uint64_t weight_from(std::uint64_t segment) const;
  std::uint64_t weight() const { return weight_from(0); }
  std::uint64_t size_bytes() const;
  // The newest segment that is damaged or condemned and can be dropped once no one needs it, or zero.
  std::uint64_t damaged_segment() const;
  // See Wal::close_segment().
  std::uint64_t close_segment() { return wal_->close_segment(); }
  // Has the log given up through this closed segment, as if it were damaged.
  void condemn(std::uint64_t segment) { condemned_segment_ = std::max(condemned_segment_, segment); }
  std::uint64_t oldest_segment() const { return wal_->oldest_segment(); }
  // Frees the segments that no one needs. A reader of the logs may hold back this much of them. Where there is
  // room, the tail of a copy may hold back as much as the copy's size, and a reader that is at work
  // `backlog_bytes`. Those two count as weight_for_copies().
  void trim(std::uint64_t unread_bytes, std::uint64_t backlog_bytes, bool has_room);
  std::uint64_t weight_for_copies() const { return weight_for_copies_; }
  // What an archive that is at work held back at the last trim(), or zero if any reader may hold that much.
  std::uint64_t unarchived_bytes() const { return unarchived_bytes_; }
  void free_spares() { wal_->free_spares(); }

  std::uint64_t unsynced_bytes() const { return written_ - synced_; }
  std::uint64_t synced_bytes() const { return synced_; }
  bool sync_delay_exceeds(Duration limit) const;
  bool persistently_slow() const { return slow_syncs_ >= kSlowSyncsInARow; }
  bool waiting_for_room() const { return wal_->waiting_for_room(); }

 private:
  static constexpr unsigned kSlowSyncsInARow = 6;

  struct Saved {
    std::shared_ptr<Replica> replica;
    raft::SaveTicket ticket;
  };
  // What one sync will make durable.
  struct Turn {
    std::vector<Saved> saves;
    std::vector<Task> tasks;
    raft::Place end;
    std::uint64_t written = 0;
    Instant started;
  };

  Result<> start_afresh();
  void adopt(GroupId id, RecoveredGroup group);
  raft::Place write(const Record& record);
  void write_entries(Replica& replica, LogIndex first);
  std::uint64_t segment_to_hold(const Replica& replica, std::optional<LogIndex> after, std::uint64_t most_bytes) const;
  static void compact(Replica& replica);
  bool may_wait(const Replica& replica) const;
  void finish_sync();
  void judge_speed(Instant started);

  Env& env_;
  Groups& groups_;
  EpochClock& epochs_;
  std::unique_ptr<Wal> wal_;
  NodeRecord node_;
  std::uint64_t node_segment_ = 0;
  std::uint64_t condemned_segment_ = 0;
  std::uint64_t weight_for_copies_ = 0;
  std::uint64_t unarchived_bytes_ = 0;
  std::map<GroupId, Tombstone> tombstones_;
  Generations generations_;
  std::uint64_t generations_written_ = 0;  // `written_` when a peer's was last raised.

  Instant reads_fail_since_;
  Instant read_failed_at_ = Instant::min();

  Bytes scratch_;
  Turn turn_;
  std::uint64_t turn_number_ = 1;
  std::uint64_t waiting_turn_ = 0;  // It had something to sync at the last tick.
  Instant synced_for_peer_at_ = Instant::min();
  Duration last_sync_took_{};
  bool sync_due_ = false;
  std::deque<Turn> syncing_;
  unsigned slow_syncs_ = 0;  // In a row.
  Instant last_slow_sync_;
  raft::Place synced_end_;
  std::uint64_t written_ = 0;  // Weights, counted from the start of the replay.
  std::uint64_t synced_ = 0;
  std::map<std::uint64_t, std::uint64_t> written_before_segment_;
  std::multiset<std::uint64_t> pins_;
  std::uint64_t cached_bytes_ = 0;
};

}  // namespace th::replica
