#pragma once

#include <set>

#include "replica/replicas.h"
#include "replica/store.h"

namespace th::replica {

// Removes all in the group's folder that is neither in the checkpoint nor derived. Blocks.
Result<> remove_other_files(FileSystem& disk, GroupId group, const Checkpoint& checkpoint);

// Drives the state machines: restores them, applies committed entries in batches that span groups, and answers
// proposals. Loop thread only.
class Machines {
 public:
  Machines(Env& env, Groups& groups, Store& store, Replicas::MakeMachine make_machine, Fn<void(Replica&)> on_request)
      : env_(env),
        groups_(groups),
        store_(store),
        make_machine_(std::move(make_machine)),
        on_checkpoint_request_(std::move(on_request)) {}

  // Blocks. Restores the replicas that were stored, and deletes the folders of any others.
  Result<> open();
  // Gives a new replica its machine.
  void attach(Replica& replica);
  // Restores from `replica.base`, once that is durable. Nothing else may be using the machine.
  void restore(Replica& replica);
  // How often any replica has begun to restore some data, as it does when it is new here or takes a peer's copy.
  std::uint64_t restores() const { return restores_; }
  // After a fault that may pass, the replica starts again from its own checkpoint. Otherwise it needs a peer's.
  void recover(Replica& replica, const Error& cause);
  // If its files were only unreadable, the replica goes on from them once they pass their checksums.
  void report_damage(Replica& replica, const Error& cause);
  // Whether it is damaged for that reason alone, so that its files may be the last good copy.
  bool may_be_whole(GroupId group) const { return unreadable_.contains(group); }
  // Deletes the machine and the files of a replica that was buried.
  void discard(std::shared_ptr<Replica> replica);
  // A node that has lost its log no longer knows whose results it has. This erases those of every group that has no
  // replica here, once in a run. They may be the last copy, so call it only while every group has a majority.
  void discard_stray_results();
  bool discarding(GroupId group) const { return discarding_.contains(group); }
  bool discarding() const { return !discarding_.empty(); }

  // Whether the group, or the node, has as many unapplied proposals as it may.
  bool overloaded(const Replica& replica) const;
  bool has_backlog(const Replica& replica) const;
  void propose(Replica& replica, std::string_view command, Instant deadline, Done<Bytes> done);

  // Queues what a touched replica can apply, and fails the proposals that it can no longer answer.
  void review(Replica& replica);
  // No one waits for a follower's entries, so they are applied in batches, every `follower_apply_interval`.
  void tick();
  void end_turn();

 private:
  class Host;
  struct Job {
    std::shared_ptr<Replica> replica;
    std::shared_ptr<StateMachine> machine;
    Run run;
    Result<> loaded;
    Result<std::vector<Bytes>> outcomes;
  };

  std::shared_ptr<StateMachine> make(GroupId group, std::weak_ptr<Replica> replica);
  void finish_restore(Replica& replica, const Result<>& restored);
  void start_again(Replica& replica, const Error& cause);
  void retry_restore(const std::shared_ptr<Replica>& replica);
  void recheck(const std::shared_ptr<Replica>& replica, std::uint64_t restores, Duration pause);
  void discard_if_absent(GroupId group);
  void remove_files(GroupId group, const std::shared_ptr<StateMachine>& machine);
  void fail_proposals(Replica& replica, LogIndex after);
  std::vector<Job> take_jobs(bool urgent);
  void start_tasks(bool urgent);
  void run(Job& job) const;
  void finish(Job& job);

  Env& env_;
  Groups& groups_;
  Store& store_;
  Replicas::MakeMachine make_machine_;
  Fn<void(Replica&)> on_checkpoint_request_;
  std::set<GroupId> discarding_;
  bool strays_discarded_ = false;
  std::set<GroupId> unreadable_;
  std::deque<std::shared_ptr<Replica>> urgent_;
  std::deque<std::shared_ptr<Replica>> patient_;
  std::size_t released_ = 0;  // How many of `patient_` may go now.
  Instant release_at_;
  // Counted apart, so that a follower that waits for the disk holds up no fence.
  unsigned urgent_tasks_ = 0;
  unsigned patient_tasks_ = 0;
  std::uint64_t proposed_weight_ = 0;
  std::uint64_t restores_ = 0;
};

}  // namespace th::replica
