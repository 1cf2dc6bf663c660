#include "replica/checkpoints.h"

#include "base/check.h"
#include "base/hash.h"
#include "base/limits.h"
#include "base/log.h"
#include "replica/lent_files.h"

namespace th::replica {
namespace {

constexpr unsigned kMostRunning = 2;
constexpr Duration kReviewInterval = 1s;
constexpr Duration kPauseAfterFailure = 1s;
constexpr unsigned kLastingFailures = 3;
constexpr std::size_t kMostLoggedReigns = 3;
constexpr std::uint64_t kMostBacklogBytes = 8_GiB;  // A start reads all of it.
// A copy may have thousands. Open files are better where they are few, since no purge need wait for them.
constexpr std::size_t kMostOpenDumpFiles = 4;
constexpr std::size_t kMostOpenBlocks = 32;

std::uint64_t allowance(std::uint64_t keep_bytes, Member self, GroupId group) {
  const std::uint64_t half = keep_bytes / 2;
  return half + checksum(encode(group), self.incarnation.value) % (half + 1);
}

// The weight of the entries after its checkpoint.
std::uint64_t tail_of(const Replica& replica) {
  const raft::Log& log = replica.raft.log();
  return log.weight(replica.base.position.index, log.last_index());
}

bool can_checkpoint(const Replica& replica) {
  return replica.health == Health::ready && replica.applied > replica.base.position.index;
}

// Each reign's entry repeats all earlier reigns, and a start reads back every entry after the checkpoint.
bool logs_many_reigns(const Replica& replica) {
  const Reigns& reigns = replica.raft.members().reigns;
  return reigns.size() > kMostLoggedReigns && reigns.rbegin()[kMostLoggedReigns].index > replica.base.position.index;
}

Result<Offer> write_out(FileSystem& disk, GroupId group, Fn<Result<Checkpoint>()>& job, Base base, bool open_files) {
  base.checkpoint = TH_TRY(job());
  const LogIndex holds_through = std::exchange(base.checkpoint.index, base.position.index);
  TH_TRY(disk.sync_folder(folder_of(group)));
  Offer offer{std::move(base), holds_through};
  if (!open_files) return offer;
  const std::vector<CheckpointFile>& files = offer.base.checkpoint.files;
  if (files.size() > (kind_of(group) == GroupKind::results ? kMostOpenDumpFiles : kMostOpenBlocks))
    offer.kept = std::make_shared<const std::vector<CheckpointFile>>(files);
  for (const CheckpointFile& file : files) {
    const std::string path = fmt::format("{}/{}", folder_of(group), file.name);
    // One that is lent by name is opened too, so that a missing file counts as damage.
    std::shared_ptr<File> opened = TH_TRY(disk.open(path, FileSystem::Mode::read));
    offer.files.push_back(offer.kept ? lend_by_name(disk, path) : std::move(opened));
  }
  return offer;
}

}  // namespace

std::deque<Checkpoints::Wish>::iterator Checkpoints::wish_for(Replica& replica, Fn<bool(const Wish&)> suits) {
  groups_.wake();
  const auto found =
      std::ranges::find_if(wishes_, [&](const Wish& wish) { return wish.replica.get() == &replica && suits(wish); });
  return found != wishes_.end() ? found : wishes_.insert(found, Wish{replica.shared_from_this()});
}

void Checkpoints::request(Replica& replica) {
  wish_for(replica, [](const Wish&) { return true; });
}

void Checkpoints::request_offer(Replica& replica, Bytes holding, Done<Offer> done) {
  const auto wish =
      wish_for(replica, [&](const Wish& other) { return other.takers.empty() || other.holding == holding; });
  wish->holding = std::move(holding);
  wish->takers.push_back(std::move(done));
  std::rotate(wishes_.begin(), wish, wish + 1);
}

bool Checkpoints::is_due(const Replica& replica) const {
  return carrying_.contains(replica.id) ||
         std::ranges::any_of(wishes_, [&](const Wish& wish) { return wish.replica.get() == &replica; });
}

bool Checkpoints::behind() const {
  return store_.weight() - store_.weight_for_copies() >
         2 * env_.limits.log_keep_bytes + 4 * env_.limits.log_segment_bytes + env_.limits.unapplied_bytes;
}

bool Checkpoints::keep_failing() const {
  return std::ranges::any_of(failures_, [](const auto& group) { return group.second >= kLastingFailures; });
}

// A partition's files are there already, where a result group must write out all that it has.
bool Checkpoints::is_dump(const Wish& wish) {
  return !wish.takers.empty() && kind_of(wish.replica->id) == GroupKind::results;
}

void Checkpoints::end_turn() {
  if (wishes_.empty() || env_.loop.now() < resume_at_) return;
  for (auto wish = wishes_.begin(); wish != wishes_.end() && running_ < kMostRunning;) {
    const Replica& replica = *wish->replica;
    const bool restoring = replica.health == Health::restoring && replica.busy && wish->takers.empty();
    if (restoring ||
        (replica.health == Health::ready && (replica.applying || replica.busy || (dumping_ && is_dump(*wish))))) {
      ++wish;
      continue;
    }
    Wish taken = std::move(*wish);
    wish = wishes_.erase(wish);
    start(std::move(taken));
  }
}

void Checkpoints::start(Wish wish) {
  Replica& replica = *wish.replica;
  if (replica.health != Health::ready) {
    failures_.erase(replica.id);
    for (auto& taker : wish.takers) taker(fail(Code::unavailable, "no_copy", "group {} is not ready here", replica.id));
    return;
  }
  const Pool pool = is_dump(wish) ? Pool::spare : Pool::storage;
  is_dump(wish) ? void(dumping_ = true) : void(++running_);
  replica.busy = true;
  const bool transfer = !wish.takers.empty();
  const raft::Log& log = replica.raft.log();
  auto work = [&disk = env_.disk, group = replica.id, transfer, machine = replica.machine,
               base = Base{log.position(replica.applied), log.configuration_at(replica.applied)},
               job = transfer ? replica.machine->freeze_for(wish.holding)
                              : replica.machine->freeze(StateMachine::Purpose::restart)]() mutable {
    return write_out(disk, group, job, std::move(base), transfer);
  };
  offload(env_, pool, std::move(work),
          [this, wish = std::move(wish)](Result<Offer> made) mutable { finish(std::move(wish), std::move(made)); });
}

void Checkpoints::finish(Wish wish, Result<Offer> made) {
  is_dump(wish) ? void(dumping_ = false) : void(--running_);
  groups_.wake();
  Replica& replica = *wish.replica;
  if (made && made->kept) kept_.emplace(replica.id, made->kept);
  const auto failed_before = failures_.extract(replica.id);
  for (auto& taker : wish.takers) taker(made);
  if (made && replica.health != Health::leaving) {
    TH_PROBE("replica.checkpoint");
    replica.base = std::move(made->base);
    replica.local_faults = 0;
    store_.save_base(replica, false);
    if (is_dump(wish)) request(replica);  // That frees the files once their takers close them.
    return store_.after_sync([this, replica = std::move(wish.replica)] { delete_old_files(replica); });
  }
  replica.busy = false;
  groups_.touch(replica);
  if (made) return;
  if (made.error().code == Code::corrupt || made.error().code == Code::not_found) {
    return machines_.report_damage(replica, made.error());
  }
  if (made.error().reason == kUnsavedMerges && replica.health == Health::ready)
    return machines_.recover(replica, made.error());
  failures_[replica.id] = failed_before ? failed_before.mapped() + 1 : 1;
  try_again(replica, made.error());
}

void Checkpoints::try_again(Replica& replica, const Error& cause) {
  log::warn("group {} could not make a checkpoint: {}", replica.id, cause.detail);
  resume_at_ = env_.loop.now() + kPauseAfterFailure;
  request(replica);
}

// It goes by the folder and not by the last checkpoint, since one that was written and not stored leaves files too.
void Checkpoints::delete_old_files(const std::shared_ptr<Replica>& replica) {
  Checkpoint needed = replica->base.checkpoint;
  for (const auto& [group, kept] : kept_) {
    if (const auto files = kept.lock(); files && group == replica->id)
      needed.files.insert(needed.files.end(), files->begin(), files->end());
  }
  offload(
      env_, Pool::storage,
      [&disk = env_.disk, group = replica->id, checkpoint = std::move(needed)] {
        return remove_other_files(disk, group, checkpoint);
      },
      [this, replica](const Result<>& removed) {
        replica->busy = false;
        groups_.touch(*replica);
        if (!removed) return try_again(*replica, removed.error());
        ++finished_[replica->id];
      });
}

void Checkpoints::free_returned_files() {
  std::erase_if(kept_, [this](const auto& kept) {
    if (!kept.second.expired()) return false;
    if (Replica* replica = groups_.find(kept.first)) request(*replica);
    return true;
  });
}

void Checkpoints::review_reigns() {
  next_reign_review_ = env_.loop.now() + kReviewInterval;
  if (!wishes_.empty()) return;
  for (const auto& [id, replica] : groups_.all()) {
    if (logs_many_reigns(*replica) && !replica->busy && can_checkpoint(*replica)) request(*replica);
  }
}

void Checkpoints::tick(Room room, std::uint64_t spare_bytes) {
  if (env_.loop.now() >= next_reign_review_) review_reigns();
  free_returned_files();
  if (!wishes_.empty()) groups_.wake();
  const Limits& limits = env_.limits;
  const std::uint64_t keep_bytes =
      room == Room::ample ? limits.log_keep_bytes : std::min(limits.log_keep_bytes, limits.log_segment_bytes);
  if (room != Room::ample) store_.free_spares();
  const std::uint64_t weight = store_.weight();
  const bool grew = weight > reviewed_weight_ + keep_bytes / 64;
  const std::uint64_t damaged = store_.damaged_segment();
  if (weight <= keep_bytes / 2) archive_pace_.note_backlog(0);
  if ((weight <= keep_bytes / 2 && damaged == 0) || (!grew && env_.loop.now() < next_review_)) return;
  next_review_ = env_.loop.now() + kReviewInterval;
  if (store_.node_segment() <= damaged || store_.weight_from(store_.node_segment()) > keep_bytes / 2) {
    store_.save_node();
  }
  std::vector<Replica*> stuck;
  for (const auto& [id, replica] : groups_.all()) {
    const std::uint64_t first = store_.first_needed_segment(*replica);
    if (first <= damaged || store_.weight_from(first) > allowance(keep_bytes, store_.self(), id)) {
      if (!release_log(*replica, keep_bytes, first <= damaged)) stuck.push_back(replica.get());
    }
  }
  if (!stuck.empty()) carry_if_it_pays(stuck, room, spare_bytes);
  trim(keep_bytes, spare_bytes, room);
  reviewed_weight_ = store_.weight();
}

// The backlog takes at most half of the room above the reserve. Each of its entries also takes memory, so writes are
// paced from as many as the smallest entries would make without it, and a third more end it.
void Checkpoints::trim(std::uint64_t keep_bytes, std::uint64_t spare_bytes, Room room) {
  const Limits& limits = env_.limits;
  std::uint64_t entries = 0;
  for (const auto& [id, replica] : groups_.all())
    entries += replica->raft.log().last_index().value - replica->raft.log().base().index.value;
  const auto share = [](std::uint64_t part, std::uint64_t whole) {
    return part == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
  };
  const double of_entries = share(entries * raft::Log::kEntryOverheadBytes, limits.log_keep_bytes / 3 * 4);
  const std::uint64_t most_bytes =
      of_entries > 1 ? 0 : std::min(kMostBacklogBytes, spare_bytes - std::min(spare_bytes, limits.disk_reserve_bytes));
  store_.trim(keep_bytes / 2, most_bytes, room == Room::ample);
  const std::uint64_t held_bytes = store_.unarchived_bytes();
  // A group that the archive cannot take may hold back more entries, which no pace would free.
  const double of_held_entries = of_entries * share(held_bytes, store_.weight());
  archive_pace_.note_backlog(std::max(of_held_entries, share(held_bytes, most_bytes)));
}

bool Checkpoints::release_log(Replica& replica, std::uint64_t keep_bytes, bool damaged) {
  if (replica.busy || carrying_.contains(replica.id)) return true;
  const std::uint64_t tail = tail_of(replica);
  const bool tiny = tail <= keep_bytes / 16 / std::max<std::size_t>(groups_.all().size(), 256);
  if ((!tiny || damaged) && can_checkpoint(replica)) {
    request(replica);
  } else if (tiny || (damaged && tail <= env_.limits.log_keep_bytes / 8)) {
    carry(replica);
  } else {
    return false;
  }
  return true;
}

// Carried entries make the log longer, and so make other groups come due. If that alone could make them carry theirs,
// an idle node would write for ever, and fill its disk whenever one group cannot move.
void Checkpoints::carry_if_it_pays(const std::vector<Replica*>& stuck, Room room, std::uint64_t spare_bytes) {
  const std::uint64_t most_bytes = env_.limits.log_keep_bytes / 8;
  std::uint64_t all_tails = 0;
  std::uint64_t oldest = UINT64_MAX;
  for (const auto& [id, replica] : groups_.all()) {
    oldest = std::min(oldest, store_.first_needed_segment(*replica));
    if (!can_checkpoint(*replica) && tail_of(*replica) <= most_bytes) all_tails += tail_of(*replica);
  }
  for (Replica* replica : stuck) {
    const std::uint64_t first = store_.first_needed_segment(*replica);
    const std::uint64_t tail = tail_of(*replica);
    if (tail > std::min(most_bytes, spare_bytes) || store_.weight_from(first) <= 2 * all_tails) continue;
    // A short disk gets one segment back before it pays for the next.
    if (room != Room::ample && first != oldest) continue;
    spare_bytes -= tail;
    carry(*replica);
  }
}

void Checkpoints::carry(Replica& replica) {
  const LogIndex first = replica.base.position.index.next();
  if (replica.raft.log().cached_from(first)) return store_.save_base(replica, true);
  carrying_.insert(replica.id);
  offload(
      env_, Pool::storage,
      [&store = store_, run = copy_run(replica, first, replica.raft.log().last_index())]() mutable -> Result<Run> {
        TH_TRY(store.load(run));
        return std::move(run);
      },
      [this, replica = replica.shared_from_this(), pin = store_.pin()](Result<Run> run) {
        store_.unpin(pin);
        carrying_.erase(replica->id);
        if (!run) return store_.bear(run.error());  // A later review comes back to it.
        if (replica->health == Health::leaving) return;
        raft::Log& log = replica->raft.log();
        LogIndex index = run->first;
        for (raft::Entry& entry : run->entries)
          log.refill({entry.term, std::exchange(index, index.next())}, entry.payload);
        groups_.touch(*replica);
        if (!log.cached_from(replica->base.position.index.next())) return request(*replica);
        TH_PROBE("replica.entries_carried");
        store_.save_base(*replica, true);
      });
}

}  // namespace th::replica
