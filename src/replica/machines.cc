#include "replica/machines.h"

#include <absl/strings/numbers.h>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/stored.h"
#include "env/disk_faults.h"
#include "replica/snapshot_files.h"
#include "replica/stamp.h"

namespace th::replica {
namespace {

constexpr std::size_t kGroupsPerTask = 32;
constexpr std::uint64_t kWeightPerTask = 1_MiB;
constexpr unsigned kLocalFaultsBeforeRepair = 3;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kFirstRecheck = 3s;
constexpr Duration kLongestRecheck = 60s;

Result<> restore_machine(FileSystem& disk, GroupId group, StateMachine& machine, const Checkpoint& checkpoint) {
  TH_TRY(disk.make_folder(folder_of(group)));
  TH_TRY(remove_other_files(disk, group, checkpoint));
  return machine.restore(checkpoint);
}

Result<> verify_files(FileSystem& disk, GroupId group, const Checkpoint& checkpoint) {
  for (const CheckpointFile& file : checkpoint.files)
    TH_TRY(verify(*TH_TRY(disk.open(fmt::format("{}/{}", folder_of(group), file.name), FileSystem::Mode::read)), file));
  return {};
}

bool can_apply(const Replica& replica) {
  return replica.health == Health::ready && !replica.applying && replica.applied < replica.raft.applicable() &&
         !replica.machine->waits_for_checkpoint();
}

}  // namespace

Result<> remove_other_files(FileSystem& disk, GroupId group, const Checkpoint& checkpoint) {
  const std::string folder = folder_of(group);
  std::set<std::string_view> named;
  for (const CheckpointFile& file : checkpoint.files) named.insert(file.name);
  for (const std::string& name : TH_TRY(disk.list(folder))) {
    if (!named.contains(name) && !name.ends_with(kDerivedSuffix))
      TH_TRY(disk.remove(fmt::format("{}/{}", folder, name)));
  }
  return {};
}

class Machines::Host final : public StateMachine::Host {
 public:
  Host(Machines& machines, std::weak_ptr<Replica> replica)
      : loop_(machines.env_.loop), machines_(machines), replica_(std::move(replica)) {}

  void request_checkpoint() override {
    loop_.post([&machines = machines_, weak = replica_] {
      if (const auto replica = weak.lock()) machines.on_checkpoint_request_(*replica);
    });
  }

  void report_damage(const Error& cause) override {
    loop_.post([&machines = machines_, weak = replica_, cause] {
      const auto replica = weak.lock();
      if (replica && replica->health == Health::ready) machines.report_damage(*replica, cause);
    });
  }

 private:
  Loop& loop_;
  Machines& machines_;
  std::weak_ptr<Replica> replica_;
};

std::shared_ptr<StateMachine> Machines::make(GroupId group, std::weak_ptr<Replica> replica) {
  return make_machine_(group, folder_of(group), std::make_shared<Host>(*this, std::move(replica)));
}

Result<> Machines::open() {
  for (const std::string& name : TH_TRY(env_.disk.list("groups"))) {
    GroupId group;
    if (!absl::SimpleAtoi(name, &group.value) || groups_.find(group)) continue;
    // If that fails, the results are stray ones.
    std::ignore = make(group, {})->discard();
    TH_TRY(env_.disk.remove(folder_of(group)));
  }
  for (const auto& [id, replica] : groups_.all()) {
    replica->machine = make(id, replica);
    const Result<> restored = restore_machine(env_.disk, id, *replica->machine, replica->base.checkpoint);
    if (!restored && restored.error().reason == kNewerFormat) return restored;
    finish_restore(*replica, restored);
  }
  // The last run may have ended before the key-value store had flushed the erasure of a group that left.
  for (std::uint32_t number = 0; number < kResultGroups; ++number) {
    if (store_.tombstone(result_group(number)) != nullptr) discard_if_absent(result_group(number));
  }
  return {};
}

void Machines::discard_stray_results() {
  if (std::exchange(strays_discarded_, true)) return;
  for (std::uint32_t number = 0; number < kResultGroups; ++number) discard_if_absent(result_group(number));
}

void Machines::discard_if_absent(GroupId group) {
  if (!groups_.find(group) && discarding_.insert(group).second) remove_files(group, make(group, {}));
}

void Machines::attach(Replica& replica) {
  replica.machine = make(replica.id, replica.weak_from_this());
  restore(replica);
}

void Machines::restore(Replica& replica) {
  replica.health = Health::restoring;
  replica.busy = true;
  ++replica.restores;
  if (!replica.base.given_up) ++restores_;  // That takes in nothing, so a purge need not start again.
  unreadable_.erase(replica.id);
  fail_proposals(replica, LogIndex());
  groups_.touch(replica);
  store_.after_sync([this, replica = replica.shared_from_this()] {
    const bool may_copy_results =
        kind_of(replica->id) == GroupKind::results && (replica->recovering || !replica->base.checkpoint.files.empty());
    offload(
        env_, may_copy_results ? Pool::spare : Pool::storage,
        [&disk = env_.disk, id = replica->id, machine = replica->machine, checkpoint = replica->base.checkpoint] {
          return restore_machine(disk, id, *machine, checkpoint);
        },
        [this, replica](const Result<>& restored) { finish_restore(*replica, restored); });
  });
}

void Machines::finish_restore(Replica& replica, const Result<>& restored) {
  replica.busy = false;
  if (replica.health == Health::leaving) return;
  if (!restored) return recover(replica, restored.error());
  replica.recovering = false;
  replica.applied = replica.base.position.index;
  replica.restored_at = replica.raft.commit();
  replica.health = replica.base.given_up ? Health::damaged : Health::ready;
  groups_.touch(replica);
}

void Machines::recover(Replica& replica, const Error& cause) {
  if (cause.reason == kNewerFormat) return env_.halt(cause);
  const DiskFault fault = classify(cause);
  const bool passing = fault == DiskFault::shortage ||
                       (fault == DiskFault::doubtful && ++replica.local_faults <= kLocalFaultsBeforeRepair);
  if (!passing) return report_damage(replica, cause);
  TH_PROBE("replica.local_fault");
  start_again(replica, cause);
}

void Machines::start_again(Replica& replica, const Error& cause) {
  log::warn("group {} starts again from its checkpoint: {}", replica.id, cause.detail);
  replica.health = Health::restoring;
  replica.recovering = true;
  fail_proposals(replica, LogIndex());
  groups_.touch(replica);
  retry_restore(replica.shared_from_this());
}

void Machines::retry_restore(const std::shared_ptr<Replica>& replica) {
  env_.loop.start_timer(kRetryDelay, [this, replica] {
    if (replica->health != Health::restoring) return;
    if (replica->busy || replica->applying) return retry_restore(replica);
    restore(*replica);
  });
}

void Machines::report_damage(Replica& replica, const Error& cause) {
  if (replica.health == Health::leaving || replica.health == Health::damaged) return;
  // The wrong bytes may be another group's. The restore finds out.
  if (cause.reason == kSetAside) return start_again(replica, cause);
  TH_PROBE("replica.damaged");
  log::error("group {} is damaged here and will be copied from a peer: {}", replica.id, cause.detail);
  replica.health = Health::damaged;
  replica.local_faults = 0;
  fail_proposals(replica, LogIndex());
  groups_.touch(replica);
  if (!only_unreadable(cause)) return;
  unreadable_.insert(replica.id);
  recheck(replica.shared_from_this(), replica.restores, kFirstRecheck);
}

// All replicas may meet the same trouble, or there may be only one, and then no peer has a copy to give.
void Machines::recheck(const std::shared_ptr<Replica>& replica, std::uint64_t restores, Duration pause) {
  const auto still_damaged = [replica, restores] {
    return replica->health == Health::damaged && replica->restores == restores;
  };
  auto conclude = [this, replica, restores, pause, still_damaged](const Result<>& whole) {
    if (!still_damaged()) return;
    if (!whole && !only_unreadable(whole.error())) return void(unreadable_.erase(replica->id));
    // Results are in no file of the group's. A bad sector elsewhere in the store must not keep it down for good.
    const bool store_suspect =
        kind_of(replica->id) == GroupKind::results && env_.key_values.is_suspect() && pause <= 2 * kFirstRecheck;
    if (!whole || store_suspect || replica->busy || replica->applying)
      return recheck(replica, restores, std::min(2 * pause, kLongestRecheck));
    log::info("the files of group {} can be read again, and are whole", replica->id);
    restore(*replica);
  };
  env_.loop.start_timer(pause, [this, replica, still_damaged, conclude = std::move(conclude)]() mutable {
    if (!still_damaged()) return;
    offload(
        env_, Pool::storage,
        [&disk = env_.disk, id = replica->id, checkpoint = replica->base.checkpoint] {
          return verify_files(disk, id, checkpoint);
        },
        std::move(conclude));
  });
}

void Machines::discard(std::shared_ptr<Replica> replica) {
  discarding_.insert(replica->id);
  unreadable_.erase(replica->id);
  fail_proposals(*replica, LogIndex());
  if (replica->busy || replica->applying) {
    env_.loop.start_timer(env_.limits.heartbeat_interval, [this, replica] { discard(replica); });
    return;
  }
  store_.after_sync([this, id = replica->id, machine = std::move(replica->machine)] { remove_files(id, machine); });
}

// A purge waits for as long as this fails.
void Machines::remove_files(GroupId group, const std::shared_ptr<StateMachine>& machine) {
  offload(
      env_, Pool::storage,
      [&disk = env_.disk, group, machine]() -> Result<> {
        if (machine) TH_TRY(machine->discard());
        return disk.remove(folder_of(group));
      },
      [this, group, machine](const Result<>& removed) {
        if (removed) return void(discarding_.erase(group));
        log::warn("the files of group {} stay for now: {}", group, removed.error().detail);
        env_.loop.start_timer(kFirstRecheck, [this, group, machine] { remove_files(group, machine); });
      });
}

bool Machines::overloaded(const Replica& replica) const {
  const raft::Log& log = replica.raft.log();
  const std::uint64_t most = env_.limits.unapplied_bytes;
  if (log.weight(replica.applied, log.last_index()) > most / 4) return true;
  return kind_of(replica.id) == GroupKind::partition && (proposed_weight_ > most || store_.unsynced_bytes() > most);
}

bool Machines::has_backlog(const Replica& replica) const {
  const bool working = replica.applying || replica.queued_urgent || released_ != 0 || patient_tasks_ != 0;
  return replica.applied < replica.raft.commit() && (working || replica.health != Health::ready);
}

void Machines::propose(Replica& replica, std::string_view command, Instant deadline, Done<Bytes> done) {
  const std::uint64_t weight = command.size() + raft::Log::kEntryOverheadBytes;
  proposed_weight_ += weight;
  const raft::Position position{replica.raft.term(),
                                replica.raft.propose(stamp(store_.epoch(), store_.time_us(), command))};
  replica.proposals.push_back({position, weight, std::move(done)});
  replica.deadlines.add(position.index, deadline);
  groups_.touch(replica);
}

void Machines::fail_proposals(Replica& replica, LogIndex after) {
  const auto first = std::ranges::partition_point(
      replica.proposals, [&](const Proposal& proposal) { return proposal.position.index <= after; });
  for (auto proposal = first; proposal != replica.proposals.end(); ++proposal) {
    proposed_weight_ -= proposal->weight;
    env_.loop.post([id = replica.id, done = std::move(proposal->done)]() mutable {
      done(fail(Code::unavailable, "leader_changed", "group {} changed its leader; the command may yet commit", id));
    });
  }
  replica.proposals.erase(first, replica.proposals.end());
}

void Machines::review(Replica& replica) {
  const raft::Raft& raft = replica.raft;
  if (!replica.proposals.empty() && !raft.leading()) {
    // Those that were committed as proposed still get their outcome.
    LogIndex sure;
    for (const Proposal& proposal : replica.proposals) {
      if (proposal.position.index > raft.commit() || !raft.log().contains(proposal.position)) break;
      sure = proposal.position.index;
    }
    fail_proposals(replica, sure);
  }
  if (!can_apply(replica)) return;
  const bool urgent = raft.leading() || !replica.proposals.empty() || replica.id == kCatalogGroup ||
                      raft.log().weight(replica.applied, replica.raft.applicable()) > env_.limits.light_append_bytes;
  bool& queued = urgent ? replica.queued_urgent : replica.queued_patient;
  if (std::exchange(queued, true)) return;
  (urgent ? urgent_ : patient_).push_back(replica.shared_from_this());
}

void Machines::tick() {
  if (patient_.empty() || env_.loop.now() < release_at_) return;
  release_at_ = env_.loop.now() + env_.limits.follower_apply_interval;
  released_ = patient_.size();
  groups_.wake();
}

std::vector<Machines::Job> Machines::take_jobs(bool urgent) {
  std::vector<Job> jobs;
  auto& queue = urgent ? urgent_ : patient_;
  for (std::uint64_t weight = 0; weight < kWeightPerTask && jobs.size() < kGroupsPerTask;) {
    if (urgent ? queue.empty() : released_ == 0) break;
    std::shared_ptr<Replica> replica = std::move(queue.front());
    queue.pop_front();
    (urgent ? replica->queued_urgent : replica->queued_patient) = false;
    if (!urgent) --released_;
    if (!can_apply(*replica)) continue;
    const raft::Log& log = replica->raft.log();
    LogIndex last = replica->raft.applicable();
    if (log.weight(replica->applied, last) > kWeightPerTask) {
      for (last = replica->applied.next(); log.weight(replica->applied, last) < kWeightPerTask;) last = last.next();
    }
    weight += log.weight(replica->applied, last);
    replica->applying = true;
    jobs.push_back({replica, replica->machine, copy_run(*replica, replica->applied.next(), last)});
  }
  return jobs;
}

void Machines::end_turn() {
  start_tasks(/*urgent=*/true);
  start_tasks(/*urgent=*/false);
}

void Machines::start_tasks(bool urgent) {
  unsigned& tasks = urgent ? urgent_tasks_ : patient_tasks_;
  while (urgent ? !urgent_.empty() && tasks < env_.executor.width(Pool::apply) : released_ != 0 && tasks == 0) {
    std::vector<Job> jobs = take_jobs(urgent);
    if (jobs.empty()) continue;
    ++tasks;
    offload(
        env_, Pool::apply,
        [this, jobs = std::move(jobs)]() mutable {
          for (Job& job : jobs) run(job);
          return std::move(jobs);
        },
        [this, &tasks, pin = store_.pin()](std::vector<Job> finished) {
          --tasks;
          store_.unpin(pin);
          groups_.wake();
          for (Job& job : finished) finish(job);
        });
  }
}

// On Pool::apply.
void Machines::run(Job& job) const {
  job.loaded = store_.load(job.run);
  if (!job.loaded) return;
  std::vector<Command> commands;
  commands.reserve(job.run.entries.size());
  for (const raft::Entry& entry : job.run.entries) {
    const LogIndex index(job.run.first.value + commands.size());
    commands.push_back(entry.is_membership ? Command{index} : unstamp(index, *entry.payload));
  }
  job.outcomes = job.machine->apply(commands);
  TH_CHECK(!job.outcomes || (!job.outcomes->empty() && job.outcomes->size() <= commands.size()));
}

void Machines::finish(Job& job) {
  Replica& replica = *job.replica;
  if (!job.loaded) {
    store_.bear(job.loaded.error());
    env_.loop.start_timer(kRetryDelay, [this, replica = job.replica] {
      replica->applying = false;
      groups_.touch(*replica);
    });
    return;
  }
  replica.applying = false;
  groups_.touch(replica);
  if (replica.health != Health::ready) return;
  if (!job.outcomes) return recover(replica, job.outcomes.error());
  replica.applied = LogIndex(replica.applied.value + job.outcomes->size());
  groups_.touch(replica);
  while (!replica.proposals.empty() && replica.proposals.front().position.index <= replica.applied) {
    Proposal proposal = std::move(replica.proposals.front());
    replica.proposals.pop_front();
    proposed_weight_ -= proposal.weight;
    proposal.done(std::move((*job.outcomes)[proposal.position.index.value - job.run.first.value]));
  }
}

}  // namespace th::replica
