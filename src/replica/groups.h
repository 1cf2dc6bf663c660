#pragma once

#include <array>
#include <deque>
#include <map>

#include "env/env.h"
#include "raft/raft.h"
#include "replica/deadlines.h"
#include "replica/earlier_entries.h"
#include "replica/records.h"

namespace th::replica {

enum class Health : std::uint8_t {
  restoring,  // The machine is being given a checkpoint, or waits for one.
  ready,
  damaged,  // The log is sound, so the replica still votes and acknowledges, but the machine needs a peer's copy.
  leaving,
};

struct Proposal {
  raft::Position position;
  std::uint64_t weight = 0;
  Done<Bytes> done;
};

// How far one reader has come in a log.
struct ReadMark {
  std::optional<LogIndex> after;   // Where Replicas::read_logs() last began.
  LogIndex through;                // And where it ended.
  Instant until = Instant::min();  // Up to then, the reader counts as being at work.
  bool is_stuck = false;           // It has taken other groups' entries, and none that it was offered of this one.
};

// This node's replica of one group: plain state that the parts of Replicas share. Loop thread only.
struct Replica : std::enable_shared_from_this<Replica> {
  Replica(GroupId group, raft::Raft core) : id(group), raft(std::move(core)) {}

  GroupId id;
  raft::Raft raft;

  // Groups
  bool dirty = false;
  std::uint64_t shape = 0;
  LeaderHint announced;
  bool announced_aside = false;
  Deadlines deadlines;  // Only of this term: a later leader commits or replaces them all before it passes a fence.

  // Store
  Base base;
  std::uint64_t base_segment = 0;
  std::uint64_t cached_bytes = 0;
  std::uint64_t saved_in_turn = 0;
  EarlierEntries earlier;
  ReadMark archive_mark;
  ReadMark backup_mark;
  LogIndex cut_through;  // No file has the entries up to here. Those that the log still lists are all in memory.

  // CopyTails
  std::optional<LogIndex> tail_after;        // The entries after this one stay in memory.
  std::optional<LogIndex> filed_tail_after;  // Those after this one stay in the files, if those may stay.

  // Machines
  std::shared_ptr<StateMachine> machine;
  Health health = Health::restoring;
  LogIndex applied;
  LogIndex restored_at;  // The commit index when the machine last started again. Readers may have seen all of that.
  bool queued_urgent = false;
  bool queued_patient = false;
  bool applying = false;  // Pool::apply has the machine.
  bool busy = false;      // Pool::storage has the machine or its folder.
  unsigned local_faults = 0;
  bool recovering = false;  // It is being restored after a fault here, which may last.
  std::uint64_t restores = 0;
  std::deque<Proposal> proposals;

  // Shipper
  bool unsettled = false;
  LogIndex spares_chosen_for;

  // Steward
  bool had_leader = false;
  Member known_leader;  // The last.
  bool campaign_awaits_sync = false;
  bool passing_on =
      false;  // It was elected only for its longer log. While it hands over, nobody is told that it leads.
  unsigned lost_elections = 0;
  Term led_term;
  Instant leading_since;
  Instant leaderless_since;
  LogIndex outrun_at;  // Since `outrun_since`, a majority has synced more than this leader, which has synced this much.
  Instant outrun_since;
  std::array<LogIndex, 2> past_commits;  // At the last two marks, the older first.
  Instant transfer_deadline = Instant::min();
  std::vector<Member> wanted_voters;
};

// What routing and fences read of a group, packed so that a walk over many stays in the cache.
struct Standing {
  LeaderHint hint;
  LogIndex read_index;  // Set only on a leader whose machine is sound.
  LogIndex term_start;
  LogIndex applied;  // Zero while the machine is not ready, or is behind what it had shown before a restore.
  Instant overdue_at = Instant::max();  // From then on, a read must also look at Replica::deadlines.
};

std::string folder_of(GroupId group);

// The node's replicas, and which of them have changed in this turn.
class Groups {
 public:
  static constexpr std::uint32_t kMostGroups = 1U << 20;

  // `end_turn` runs at the end of each turn in which something was touched or woken.
  Groups(Env& env, Task end_turn) : env_(env), end_turn_(std::move(end_turn)) {}

  Replica* find(GroupId group) const { return group.value < by_id_.size() ? by_id_[group.value] : nullptr; }
  const std::map<GroupId, std::shared_ptr<Replica>>& all() const { return replicas_; }
  const Standing& standing(GroupId group) const {
    return group.value < standings_.size() ? standings_[group.value] : nowhere_;
  }
  // Changes whenever a replica comes or goes, or its Raft changes shape.
  std::uint64_t shape() const { return shape_; }

  // Until this is called, turns do not end: the node may yet fail to start.
  void open();

  Replica& add(GroupId group, raft::Raft core);
  void remove(Replica& replica);

  // Call it after every change to a replica.
  void touch(Replica& replica);
  void wake();
  std::vector<std::shared_ptr<Replica>> take_touched();

 private:
  Env& env_;
  Task end_turn_;
  bool awake_ = true;
  std::map<GroupId, std::shared_ptr<Replica>> replicas_;
  std::vector<Replica*> by_id_;
  std::vector<Standing> standings_;
  Standing nowhere_;
  std::vector<std::shared_ptr<Replica>> touched_;
  std::uint64_t shape_ = 1;
};

}  // namespace th::replica
