#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "raft/types.h"
#include "replica/log_page.h"
#include "replica/state_machine.h"
#include "wire/bus.h"

namespace th {

// The reason of an error that no restart on the same data folder can mend.
inline constexpr const char* kWrongFolder = "wrong_folder";
std::unexpected<Error> folder_of_another(NodeId owner, NodeId self);
// Why a node may not run on a disk that some group has gone on without.
std::unexpected<Error> ousted_disk();

struct GroupStatus {
  GroupId group;
  LeaderHint hint;
  bool leading = false;
  bool caught_up = false;  // Follows or is a live leader, and has applied about all that is committed.
  Membership members;
  LogIndex applied;
  std::vector<NodeId> lagging;     // On a leader: members that are silent or far behind at this instant.
  std::vector<NodeId> awaited;     // In doubt: members whose answer is missing.
  bool members_committed = false;  // On a leader.
  LogIndex committed;
  bool needs_copy = false;     // Its leader's log no longer reaches it, or it has yet to load what a peer sent.
  bool has_backlog = false;    // Of entries to apply, beyond the few that a follower saves up.
  std::vector<NodeId> behind;  // On a leader: members that have been silent or behind for seconds.
  LogIndex logged;             // The last entry of the log.
  bool damaged = false;        // The log is sound, but the state machine needs a peer's copy.
  bool set_aside = false;      // A leader contradicted what is committed here. It takes no part, and keeps its files.
  bool awaits_seeds = false;   // In doubt, and no other node's copy of the catalog has been seen yet.
  std::vector<Member> silent;  // On a leader: members that it has not heard for seconds.
  std::vector<NodeId> undeclared;  // Without a quorum: those whose lost disks one command must name together.
  bool awaits_word = false;        // In doubt, and the group has so few disks that all may be old ones.
  bool given_up = false;           // Damaged on purpose, for want of room.
};

// What the cluster's catalog says of the groups. Their own logs may be old ones.
struct Directory {
  bool heard = true;                         // It does not come from this node's disk alone.
  Fn<std::vector<Member>(GroupId)> holders;  // Where a group is placed, or was before its move. May be null.
  Fn<std::size_t(GroupId)> seats;            // How many voters it should have. May be null.
  std::vector<Member> everyone;              // The nodes that are neither removed nor dead.
  std::map<NodeId, std::string> zones;
  Fn<std::vector<Member>(GroupId)> replaced;  // The earlier disks of the holders' nodes, oldest first. May be null.
  Fn<bool(GroupId, const std::vector<Member>& voters)> are_too_few;  // As in raft::Roster.
};

// Who sees to the majority of a fence. A `witnessed` fence is only half of one: see call/witnesses.h.
enum class Majority : std::uint8_t { asked_here, witnessed };

// What a fence waits for to be applied, beside what is overdue. A command is acknowledged only once its leader has
// applied it, so a read that must see no more than that need not wait for a backlog, as of another table's load.
enum class Reach : std::uint8_t { committed, acknowledged };

// The outcome of a fence for one group.
struct Fenced {
  bool passed = false;
  LeaderHint hint;  // If passed, this node and the term that was confirmed.
  LogIndex index;   // If passed, the state machine has applied at least this.
};

// All of one node's Raft groups, over one log and one heartbeat a peer. Loop thread only. Callbacks never run from
// inside the call that took them.
//
// A replica appears through found() or when a leader that lists this Member contacts it, and goes, leaving a
// tombstone, when it has been removed from its group.
class Replicas {
 public:
  using MakeMachine =
      Fn<std::shared_ptr<StateMachine>(GroupId, const std::string& folder, std::shared_ptr<StateMachine::Host> host)>;

  // Blocks while it replays the log and restores every group. An empty or damaged disk gets a new incarnation.
  static Result<std::unique_ptr<Replicas>> open(Env& env, Bus& bus, MakeMachine make_machine);
  ~Replicas();

  // A new incarnation is durable with the first sync of the log, which starts at once.
  Member self() const;

  // Starts a group of a new cluster, whose founding voters include self(); the first of them campaigns at once.
  // Does nothing if the group is here or has been. Safe to repeat at every boot.
  void found(GroupId group, const std::vector<Member>& voters);

  // Gives the command's outcome once it is committed and applied here. Code::not_leader means that it was not taken,
  // as do disk_full and the reason "overloaded". After any other error it may still commit. `done` is called by the
  // time leadership ends. Proposals of one turn share one sync and one message a peer.
  // A small command that may free space can be taken `from_reserve`, when the disk is too full for rows or results.
  // No fence that starts after the `deadline` passes without the command, on any leader, unless it never commits.
  void propose(GroupId group, Bytes command, Done<Bytes> done, bool from_reserve = false,
               Instant deadline = Instant::max());

  // What the task proposes shares the heartbeat's messages, and one sync.
  void at_next_heartbeat(Task task);

  // The fence. A group passes if this node has applied all that was in reach or overdue when fence() was called,
  // including an entry of its own term, and a majority of its latest voters, asked after that, knew no higher term.
  // Fences of one turn share one message a peer. `done` gets one outcome a group, in order, as soon as all are decided;
  // groups still undecided after `patience` fail.
  void fence(std::vector<GroupId> groups, Duration patience, Fn<void(std::vector<Fenced>)> done,
             Majority majority = Majority::asked_here, Reach reach = Reach::committed);
  // This node's KnownTerms, encoded.
  const Bytes& testify();

  // Reads the committed commands up to an epoch: about `most_bytes` in all, and at least one if there is any. Gives a
  // page for each cursor, or Code::expired if the group's log does not reach the cursor.
  void read_logs(const std::vector<LogCursor>& cursors, Epoch through, std::uint64_t most_bytes,
                 Fn<void(std::vector<Result<LogPage>>)> done);

  // Succeeds once no file of this node holds what was deleted up to these entries, which are by GroupId.
  void purge(std::vector<LogIndex> through, Done<> done);
  // Erases the results of every group that has no replica here. Call it only while every group has a majority.
  void discard_stray_results();
  // It rises whenever a replica here is made, or begins or ends a copy, which may hold what was purged.
  std::uint64_t restores() const;

  // Both take constant time. hint() has no leader while an election is due or running.
  bool leads(GroupId group) const;
  LeaderHint hint(GroupId group) const;
  // Null if the group has no usable replica here.
  std::shared_ptr<StateMachine> machine(GroupId group) const;

  std::vector<GroupId> groups() const;
  std::optional<GroupStatus> status(GroupId group) const;
  // Whether the disk has room for more of such a group.
  bool has_room(GroupKind kind) const;
  // Tells of each change of a local group's hint.
  void on_leader_change(Fn<void(GroupId, LeaderHint)> listener);

  // On a leader, moves the group towards these voters, one safe step at a time: learner, snapshot, swap, removal,
  // handing over leadership first if this node is to go. Ends with leadership; safe to repeat.
  void reconfigure(GroupId group, const std::vector<Member>& voters);
  // On a leader, hands over once `to` has caught up. It gives up quickly if `to` cannot take over.
  void transfer(GroupId group, NodeId to);
  // While false (a node that is cold, slow or leaving), hands its groups to other voters where it can, refuses
  // transfers, and campaigns only when no one else has won. Starts as true.
  void set_willing_to_lead(bool willing);
  // While true, this node's caches are not ready for more groups. It keeps those that it leads, but stands after the
  // other voters, and is the last that a leader hands over to.
  void set_cold(bool cold);
  // On a leader: the voter that it would hand over to now, if any.
  NodeId successor(GroupId group) const;
  // The operator's word that these members are gone for good, so replicas in doubt stop waiting for them. Only
  // the catalog's group goes by the `unrecorded`, so no other loses a write before the catalog has noted the rescue.
  void set_lost(std::vector<Member> recorded, const std::vector<Member>& unrecorded = {});
  // A group that has no quorum without the `recorded` members goes on with the voters that are left, if one of the
  // `declarations` has all that it loses. The catalog's group can record nothing then, so it goes by `named`, if any:
  // all that one open request declares lost. A member that any node has heard lately is never given up.
  void set_given_up(std::vector<Member> recorded, std::vector<std::vector<Member>> declarations,
                    std::vector<Member> named);
  // This member has been heard, so no group here gives it up for the next seconds.
  void note_alive(Member member);
  bool is_lost(Member member) const;
  // Whether some group has gone on without this lost disk, which may so have a history of its own.
  bool is_ousted(Member member) const;
  // Replicas in doubt also wait for those that it names, and a move swaps voters within a zone.
  void set_directory(Directory directory);
  // A replica without a leader asks these members too whether it was removed. They may be out of date.
  void ask_if_removed(GroupId group, const std::vector<Member>& others);

 private:
  struct Parts;
  explicit Replicas(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace th
