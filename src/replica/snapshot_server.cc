#include "replica/snapshot_server.h"

#include "base/limits.h"
#include "base/log.h"
#include "replica/snapshot_files.h"

namespace th::replica {
namespace {

constexpr std::size_t kPlacesForNodes = 8;
constexpr std::size_t kPlacesForBackups = 4;
constexpr Duration kAbandonedAfter = 15s;

// A peer must not hold the effects of entries that its log lacks: if it alone survived, others would take their places.
void name_by_what_it_holds(Offer& offer, const raft::Raft& raft) {
  const LogIndex index = offer.holds_through;
  if (index <= offer.base.position.index || index > raft.commit()) return;
  offer.base.position = raft.log().position(index);
  offer.base.configuration = raft.log().configuration_at(index);
  offer.base.checkpoint.index = index;
}

}  // namespace

SnapshotServer::SnapshotServer(Env& env, Bus& bus, Groups& groups, const Store& store, Machines& machines,
                               Checkpoints& checkpoints)
    : env_(env),
      groups_(groups),
      store_(store),
      machines_(machines),
      checkpoints_(checkpoints),
      tails_(env, groups),
      sent_bytes_(env.metrics.counter("snapshot_sent_bytes_total", "Bytes of snapshots that peers read.")) {
  bus.serve<OpenSnapshot>(
      [this](NodeId from, OpenSnapshot request, auto done) { open(from, request, std::move(done)); });
  bus.serve<ReadSnapshot>([this](NodeId, ReadSnapshot request, auto done) { read(request, std::move(done)); });
  bus.on<CloseSnapshot>([this](NodeId, CloseSnapshot request) { close(request); });
}

void SnapshotServer::open(NodeId from, OpenSnapshot request, Done<OpenSnapshot::Reply> done) {
  Replica* replica = groups_.find(request.group);
  if (!replica || replica->health != Health::ready || replica->applied < request.at_least ||
      replica->raft.state().set_aside) {
    return done(fail(Code::unavailable, "no_copy", "node {} has no such copy of group {}", env_.self, request.group));
  }
  const Reader reader{request.backup ? NodeId() : from, request.backup.value_or(0), request.group};
  if (const auto earlier = preparing_.find(reader); earlier != preparing_.end()) {
    Request replaced = std::exchange(earlier->second, {request, std::move(done)});
    return replaced.done(fail(Code::unavailable, "slow_snapshot", "the snapshot goes to a later request"));
  }
  const auto held = std::ranges::find_if(loans_, [&](const auto& loan) { return loan.second.reader == reader; });
  if (held != loans_.end()) {
    // A backup needs only what was there at its first request.
    Loan& loan = held->second;
    const bool serves = request.backup || (!loan.read && loan.offer.base.position.index >= request.at_least);
    if (serves && loan.holding == request.holding && loan.replica.get() == replica) {
      loan.used_at = std::max(loan.used_at, env_.loop.now());
      return done(describe(held->first));
    }
    loans_.erase(held);
  }
  if (!has_place_for(reader))
    return done(fail(Code::unavailable, "other_snapshots", "node {} is sending other snapshots", env_.self));
  preparing_.emplace(reader, Request{request, std::move(done)});
  prepare(reader, *replica);
}

bool SnapshotServer::has_place_for(const Reader& reader) const {
  const auto alike = [&](const Reader& other) { return !other.node == !reader.node; };
  const std::size_t taken = std::ranges::count_if(loans_, [&](const auto& loan) { return alike(loan.second.reader); }) +
                            std::ranges::count_if(preparing_, [&](const auto& each) { return alike(each.first); });
  return taken < (reader.node ? kPlacesForNodes : kPlacesForBackups);
}

void SnapshotServer::prepare(const Reader& reader, Replica& replica) {
  if (reader.node) tails_.begin(replica, reader.node);
  const Bytes holding = preparing_.at(reader).asked.holding;
  checkpoints_.request_offer(
      replica, holding, [this, reader, holding, replica = replica.shared_from_this()](Result<Offer> offer) {
        if (reader.node) tails_.prolong(replica->id, reader.node);
        if (!offer) return answer(reader, std::unexpected(offer.error()));
        if (reader.node) name_by_what_it_holds(*offer, replica->raft);
        const OpenSnapshot& asked = preparing_.at(reader).asked;
        if (reader.node &&
            (offer->base.position.index < asked.at_least || (!holding.empty() && holding != asked.holding)))
          return answer(reader,
                        fail(Code::unavailable, "no_copy", "group {} has moved on since its snapshot", reader.group));
        const std::uint64_t handle = env_.loop.random();
        loans_[handle] = {reader, replica, *std::move(offer), holding, env_.loop.now()};
        answer(reader, handle);
      });
}

void SnapshotServer::answer(const Reader& reader, const Result<std::uint64_t>& handle) {
  auto request = preparing_.extract(reader);
  if (!handle) return request.mapped().done(std::unexpected(handle.error()));
  request.mapped().done(describe(*handle));
}

OpenSnapshot::Reply SnapshotServer::describe(std::uint64_t handle) const {
  const Loan& loan = loans_.at(handle);
  const Base& base = loan.offer.base;
  return {handle, loan.replica->raft.term(), base.position, base.configuration, base.checkpoint, store_.generations()};
}

void SnapshotServer::read(ReadSnapshot request, Done<Bytes> done) {
  const auto found = loans_.find(request.handle);
  if (found == loans_.end() || request.file >= found->second.offer.files.size()) {
    return done(fail(Code::unavailable, "no_copy", "node {} has closed that snapshot", env_.self));
  }
  Loan& loan = found->second;
  loan.read = true;
  if (loan.reader.node) tails_.prolong(loan.replica->id, loan.reader.node);
  const std::uint64_t file_bytes = loan.offer.base.checkpoint.files[request.file].size_bytes;
  // Each reader's turn comes within a second, however low the rate is.
  const std::uint64_t share_bytes = std::max<std::uint64_t>(env_.limits.snapshot_bytes_per_second / loans_.size(), 1);
  const std::uint64_t size_bytes = std::min({file_bytes - std::min(file_bytes, request.offset),
                                             env_.limits.transfer_chunk_bytes, share_bytes, request.most_bytes});
  sent_bytes_.Increment(static_cast<double>(size_bytes));
  const Instant now = env_.loop.now();
  loan.used_at = std::max(now, next_read_at_);
  next_read_at_ = loan.used_at + Duration(size_bytes * 1'000'000 / env_.limits.snapshot_bytes_per_second);

  auto work = [file = loan.offer.files[request.file], offset = request.offset, size_bytes]() -> Result<Bytes> {
    Bytes chunk(size_bytes, '\0');
    TH_TRY(file->read(offset, chunk));
    return chunk;
  };
  auto reply = [this, request, done = std::move(done)](Result<Bytes> chunk) mutable {
    if (!chunk) close({request.handle, request.file});
    done(std::move(chunk));
  };
  env_.loop.start_timer(loan.used_at - now, [this, work = std::move(work), reply = std::move(reply)]() mutable {
    offload(env_, Pool::storage, std::move(work), std::move(reply));
  });
}

void SnapshotServer::close(CloseSnapshot request) {
  auto entry = loans_.extract(request.handle);
  if (!entry || !request.bad_file || *request.bad_file >= entry.mapped().offer.files.size()) return;
  const Loan& loan = entry.mapped();
  const Replica& lender = *loan.replica;
  if (lender.health != Health::ready) return;
  const bool alone = lender.raft.log().configuration_at(lender.applied).members.voters.size() == 1;
  offload(
      env_, Pool::storage,
      [file = loan.offer.files[*request.bad_file], described = loan.offer.base.checkpoint.files[*request.bad_file],
       alone, machine = lender.machine]() -> Result<> {
        Result<> sound = verify(*file, described);
        if (!sound && sound.error().code == Code::unavailable) return {};
        // No peer could repair an only replica, and it serves as well without such a file.
        if (sound || !alone || !machine->only_holds(described.name)) return sound;
        log::error("a block that only a backup needs is damaged: {}", sound.error().detail);
        return {};
      },
      [this, replica = loan.replica](const Result<>& sound) {
        if (!sound && replica->health == Health::ready) machines_.report_damage(*replica, sound.error());
      });
}

void SnapshotServer::tick() {
  tails_.tick();
  const Instant stale = env_.loop.now() - kAbandonedAfter;
  std::erase_if(loans_, [&](const auto& loan) { return loan.second.used_at < stale; });
}

}  // namespace th::replica
