#pragma once

#include "replica/archive_pace.h"
#include "replica/machines.h"
#include "replica/room.h"

namespace th::replica {

// A checkpoint whose files outlive the next one: they are open, or keep their names for as long as `kept` lives.
struct Offer {
  Base base;
  LogIndex holds_through;  // Beyond the base if the files also hold later entries.
  std::vector<std::shared_ptr<File>> files;
  std::shared_ptr<const std::vector<CheckpointFile>> kept;
};

// Makes checkpoints, and through them keeps the shared log short. Loop thread only.
//
// A segment can go only when no group needs it. So each group has its own limit, between half and all of
// Limits::log_keep_bytes, on how much log it may hold back, and the groups come due one by one. A group with few
// entries, or that cannot checkpoint, copies them to the end of the log instead.
class Checkpoints {
 public:
  Checkpoints(Env& env, Groups& groups, Store& store, Machines& machines)
      : env_(env), groups_(groups), store_(store), machines_(machines) {}

  void request(Replica& replica);
  // `holding` is that of the taker's StateMachine.
  void request_offer(Replica& replica, Bytes holding, Done<Offer> done);
  // Whether a checkpoint of the replica has yet to start, or its entries are being copied.
  bool is_due(const Replica& replica) const;
  // How many of its checkpoints are stored, and rid of older files.
  std::uint64_t finished(const Replica& replica) { return finished_[replica.id]; }
  // Whether an offer keeps files of an earlier checkpoint in the replica's folder.
  bool is_lending(const Replica& replica) const { return kept_.contains(replica.id); }
  // Whether the log has outgrown its limit by far, so that writes must wait.
  bool behind() const;
  // Whether several checkpoints in a row have failed for one group. That comes to slow the writes of all groups here.
  bool keep_failing() const;

  // A node that is short of room keeps hardly any log, which holds a second copy of its newest rows and results.
  void tick(Room room, std::uint64_t spare_bytes);
  // Starts what it can. Call it before Machines::end_turn(), which would take the machines again.
  void end_turn();

  ArchivePace& archive_pace() { return archive_pace_; }

 private:
  struct Wish {
    std::shared_ptr<Replica> replica;
    std::vector<Done<Offer>> takers;
    Bytes holding;  // Of them all.
  };

  std::deque<Wish>::iterator wish_for(Replica& replica, Fn<bool(const Wish&)> suits);
  static bool is_dump(const Wish& wish);
  void start(Wish wish);
  void finish(Wish wish, Result<Offer> made);
  void free_returned_files();
  void try_again(Replica& replica, const Error& cause);
  void delete_old_files(const std::shared_ptr<Replica>& replica);
  void review_reigns();
  // Keeps a backlog for a reader that is at work and has fallen behind.
  void trim(std::uint64_t keep_bytes, std::uint64_t spare_bytes, Room room);
  // `damaged` avoids reading the entries back. Returns false if the group can only carry a tail that is not tiny.
  bool release_log(Replica& replica, std::uint64_t keep_bytes, bool damaged);
  void carry_if_it_pays(const std::vector<Replica*>& stuck, Room room, std::uint64_t spare_bytes);
  void carry(Replica& replica);

  Env& env_;
  Groups& groups_;
  Store& store_;
  Machines& machines_;
  std::multimap<GroupId, std::weak_ptr<const std::vector<CheckpointFile>>> kept_;
  std::deque<Wish> wishes_;
  unsigned running_ = 0;
  bool dumping_ = false;  // Not counted in running_, as it may take long.
  std::set<GroupId> carrying_;
  std::map<GroupId, std::uint64_t> finished_;
  std::map<GroupId, unsigned> failures_;  // In a row, of the groups that are being tried again.
  std::uint64_t reviewed_weight_ = 0;
  Instant next_review_;
  Instant next_reign_review_;
  Instant resume_at_;  // After a failure.
  ArchivePace archive_pace_;
};

}  // namespace th::replica
