#include "replica/replicas.h"

#include "base/check.h"
#include "base/limits.h"
#include "replica/engine.h"

namespace th {

using replica::Health;
using replica::Replica;

namespace {

constexpr std::uint64_t kNearlyAppliedBytes = 4_MiB;

bool is_caught_up(const Replica& replica) {
  const raft::Raft& raft = replica.raft;
  if (!raft.leader().node || raft.state().in_doubt || replica.health != Health::ready) return false;
  if (raft.leading()) return raft.log().position(replica.applied).term == raft.term();
  // A new voter does not make up for the loss of another until it knows that its promotion is committed.
  if (raft.log().configuration().index > raft.commit()) return false;
  return raft.keeps_up() && raft.log().weight(replica.applied, raft.commit()) <= kNearlyAppliedBytes;
}

}  // namespace

std::unexpected<Error> folder_of_another(NodeId owner, NodeId self) {
  return fail(Code::conflict, kWrongFolder,
              "the data folder belongs to node {}, not to node {}; correct id or data_dir", owner, self);
}

std::unexpected<Error> ousted_disk() {
  return fail(Code::conflict, kWrongFolder,
              "this disk was declared lost, and the cluster has gone on without it; start the node on an empty folder");
}

Replicas::Replicas(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Replicas::~Replicas() = default;

Result<std::unique_ptr<Replicas>> Replicas::open(Env& env, Bus& bus, MakeMachine make_machine) {
  auto parts = std::make_unique<Parts>(env, bus, std::move(make_machine));
  TH_TRY(parts->open());
  return std::unique_ptr<Replicas>(new Replicas(std::move(parts)));
}

Member Replicas::self() const { return parts_->store.self(); }

void Replicas::found(GroupId group, const std::vector<Member>& voters) {
  TH_CHECK(std::ranges::count(voters, self()) == 1);
  if (parts_->groups.find(group) || parts_->store.tombstone(group)) return;
  Replica& replica = parts_->create(group);
  replica.raft.found(voters);
  parts_->store.save(replica);
  parts_->groups.touch(replica);
  parts_->steward.schedule_first_election(replica);
}

void Replicas::propose(GroupId group, Bytes command, Done<Bytes> done, bool from_reserve, Instant deadline) {
  Parts& parts = *parts_;
  const auto refuse = [&](std::unexpected<Error> error) {
    parts.env.loop.post([error = std::move(error), done = std::move(done)]() mutable { done(std::move(error)); });
  };
  Replica* replica = parts.groups.find(group);
  if (!replica || !replica->raft.leading() || replica->raft.transferring() || replica->health == Health::damaged) {
    return refuse(fail(Code::not_leader, "not_leader", "node {} does not lead group {}", parts.env.self, group));
  }
  if (command.size() > replica::most_command_bytes(parts.env.limits)) {
    return refuse(fail(Code::too_large, "command", "a command of {} bytes does not fit in a message", command.size()));
  }
  const GroupKind kind = kind_of(group);
  const bool rows = kind == GroupKind::partition && !from_reserve;
  const bool fits =
      from_reserve || (replica::takes(parts.room(kind == GroupKind::results ? command.size() : 0), kind) &&
                       !parts.shipper.quorum_is_full(*replica));
  if (parts.store.waiting_for_room() || !fits) {
    TH_PROBE("replica.disk_full");
    return refuse(fail(Code::disk_full, "disk_full", "the disks that hold group {} are full", group));
  }
  replica::ArchivePace& pace = parts.checkpoints.archive_pace();
  if (parts.machines.overloaded(*replica) || (rows && (!pace.admits(command.size()) || parts.checkpoints.behind()))) {
    TH_PROBE("replica.overloaded");
    return refuse(fail(Code::unavailable, "overloaded", "group {} has too many writes waiting", group));
  }
  if (rows) pace.note_write(command.size());
  parts.gauge.count_entries(kind, command.size());
  parts.machines.propose(*replica, command, deadline, std::move(done));
}

void Replicas::at_next_heartbeat(Task task) { parts_->at_heartbeat.push_back(std::move(task)); }

void Replicas::fence(std::vector<GroupId> groups, Duration patience, Fn<void(std::vector<Fenced>)> done,
                     Majority majority, Reach reach) {
  parts_->fences.start(std::move(groups), patience, std::move(done), majority, reach);
}

const Bytes& Replicas::testify() { return parts_->fences.testify(parts_->store); }

void Replicas::purge(std::vector<LogIndex> through, Done<> done) {
  parts_->purger.purge(std::move(through), std::move(done));
}

void Replicas::discard_stray_results() { parts_->machines.discard_stray_results(); }

std::uint64_t Replicas::restores() const {
  return parts_->machines.restores() + parts_->snapshot_fetcher.copies_begun();
}

bool Replicas::leads(GroupId group) const { return hint(group).leader == parts_->env.self; }

LeaderHint Replicas::hint(GroupId group) const { return parts_->groups.standing(group).hint; }

std::shared_ptr<StateMachine> Replicas::machine(GroupId group) const {
  const Replica* replica = parts_->groups.find(group);
  return replica && replica->health == Health::ready ? replica->machine : nullptr;
}

std::vector<GroupId> Replicas::groups() const {
  std::vector<GroupId> ids;
  for (const auto& [id, replica] : parts_->groups.all()) ids.push_back(id);
  return ids;
}

std::optional<GroupStatus> Replicas::status(GroupId group) const {
  Replica* replica = parts_->groups.find(group);
  if (!replica) return std::nullopt;
  raft::Raft& raft = replica->raft;
  GroupStatus status{group, hint(group), raft.leading(), is_caught_up(*replica), raft.members(), replica->applied};
  for (const raft::Follower& follower : raft.followers()) {
    if (!parts_->steward.keeps_up(*replica, follower.member)) status.lagging.push_back(follower.member.node);
    if (parts_->steward.is_behind(*replica, follower.member)) status.behind.push_back(follower.member.node);
    if (parts_->steward.is_silent(follower.member)) status.silent.push_back(follower.member);
  }
  for (const Member voter : raft.awaited()) status.awaited.push_back(voter.node);
  for (const Member disk : raft.undeclared()) status.undeclared.push_back(disk.node);
  status.set_aside = raft.state().set_aside;
  status.awaits_seeds = raft.state().in_doubt && !parts_->directory.heard;
  status.awaits_word = raft.state().in_doubt && raft.awaits_word();
  status.committed = raft.commit();
  status.needs_copy = raft.snapshot_needed() || replica->health != Health::ready;
  status.has_backlog = parts_->machines.has_backlog(*replica);
  status.members_committed = raft.may_change_members();
  status.logged = raft.log().last_index();
  status.given_up = replica->base.given_up;
  status.damaged = replica->health == Health::damaged;
  return status;
}

bool Replicas::has_room(GroupKind kind) const { return replica::takes(parts_->room(), kind); }

void Replicas::on_leader_change(Fn<void(GroupId, LeaderHint)> listener) {
  parts_->listeners.push_back(std::move(listener));
}

void Replicas::reconfigure(GroupId group, const std::vector<Member>& voters) {
  if (leads(group)) parts_->steward.reconfigure(*parts_->groups.find(group), voters);
}

void Replicas::transfer(GroupId group, NodeId to) {
  if (!leads(group)) return;
  Replica& replica = *parts_->groups.find(group);
  for (const Member voter : replica.raft.members().voters) {
    if (voter.node == to) parts_->steward.transfer(replica, voter);
  }
}

void Replicas::set_willing_to_lead(bool willing) {
  if (std::exchange(parts_->willing, willing) == willing) return;
  parts_->announce_condition();
  parts_->steward.tick();
}

void Replicas::set_cold(bool cold) {
  if (std::exchange(parts_->cold, cold) != cold) parts_->announce_condition();
}

NodeId Replicas::successor(GroupId group) const {
  if (!leads(group)) return {};
  const std::vector<Member> successors = parts_->steward.successors(*parts_->groups.find(group));
  return successors.empty() ? NodeId() : successors.front().node;
}

void Replicas::ask_if_removed(GroupId group, const std::vector<Member>& others) {
  if (Replica* replica = parts_->groups.find(group)) {
    replica->raft.ask_if_removed(others);
    parts_->groups.touch(*replica);
  }
}

void Replicas::set_lost(std::vector<Member> recorded, const std::vector<Member>& unrecorded) {
  std::vector<Member> lost = recorded;
  lost.insert(lost.end(), unrecorded.begin(), unrecorded.end());
  if (lost == parts_->lost && recorded == parts_->recorded_lost) return;
  parts_->recorded_lost = std::move(recorded);
  parts_->lost = std::move(lost);
  parts_->hand_out_rosters();
}

void Replicas::set_given_up(std::vector<Member> recorded, std::vector<std::vector<Member>> declarations,
                            std::vector<Member> named) {
  parts_->forfeits.set_word(std::move(recorded), std::move(declarations), std::move(named), parts_->env.loop.now());
  if (parts_->forfeits.take_change()) parts_->hand_out_rosters();
}

void Replicas::note_alive(Member member) { parts_->note_alive(member); }

bool Replicas::is_ousted(Member member) const { return parts_->store.generation(member) == replica::kOusted; }

bool Replicas::is_lost(Member member) const { return std::ranges::count(parts_->lost, member) != 0; }

void Replicas::set_directory(Directory directory) {
  parts_->steward.set_zones(std::move(directory.zones));
  parts_->directory = std::move(directory);
  parts_->hand_out_rosters();
}

}  // namespace th
