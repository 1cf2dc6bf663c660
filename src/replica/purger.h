#pragma once

#include "replica/checkpoints.h"
#include "replica/snapshot_fetcher.h"

namespace th::replica {

// Takes what was deleted out of this node's files. Loop thread only.
//
// A deleted row lies in the log entry that wrote it, and as a dead row in its machine's files. So a purge has each
// machine shed its dead rows and make a checkpoint, then closes the log's segment and has it given up. Only entries
// that a stored checkpoint covers are dropped, as at any other time, so no acknowledged write depends on a purge.
class Purger {
 public:
  Purger(Env& env, Groups& groups, Store& store, Machines& machines, Checkpoints& checkpoints,
         SnapshotFetcher& fetcher);

  // Succeeds once no file holds what was deleted up to these entries, which are by GroupId. Errors are retryable.
  void purge(std::vector<LogIndex> through, Done<> done);
  // Keeps the log from holding anything for long, however little is written.
  void tick();

 private:
  struct Shedding;
  struct Purge;

  // Calls `done` from a later turn once the condition holds, or with an error that names `what` if that takes too long.
  void await(std::string what, Fn<bool()> condition, Done<> done, Instant give_up = Instant::max());
  // Runs StateMachine::shed() to its end, once the replica has applied `through`.
  void shed(std::shared_ptr<Replica> replica, LogIndex through, Done<> done);
  void step(const std::shared_ptr<Shedding>& shedding);
  void await_backups(const std::shared_ptr<Shedding>& shedding);
  void shed_next(const std::shared_ptr<Purge>& purge);
  void await_checkpoints(const std::shared_ptr<Purge>& purge);
  void await_copies(const std::shared_ptr<Purge>& purge);
  void await_reader(const std::shared_ptr<Purge>& purge);
  void cut_log(const std::shared_ptr<Purge>& purge, std::uint64_t segment);

  Env& env_;
  Groups& groups_;
  Store& store_;
  Machines& machines_;
  Checkpoints& checkpoints_;
  SnapshotFetcher& fetcher_;
  Instant close_at_;
  std::uint64_t closed_segment_ = 0;
  bool had_replicas_ = false;
};

}  // namespace th::replica
