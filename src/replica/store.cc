#include "replica/store.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/planted.h"
#include "env/disk_faults.h"
#include "replica/replicas.h"

namespace th::replica {

Run copy_run(const Replica& replica, LogIndex first, LogIndex last) {
  Run run{replica.id, first};
  run.entries.reserve(last.next().value - first.value);
  for (LogIndex index = first; index <= last; index = index.next()) run.entries.push_back(replica.raft.log().at(index));
  return run;
}

Result<> Store::open() {
  Replay replay;
  wal_ = TH_TRY(Wal::open(
      env_, [&](WalPosition at, std::string_view record) { replay.take(raft::Place{at.segment, at.offset}, record); }));
  TH_TRY(replay.finish());
  if (const std::set<NodeId> owners = replay.owners(); !owners.empty() && !owners.contains(env_.self)) {
    return folder_of_another(*owners.begin(), env_.self);
  }
  epochs_.witness(replay.epoch);
  node_ = replay.node;
  tombstones_ = std::move(replay.tombstones);
  generations_ = std::move(replay.generations);
  if (generation(self()) == kOusted) return ousted_disk();
  for (const auto& [segment, weight] : replay.segment_weights) {
    written_before_segment_[segment] = written_;
    written_ += weight;
    synced_end_ = {segment + 1, 0};
  }
  synced_ = written_;

  const bool unproven = wal_->found() != DiskState::whole && node_.incarnation;
  const bool doubt = unproven && !planted(PlantedFault::vote_from_old_disk);
  if (!node_.incarnation) TH_TRY(start_afresh());
  save_node();
  for (auto& [id, group] : replay.groups) adopt(id, std::move(group));
  if (doubt) {
    log::info("nothing proves that this disk is current, so its replicas ask their peers first");
    doubt_disk(generation(self()));
  }
  return {};
}

// All is written in one task, so no crash leaves the new generation without the doubt.
void Store::doubt_disk(Generation known) {
  for (const auto& [id, replica] : groups_.all()) {
    replica->raft.begin_doubt();
    save(*replica);
    groups_.touch(*replica);
  }
  node_.was_unproven = true;
  for (auto& [id, tombstone] : tombstones_) tombstone.state.in_doubt = true;
  generations_[self()] = generation_after(known, env_.loop.random());
  save_node();
}

Generation Store::generation(Member member) const {
  const auto found = generations_.find(member);
  return found == generations_.end() ? Generation() : found->second;
}

void Store::raise_generation(Member member, Generation generation) {
  if (generation <= this->generation(member)) return;
  generations_[member] = generation;
  write(GenerationRecord{{{member, generation}}});
  generations_written_ = written_;
}

// Without its log the groups' files are of no use to this node, but they may be the last copy.
Result<> Store::start_afresh() {
  node_.incarnation = Incarnation(env_.loop.random() | 1);
  if (TH_TRY(env_.disk.list("groups")).empty()) return {};
  TH_PROBE("replica.log_lost");
  log::warn("the log is missing or damaged: this node starts empty, and its old data is in groups.old");
  TH_TRY(env_.disk.remove("groups.old"));
  TH_TRY(env_.disk.rename("groups", "groups.old"));
  return env_.disk.sync_folder("");
}

void Store::adopt(GroupId id, RecoveredGroup group) {
  raft::Log entries(group.base.position, group.base.configuration);
  for (raft::Entry& entry : group.entries) entries.append(std::move(entry));
  Replica& replica = groups_.add(id, {self(), group.state, std::move(entries), group.commit, env_.loop.random()});
  replica.base = std::move(group.base);
  replica.base_segment = group.base_segment;
  replica.earlier = std::move(group.earlier);
}

const Tombstone* Store::tombstone(GroupId group) const {
  const auto found = tombstones_.find(group);
  return found == tombstones_.end() ? nullptr : &found->second;
}

Replica& Store::create(GroupId group) {
  raft::HardState state{.in_doubt = node_.was_unproven};
  if (auto buried = tombstones_.extract(group)) {
    state = buried.mapped().state;
    state.left_by = buried.mapped().removed_by;
  }
  Replica& replica = groups_.add(group, {self(), state, raft::Log(), LogIndex(), env_.loop.random()});
  save_base(replica, true);
  return replica;
}

void Store::bury(Replica& replica, raft::Configuration removed_by) {
  raft::HardState state = replica.raft.state();
  state.floor = std::max(state.floor, replica.raft.log().last());
  if (state.left_by.index > removed_by.index) removed_by = state.left_by;
  state.left_by = {};
  write(tombstones_[replica.id] = Tombstone{replica.id, state, std::move(removed_by)});
  cached_bytes_ -= std::exchange(replica.cached_bytes, 0);
  groups_.remove(replica);
}

raft::Place Store::write(const Record& record) {
  scratch_.clear();
  abi::Writer(scratch_).put(record);
  const WalPosition at = wal_->append(scratch_);
  written_before_segment_.try_emplace(written_before_segment_.end(), at.segment, written_);
  written_ += scratch_.size() + raft::Log::kEntryOverheadBytes;
  turn_.end = {at.segment, at.offset + 1};
  sync_due_ = true;
  groups_.wake();
  return {at.segment, at.offset};
}

void Store::write_entries(Replica& replica, LogIndex first) {
  raft::Log& entries = replica.raft.log();
  for (LogIndex index = first; index <= entries.last_index(); index = index.next()) {
    const raft::Entry& entry = entries.at(index);
    const std::uint64_t uncommitted = index.value - std::min(index, replica.raft.commit()).value;
    const raft::EntryView view{entry.term, entry.is_membership, *entry.payload};
    entries.set_place(index, write(EntryRecord{replica.id, index, uncommitted, view}));
  }
}

void Store::save(Replica& replica) {
  raft::Raft& raft = replica.raft;
  const bool was_due = sync_due_;
  if (raft.has_unsaved()) {
    if (raft.state_unsaved()) write(StateRecord{replica.id, raft.state()});
    write_entries(replica, raft.first_unsaved());
    turn_.saves.push_back({replica.shared_from_this(), raft.begin_save()});
    replica.saved_in_turn = turn_number_;
  }
  const bool needed = replica.saved_in_turn == turn_number_ && !may_wait(replica);
  if (needed && !raft.leading()) synced_for_peer_at_ = env_.loop.now();
  sync_due_ = was_due || needed;
}

// A leader that waits for its follower's acknowledgement loses the time of one sync at most, and saves that sync if
// another leader's entries arrive meanwhile.
bool Store::may_wait(const Replica& replica) const {
  if (replica.raft.sync_awaited()) return false;
  if (!replica.raft.leading()) return true;
  const Duration wait = env_.limits.spare_follower_wait;
  return last_sync_took_ < wait / 4 && env_.loop.now() < synced_for_peer_at_ + wait;
}

void Store::tick() {
  if (turn_.saves.empty() || std::exchange(waiting_turn_, turn_number_) != turn_number_) return;
  sync_due_ = true;
  groups_.wake();
}

void Store::save_base(Replica& replica, bool carry) {
  save(replica);
  replica.base_segment = write(BaseRecord{replica.id, replica.raft.state(), replica.base, !carry, epoch()}).segment;
  if (carry) write_entries(replica, replica.base.position.index.next());
}

void Store::save_node() {
  NodeRecord record = node_;
  record.format = kRecordFormat;
  record.epoch = epoch();
  for (const auto& [id, tombstone] : tombstones_) record.tombstones.push_back(tombstone);
  node_segment_ = write(std::move(record)).segment;
  if (!generations_.empty()) write(GenerationRecord{generations_});
}

void Store::after_sync(Task task) {
  turn_.tasks.push_back(std::move(task));
  sync_due_ = true;
  groups_.wake();
}

void Store::end_turn() {
  if (!std::exchange(sync_due_, false)) return;
  ++turn_number_;
  turn_.written = written_;
  turn_.started = env_.loop.now();
  syncing_.push_back(std::exchange(turn_, {}));
  wal_->sync([this] { finish_sync(); });
}

void Store::finish_sync() {
  Turn turn = std::move(syncing_.front());
  syncing_.pop_front();
  synced_end_ = std::max(synced_end_, turn.end);
  synced_ = turn.written;
  judge_speed(turn.started);
  for (const auto& [replica, ticket] : turn.saves) {
    replica->raft.on_saved(ticket);
    groups_.touch(*replica);
  }
  for (Task& task : turn.tasks) task();
}

// One long stall delays many turns, so only those that began after the last slow one ended are counted.
void Store::judge_speed(Instant started) {
  constexpr Duration kSlowSync = 250ms;
  const Instant now = env_.loop.now();
  last_sync_took_ = now - started;
  if (last_sync_took_ < kSlowSync) {
    slow_syncs_ = 0;
  } else if (started >= last_slow_sync_) {
    last_slow_sync_ = now;
    ++slow_syncs_;
  }
}

bool Store::sync_delay_exceeds(Duration limit) const {
  return !syncing_.empty() && env_.loop.now() - syncing_.front().started > limit;
}

// Forgets the entries that no file has any more, but for a tail that is whole in memory.
void Store::compact(Replica& replica) {
  raft::Log& entries = replica.raft.log();
  const LogIndex base = entries.base().index;
  if (replica.cut_through <= base) return;
  const LogIndex after = replica.tail_after.value_or(replica.cut_through);
  const bool keeps_tail = after >= base && after < replica.cut_through && entries.cached_from(after.next());
  if (keeps_tail) TH_PROBE("replica.tail_outlived_log");
  entries.compact_through(keeps_tail ? after : replica.cut_through);
}

void Store::evict(Replica& replica, LogIndex needless_through) {
  compact(replica);
  raft::Log& entries = replica.raft.log();
  const bool crowded = cached_bytes_ > env_.limits.cached_entry_bytes;
  // A follower that takes over must at once send a spare one the newest entries.
  constexpr std::uint64_t kKeptBytes = 2_KiB;
  const LogIndex through = std::min(crowded ? entries.last_index() : needless_through, replica.raft.durable());
  entries.evict(std::min(through, replica.tail_after.value_or(through)), synced_end_,
                crowded || replica.raft.leading() ? 0 : kKeptBytes);
  cached_bytes_ += entries.cached_bytes() - std::exchange(replica.cached_bytes, entries.cached_bytes());
}

Store::Pin Store::pin() { return pins_.insert(written_before_segment_.begin()->first); }

Result<> Store::load(Run& run) const {
  LogIndex index = raft::before(run.first);
  for (raft::Entry& entry : run.entries) {
    index = index.next();
    if (entry.payload) continue;
    TH_PROBE("replica.entry_read_back");
    const Bytes bytes = TH_TRY(wal_->read({entry.place.segment, entry.place.offset}));
    const Record record = TH_TRY(decode<Record>(bytes));
    const auto* stored = std::get_if<EntryRecord>(&record);
    if (!stored || stored->group != run.group || stored->index != index || stored->entry.term != entry.term) {
      return fail(Code::corrupt, "misplaced_entry", "entry {} of group {} is not where it was put", index, run.group);
    }
    entry.payload = std::make_shared<const Bytes>(stored->entry.bytes);
  }
  return {};
}

void Store::bear(const Error& cause) {
  constexpr Duration kQuiet = 10s;
  constexpr Duration kPatience = 30s;
  const Instant now = env_.loop.now();
  if (std::exchange(read_failed_at_, now) < now - kQuiet) reads_fail_since_ = now;
  if (!only_unreadable(cause) || now - reads_fail_since_ > kPatience) return env_.halt(cause);
  log::warn("the log could not be read, and will be tried again: {}", cause.detail);
}

std::uint64_t Store::first_needed_segment(const Replica& replica) const {
  const LogIndex first = replica.base.position.index.next();
  if (first >= replica.raft.first_unsaved()) return replica.base_segment;
  return std::min(replica.base_segment, replica.raft.log().at(first).place.segment);
}

std::uint64_t Store::weight_from(std::uint64_t segment) const {
  const auto found = written_before_segment_.lower_bound(segment);
  return found == written_before_segment_.end() || found->first >= wal_->current_segment() ? 0
                                                                                           : written_ - found->second;
}

std::uint64_t Store::size_bytes() const {
  return (wal_->current_segment() - wal_->oldest_segment() + 1) * env_.limits.log_segment_bytes;
}

std::uint64_t Store::damaged_segment() const {
  const std::uint64_t segment = std::max(wal_->damaged_segment(), condemned_segment_);
  return segment >= wal_->oldest_segment() && segment < wal_->current_segment() ? segment : 0;
}

// The segment of the entry after this one, if it is still there and the log weighs no more from it on.
std::uint64_t Store::segment_to_hold(const Replica& replica, std::optional<LogIndex> after,
                                     std::uint64_t most_bytes) const {
  if (!after || *after < replica.raft.log().base().index || *after >= replica.base.position.index) return UINT64_MAX;
  const std::uint64_t segment = replica.raft.log().at(after->next()).place.segment;
  const bool is_there = segment >= written_before_segment_.begin()->first && segment > damaged_segment();
  return is_there && weight_from(segment) <= most_bytes ? segment : UINT64_MAX;
}

void Store::trim(std::uint64_t unread_bytes, std::uint64_t backlog_bytes, bool has_room) {
  std::uint64_t needed = node_segment_;
  std::uint64_t keep = UINT64_MAX;
  std::uint64_t unarchived = UINT64_MAX;
  for (const auto& [id, replica] : groups_.all()) {
    if (has_room && env_.loop.now() < replica->archive_mark.until && !replica->archive_mark.is_stuck)
      unarchived = std::min(unarchived, segment_to_hold(*replica, replica->archive_mark.after, backlog_bytes));
    needed = std::min(needed, first_needed_segment(*replica));
    for (const ReadMark& mark : {replica->archive_mark, replica->backup_mark}) {
      needed = std::min(needed, segment_to_hold(*replica, mark.after, unread_bytes));
      if (has_room && env_.loop.now() < mark.until)
        keep = std::min(keep, segment_to_hold(*replica, mark.after, backlog_bytes));
    }
    if (!replica->filed_tail_after || !has_room) continue;
    // Beyond the size of the copy, another copy is the cheaper way.
    std::uint64_t copy_bytes = 0;
    for (const CheckpointFile& file : replica->base.checkpoint.files) copy_bytes += file.size_bytes;
    keep = std::min(keep, segment_to_hold(*replica, replica->filed_tail_after, copy_bytes));
  }
  unarchived_bytes_ = unarchived != UINT64_MAX && weight_from(unarchived) > unread_bytes ? weight_from(unarchived) : 0;
  keep = std::min(keep, needed);
  weight_for_copies_ = weight_from(keep) - weight_from(needed);
  if (keep <= wal_->oldest_segment()) return;
  for (const auto& [id, replica] : groups_.all()) {
    raft::Log& entries = replica->raft.log();
    LogIndex through = entries.base().index;
    while (through < replica->base.position.index && entries.at(through.next()).place.segment < keep) {
      through = through.next();
    }
    replica->cut_through = through;
    replica->earlier.drop_before(keep);
    compact(*replica);
  }
  written_before_segment_.erase(written_before_segment_.begin(), written_before_segment_.lower_bound(keep));
  after_sync([this, keep] {
    const std::uint64_t unread = pins_.empty() ? keep : std::min(keep, *pins_.begin());
    if (unread > wal_->oldest_segment()) wal_->drop_before(unread);
  });
}

}  // namespace th::replica
