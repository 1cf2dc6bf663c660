#include "replica/snapshot_fetcher.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "replica/snapshot_files.h"

namespace th::replica {
namespace {

constexpr unsigned kMostFetches = 4;
// One is written by its source while another is loaded here. Each takes a 24th of the results again, on both disks.
constexpr unsigned kMostResultCopies = 2;
constexpr Duration kOpenTimeout = 5s;  // Doubled for each timeout: a large checkpoint takes long to write.
constexpr Duration kReadTimeout = 5s;
constexpr unsigned kReadTries = 4;  // For one chunk. Its source keeps the copy open for about as long.
constexpr Duration kSignOfLifeTimeout = 2s;
constexpr Duration kPauseWithoutRoom = 5s;
constexpr Duration kUsualRefusal = 1s;  // So the first pause of all copies is at most twice kPauseWithoutRoom.
constexpr Duration kRetryDelay = 200ms;
// Deletes alone can make a copy this much larger, by their marks and their writes' ids.
constexpr std::uint64_t kSlightGrowthBytes = 16_KiB;
// A small file costs the latency of its sync and no more, so a copy of many syncs them together.
constexpr std::uint64_t kSmallFileBytes = 1_MiB;
constexpr std::size_t kSyncsAtOnce = 8;

bool needs_snapshot(const Replica& replica) {
  return replica.health == Health::damaged || (replica.health != Health::leaving && replica.raft.snapshot_needed());
}

bool is_loading(const Replica& replica) {
  return replica.health == Health::restoring && replica.busy && !replica.base.checkpoint.files.empty();
}

std::string staging_of(GroupId group) { return fmt::format("incoming/{}", group); }

// Gives the file once it is whole and checked. Code::corrupt then means that the source's copy may be bad.
Result<std::shared_ptr<File>> store_chunk(FileSystem& disk, const std::string& staging, const CheckpointFile& file,
                                          std::uint64_t offset, std::shared_ptr<File>& out, std::string_view chunk) {
  if (offset == 0) out = TH_TRY(disk.open(fmt::format("{}/{}", staging, file.name), FileSystem::Mode::create));
  TH_TRY(out->write(offset, chunk));
  if (!chunk.empty() && offset + chunk.size() < file.size_bytes) return nullptr;
  TH_TRY(verify(*out, file));
  return std::exchange(out, nullptr);
}

Result<> move_files(FileSystem& disk, GroupId group, const Checkpoint& checkpoint) {
  const std::string folder = folder_of(group);
  TH_TRY(disk.make_folder(folder));
  for (const CheckpointFile& file : checkpoint.files) {
    TH_TRY(disk.rename(fmt::format("{}/{}", staging_of(group), file.name), fmt::format("{}/{}", folder, file.name)));
  }
  return disk.sync_folder(folder);
}

Result<> prepare_staging(FileSystem& disk, GroupId group, const Checkpoint& checkpoint) {
  for (const CheckpointFile& file : checkpoint.files) {
    if (!is_plain_name(file.name)) return fail(Code::bad_request, "file_name", "a snapshot names a file elsewhere");
  }
  return disk.make_folder(staging_of(group));
}

}  // namespace

SnapshotFetcher::SnapshotFetcher(Env& env, Bus& bus, Groups& groups, Store& store, Machines& machines, RoomGauge& gauge)
    : env_(env),
      bus_(bus),
      groups_(groups),
      store_(store),
      machines_(machines),
      gauge_(gauge),
      installed_(env.metrics.counter("snapshots_installed_total", "Replicas copied from a peer.")) {
  bus.serve<AskIfKept>([this](NodeId, AskIfKept request, Done<bool> done) { done(is_kept(request)); });
}

// A follower without room gets no entries, and so none that drop a table or expire anything. Only a copy can free its
// room.
bool SnapshotFetcher::wants_snapshot(const Replica& replica) const {
  return needs_snapshot(replica) ||
         (!has_room_for(replica.id) && replica.health == Health::ready && !replica.raft.leading());
}

bool SnapshotFetcher::is_receiving() const {
  return std::ranges::any_of(needs_, [](const auto& need) { return need.second.receiving; });
}

void SnapshotFetcher::set_room(Room room) {
  room_ = room;
  if (room == Room::ample) return;
  for (const auto& [group, replica] : groups_.all()) {
    if (!takes(room, kind_of(group))) needs_.try_emplace(group, Need{.try_at = env_.loop.now() + kPauseWithoutRoom});
  }
}

void SnapshotFetcher::review(Replica& replica) {
  if (needs_snapshot(replica) && needs_.try_emplace(replica.id).second) tick();
}

void SnapshotFetcher::make_overdue(GroupId group) {
  const auto need = needs_.find(group);
  if (need == needs_.end() || kind_of(group) == GroupKind::catalog) return;
  need->second.overdue_at = need->second.try_at = env_.loop.now();
  need->second.applied = groups_.find(group)->applied;
}

void SnapshotFetcher::tick() {
  for (auto entry = needs_.begin(); entry != needs_.end() && fetching_ < kMostFetches;) {
    auto& [group, need] = *entry;
    Replica* replica = groups_.find(group);
    if (!need.fetching && (!replica || !wants_snapshot(*replica))) {
      if (need.receiving && need.try_at <= env_.loop.now()) {
        need.fetching = true;
        ++fetching_;
        remove_staging(group);
      }
      entry = need.receiving ? std::next(entry) : needs_.erase(entry);
      continue;
    }
    const bool paused = !need.fetching && kind_of(group) == GroupKind::results &&
                        (is_loading(*replica) || awaits_room(*replica) || !has_turn(group) || !may_fetch_results());
    if (!need.fetching && !paused && need.try_at <= env_.loop.now()) {
      if (std::exchange(need.leader_next, false)) need.tries = 0;
      if (const NodeId source = choose_source(*replica, need.tries)) start(*replica, source);
    }
    ++entry;
  }
}

bool SnapshotFetcher::may_fetch_results() const {
  unsigned copies = 0;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const auto need = needs_.find(result_group(ordinal));
    const Replica* const replica = groups_.find(result_group(ordinal));
    const bool loading = replica != nullptr && is_loading(*replica);
    copies += loading || (need != needs_.end() && need->second.fetching) ? 1 : 0;
  }
  return copies < kMostResultCopies && env_.loop.now() >= results_resume_at_;
}

// After a copy was refused for room, the groups after it go first. Theirs may be the ones that free room.
bool SnapshotFetcher::has_turn(GroupId group) const {
  return group > refused_ || env_.loop.now() >= results_resume_at_ + kRetryDelay;
}

// The leader first and every other time, and in between each of the others in turn. A replica that needs a copy may not
// know the present members, so the catalog's word goes first.
NodeId SnapshotFetcher::choose_source(const Replica& replica, unsigned tries) {
  const raft::Raft& raft = replica.raft;
  const NodeId leader = raft.last_leader().node != env_.self ? raft.last_leader().node : NodeId();
  std::vector<NodeId> others;
  for (const std::vector<Member>& members : {raft.roster().holders, raft.members().all()}) {
    for (const Member member : members) {
      const bool is_new = member.node != leader && member.node != env_.self && !contains(others, member.node);
      if (is_new && !raft.roster().is_lost(member)) others.push_back(member.node);
    }
  }
  if (others.empty() || (leader && tries % 2 == 0)) return leader;
  return others[(leader ? tries / 2 : tries) % others.size()];
}

// A source that has timed out is given longer only if it is alive, which it shows by refusing to read no snapshot.
void SnapshotFetcher::start(Replica& replica, NodeId source) {
  Need& need = needs_[replica.id];
  need.fetching = true;
  ++fetching_;
  note_progress(replica);
  const auto fetch = std::make_shared<Fetch>(replica.shared_from_this(), source);
  fetch->started = env_.loop.now();
  if (need.timeouts[source] == 0) return open(fetch);
  bus_.ask(source, ReadSnapshot{}, kSignOfLifeTimeout, [this, fetch](const Result<Bytes>& refusal) {
    if (refusal || refusal.error().reason == "no_copy") return open(fetch);
    finish(fetch, std::unexpected(refusal.error()));
  });
}

void SnapshotFetcher::open(const FetchPtr& fetch) {
  const Replica& replica = *fetch->replica;
  const NodeId source = fetch->source;
  Need& need = needs_[replica.id];
  const LogIndex newer = needs_snapshot(replica) ? replica.raft.snapshot_needed() : replica.raft.commit().next();
  OpenSnapshot request{replica.id, std::max(newer, replica.base.position.index)};
  if (!std::exchange(need.whole_next, false) && replica.health == Health::ready && room_ == Room::ample)
    request.holding = replica.machine->holding(replica.base.checkpoint);
  fetch->extends = !request.holding.empty();
  const bool dump = kind_of(replica.id) == GroupKind::results;
  const Duration timeout =
      kOpenTimeout * (1U << std::min(need.timeouts[source], 8U)) + (dump ? 2 * last_dump_took_ : 0us);
  bus_.ask(source, request, timeout, [this, fetch, dump](Result<OpenSnapshot::Reply> reply) {
    if (!reply && reply.error().reason == "timeout") ++needs_[fetch->replica->id].timeouts[fetch->source];
    if (!reply) return finish(fetch, std::unexpected(reply.error()));
    if (dump) last_dump_took_ = env_.loop.now() - fetch->started;
    fetch->snapshot = *std::move(reply);
    auto work = [&disk = env_.disk, group = fetch->replica->id, machine = fetch->replica->machine, &at = *fetch] {
      const Checkpoint& checkpoint = at.snapshot.checkpoint;
      at.shrinks = !at.extends && machine && machine->keeps_more_than(2 * size_of(checkpoint));
      return prepare_staging(disk, group, checkpoint);
    };
    step(fetch, work, &SnapshotFetcher::admit);
  });
}

void SnapshotFetcher::step(const FetchPtr& fetch, Fn<Result<>()> work, void (SnapshotFetcher::*next)(const FetchPtr&)) {
  offload(env_, Pool::storage, std::move(work), [this, fetch, next](const Result<>& outcome) {
    if (!outcome || fetch->replica->health == Health::leaving) return finish(fetch, outcome);
    (this->*next)(fetch);
  });
}

void SnapshotFetcher::admit(const FetchPtr& fetch) {
  const std::uint64_t size_bytes = size_of(fetch->snapshot.checkpoint);
  Replica& replica = *fetch->replica;
  const bool partition = kind_of(replica.id) == GroupKind::partition;
  const std::uint64_t own_bytes = size_of(replica.base.checkpoint);
  // A sound replica is copied again only for a gain that is worth it.
  if (partition)
    fetch->shrinks = needs_snapshot(replica) ? size_bytes <= own_bytes : size_bytes < own_bytes - own_bytes / 32;
  // It may hold rows that were deleted since. With no files, it waits for room above the reserve.
  if (partition && is_overdue(replica) && !replica.base.given_up)
    fetch->shrinks |= size_bytes <= own_bytes + kSlightGrowthBytes;
  if (gauge_.admit_copy(replica.id, size_bytes, fetch->shrinks)) {
    needs_[replica.id].receiving = true;
    ++copies_begun_;
    return next_chunk(fetch);
  }
  const Result<> refusal = fail(Code::disk_full, "disk_full", "there is no room for {} bytes", size_bytes);
  const bool would_fit = partition && could_make_room(*fetch);
  // Its own blocks can serve nothing any more, and a peer has shown that it has the rows.
  if (would_fit && needs_snapshot(replica)) return make_room(fetch, refusal);
  (would_fit && fetch->shrinks) || is_overdue(replica) ? ask_if_kept(fetch, refusal) : finish(fetch, refusal);
}

void SnapshotFetcher::note_progress(const Replica& replica) {
  Need& need = needs_[replica.id];
  if (std::exchange(need.applied, replica.applied) != replica.applied || !need.overdue_at)
    need.overdue_at = env_.loop.now() + env_.limits.scrub_interval;
}

bool SnapshotFetcher::is_overdue(const Replica& replica) {
  return kind_of(replica.id) != GroupKind::catalog && needs_[replica.id].overdue_at <= env_.loop.now();
}

// No copy of results can fit or free room then, and each attempt would have a peer write one.
bool SnapshotFetcher::awaits_room(const Replica& replica) {
  if (!replica.base.given_up || has_room_for(replica.id)) return false;
  note_progress(replica);
  return !is_overdue(replica);
}

bool SnapshotFetcher::may_delete_files(const Replica& replica) const {
  return !machines_.may_be_whole(replica.id) && !replica.busy && !replica.applying && !replica.raft.state().set_aside;
}

bool SnapshotFetcher::could_make_room(const Fetch& fetch) const {
  const Replica& replica = *fetch.replica;
  return may_delete_files(replica) &&
         gauge_.would_fit(size_of(fetch.snapshot.checkpoint), fetch.shrinks, size_of(replica.base.checkpoint));
}

// A sound replica says no from before it asks until it has its copy. So of several that ask at once, none goes on.
// A full follower gets no entries, so its own voters may have left since, and the catalog's word goes first.
void SnapshotFetcher::ask_if_kept(const FetchPtr& fetch, const Result<>& refusal) {
  const raft::Raft& raft = fetch->replica->raft;
  const std::vector<Member>& voters = raft.members().voters;
  std::vector<Member> others = raft.roster().holders.empty() ? voters : raft.roster().holders;
  std::erase(others, store_.self());
  if (others.size() < 2 || std::ssize(voters) - std::ranges::count(voters, store_.self()) < 2)
    return finish(fetch, refusal);
  struct Poll {
    std::size_t open = 0;
    std::size_t kept = 0;
  };
  const auto poll = std::make_shared<Poll>(others.size());
  const std::size_t majority = (others.size() + 1) / 2 + 1;
  // Whatever this replica has acknowledged, and the copy would replace.
  const AskIfKept request{fetch->replica->id, std::min(raft.log().last_index(), fetch->snapshot.position.index)};
  for (const Member other : others) {
    bus_.ask(other.node, request, kSignOfLifeTimeout, [this, fetch, refusal, poll, majority](const Result<bool>& kept) {
      poll->kept += kept.value_or(false) ? 1 : 0;
      if (--poll->open == 0) poll->kept >= majority ? give_way(fetch, refusal) : finish(fetch, refusal);
    });
  }
}

// A majority keeps the group without this replica's files.
void SnapshotFetcher::give_way(const FetchPtr& fetch, const Result<>& refusal) {
  const Replica& replica = *fetch->replica;
  OpenSnapshot::Reply& snapshot = fetch->snapshot;
  if ((replica.health != Health::ready && replica.health != Health::damaged) || replica.raft.leading() ||
      !may_delete_files(replica) || replica.raft.contradicts(snapshot.position, snapshot.configuration))
    return finish(fetch, refusal);
  if (fetch->shrinks && could_make_room(*fetch)) return make_room(fetch, refusal);
  // A learner would seem to have caught up, and take the seat of a voter that has the rows.
  const Membership& members = snapshot.configuration.members;
  if (!is_overdue(replica) || !members.has_voter(store_.self()) ||
      (members.swap && members.swap->coming == store_.self()))
    return finish(fetch, refusal);
  fetch->gives_up = true;
  snapshot.checkpoint = {.index = snapshot.position.index};
  move_in(fetch);
}

bool SnapshotFetcher::is_kept(const AskIfKept& request) const {
  const GroupId group = request.group;
  const Replica* replica = groups_.find(group);
  const auto need = needs_.find(group);
  return replica != nullptr && replica->health == Health::ready && !replica->raft.state().set_aside &&
         !replica->raft.state().in_doubt && replica->applied && replica->raft.commit() >= request.through &&
         replica->raft.durable() >= request.through && !wants_snapshot(*replica) &&
         !replica->raft.roster().is_stranger(store_.self()) && (need == needs_.end() || !need->second.fetching);
}

// The next attempt has room.
void SnapshotFetcher::make_room(const FetchPtr& fetch, const Result<>& refusal) {
  Replica& replica = *fetch->replica;
  machines_.report_damage(replica, {Code::corrupt, "no_room", "its blocks make room for a copy"});
  replica.busy = fetch->has_folder = true;
  offload(
      env_, Pool::storage, [&disk = env_.disk, group = replica.id] { return remove_other_files(disk, group, {}); },
      [this, fetch, refusal](const Result<>& removed) { finish(fetch, removed ? refusal : removed); });
}

// What has arrived is kept through a stall or a broken connection. The link may be too slow for so large a chunk.
bool SnapshotFetcher::may_read_again(Fetch& fetch, const Error& cause) const {
  constexpr std::uint64_t kLeastChunkBytes = 16_KiB;
  const bool refused = cause.reason == "no_copy" || cause.code == Code::corrupt || cause.code == Code::io;
  if (refused || ++fetch.failed_reads == kReadTries || fetch.replica->health == Health::leaving) return false;
  if (cause.reason == "timeout") {
    fetch.most_bytes = std::max(std::min(fetch.most_bytes, env_.limits.transfer_chunk_bytes) / 4, kLeastChunkBytes);
  }
  return true;
}

void SnapshotFetcher::next_chunk(const FetchPtr& fetch) {
  const bool has_all = fetch->file == fetch->snapshot.checkpoint.files.size();
  if (fetch->unsynced.size() >= (has_all ? 1 : kSyncsAtOnce)) return sync_together(fetch);
  if (has_all) return move_in(fetch);
  const ReadSnapshot request{fetch->snapshot.handle, fetch->file, fetch->offset, fetch->most_bytes};
  bus_.ask(fetch->source, request, kReadTimeout, [this, fetch](Result<Bytes> chunk) {
    if (!chunk && may_read_again(*fetch, chunk.error())) {
      env_.loop.start_timer(kRetryDelay, [this, fetch] { next_chunk(fetch); });
      return;
    }
    if (!chunk) return finish(fetch, std::unexpected(chunk.error()));
    fetch->failed_reads = 0;
    gauge_.count_copied(fetch->replica->id, std::exchange(fetch->chunk_bytes, chunk->size()));
    auto work = [&disk = env_.disk, staging = staging_of(fetch->replica->id), &at = *fetch,
                 chunk = *std::move(chunk)]() -> Result<> {
      const std::vector<CheckpointFile>& files = at.snapshot.checkpoint.files;
      std::shared_ptr<File> whole = TH_TRY(store_chunk(disk, staging, files[at.file], at.offset, at.out, chunk));
      at.offset = whole ? 0 : at.offset + chunk.size();
      if (!whole) return {};
      if (files[at.file++].size_bytes > kSmallFileBytes || files.size() < kSyncsAtOnce) return whole->sync();
      at.unsynced.push_back(std::move(whole));
      return {};
    };
    step(fetch, std::move(work), &SnapshotFetcher::next_chunk);
  });
}

// Pool::storage has too few threads to wait with.
void SnapshotFetcher::sync_together(const FetchPtr& fetch) {
  const auto state = std::make_shared<std::pair<std::size_t, Result<>>>(fetch->unsynced.size(), Result<>());
  for (std::shared_ptr<File>& file : std::exchange(fetch->unsynced, {})) {
    offload(
        env_, Pool::archive, [file = std::move(file)] { return file->sync(); },
        [this, fetch, state](const Result<>& synced) {
          auto& [left, outcome] = *state;
          if (!synced) outcome = synced;
          if (--left > 0) return;
          if (!outcome || fetch->replica->health == Health::leaving) return finish(fetch, outcome);
          next_chunk(fetch);
        });
  }
}

void SnapshotFetcher::move_in(const FetchPtr& fetch) {
  Replica& replica = *fetch->replica;
  const LogIndex index = fetch->snapshot.position.index;
  const bool useful = replica.health == Health::damaged ? index >= replica.base.position.index
                                                        : wants_snapshot(replica) && index > replica.raft.commit();
  const bool fits = !fetch->extends || replica.health == Health::ready;
  if (!useful || !fits || replica.raft.state().set_aside) return finish(fetch, {});
  if (replica.raft.contradicts(fetch->snapshot.position, fetch->snapshot.configuration)) {
    return finish(fetch, fail(Code::conflict, "forked", "that copy has another history"));
  }
  if (replica.busy || replica.applying) {
    env_.loop.start_timer(env_.limits.election_stagger, [this, fetch] { move_in(fetch); });
    return;
  }
  // From here the machine's files may be replaced, so it is not used again before a restore.
  replica.health = Health::damaged;
  replica.busy = fetch->has_folder = true;
  groups_.touch(replica);
  auto work = [&disk = env_.disk, group = replica.id, &checkpoint = fetch->snapshot.checkpoint] {
    return move_files(disk, group, checkpoint);
  };
  step(fetch, work, &SnapshotFetcher::install);
}

void SnapshotFetcher::install(const FetchPtr& fetch) {
  TH_PROBE("replica.snapshot_installed");
  Replica& replica = *fetch->replica;
  OpenSnapshot::Reply& snapshot = fetch->snapshot;
  if (fetch->gives_up) {
    TH_PROBE("replica.files_given_up");
    log::warn("group {} has no room to catch up here, so it gives up its files, which may hold deleted rows",
              replica.id);
  } else {
    log::info("group {} was copied from node {} up to entry {}", replica.id, fetch->source, snapshot.position.index);
    installed_.Increment();
  }
  // Only the leader keeps the entries that follow its copy, so it is asked next if this one came too late.
  needs_[replica.id].leader_next = fetch->source != replica.raft.last_leader().node;
  snapshot.generations.erase(store_.self());
  for (const auto& [member, generation] : snapshot.generations) store_.raise_generation(member, generation);
  store_.save(replica);
  const bool emptied = replica.raft.install({snapshot.term, snapshot.position, snapshot.configuration});
  replica.base = {snapshot.position, snapshot.configuration, std::move(snapshot.checkpoint), fetch->gives_up};
  store_.save_base(replica, emptied);
  fetch->has_folder = false;
  machines_.restore(replica);
  finish(fetch, {});
}

void SnapshotFetcher::finish(const FetchPtr& fetch, const Result<>& outcome) {
  const GroupId group = fetch->replica->id;
  gauge_.end_copy(group);
  if (fetch->has_folder) fetch->replica->busy = false;
  if (!outcome && needs_snapshot(*fetch->replica))
    log::info("group {} was not copied from node {}: {}", group, fetch->source, outcome.error().detail);
  if (!outcome && outcome.error().code == Code::disk_full && kind_of(group) == GroupKind::results) {
    // Each attempt has its source write a whole copy, so they may take a tenth of the time.
    // A source that stood still once did no such work, so a long attempt counts only if the last was long too.
    refused_ = group;
    needs_[group].whole_next = fetch->extends;
    refusal_took_ = std::min(env_.loop.now() - fetch->started, std::max(2 * refusal_took_, kUsualRefusal));
    results_resume_at_ = env_.loop.now() + 10 * refusal_took_;
    needs_[group].try_at = env_.loop.now() + kPauseWithoutRoom;
  }
  // Each attempt has its source make a checkpoint.
  if (!outcome && kind_of(group) == GroupKind::partition &&
      (!needs_snapshot(*fetch->replica) || fetch->replica->base.given_up))
    needs_[group].try_at = env_.loop.now() + 2 * kPauseWithoutRoom;
  if (fetch->snapshot.handle) {
    const bool bad = !outcome && outcome.error().code == Code::corrupt;
    bus_.send(fetch->source, CloseSnapshot{fetch->snapshot.handle, bad ? std::optional(fetch->file) : std::nullopt});
  }
  remove_staging(group);
}

// Ends an attempt. If the files stay, the group still counts as receiving, and tick() tries again.
void SnapshotFetcher::remove_staging(GroupId group) {
  offload(
      env_, Pool::storage, [&disk = env_.disk, group] { return disk.remove(staging_of(group)); },
      [this, group](const Result<>& removed) {
        Need& need = needs_[group];
        need.fetching = false;
        if (removed) need.receiving = false;
        need.try_at = std::max(need.try_at, env_.loop.now() + kRetryDelay * std::min(++need.tries, 10U));
        --fetching_;
        tick();
      });
}

}  // namespace th::replica
