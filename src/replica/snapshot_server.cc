#include "replica/snapshot_server.h"

#include "base/limits.h"
#include "replica/snapshot_files.h"

namespace th::replica {
namespace {

constexpr std::size_t kMostLoans = 8;
constexpr Duration kAbandonedAfter = 15s;

}  // namespace

SnapshotServer::SnapshotServer(Env& env, Bus& bus, Groups& groups, const Store& store, Machines& machines,
                               Checkpoints& checkpoints, Purger& purger)
    : env_(env),
      groups_(groups),
      store_(store),
      machines_(machines),
      checkpoints_(checkpoints),
      purger_(purger),
      tails_(env, groups),
      sent_bytes_(env.metrics.counter("snapshot_sent_bytes_total", "Bytes of snapshots that peers read.")) {
  bus.serve<OpenSnapshot>(
      [this](NodeId from, OpenSnapshot request, auto done) { open(from, request, std::move(done)); });
  bus.serve<ReadSnapshot>([this](NodeId, ReadSnapshot request, auto done) { read(request, std::move(done)); });
  bus.on<CloseSnapshot>([this](NodeId, CloseSnapshot request) { close(request); });
}

void SnapshotServer::open(NodeId from, OpenSnapshot request, Done<OpenSnapshot::Reply> done) {
  Replica* replica = groups_.find(request.group);
  if (!replica || replica->health != Health::ready || replica->applied < request.at_least) {
    return done(fail(Code::unavailable, "no_copy", "node {} has no such copy of group {}", env_.self, request.group));
  }
  if (std::exchange(request.without_deleted, false)) {
    return purger_.shed(replica->shared_from_this(), request.at_least, StateMachine::Reach::checkpoint,
                        [this, from, request, done = std::move(done)](const Result<>& shed) mutable {
                          shed ? open(from, request, std::move(done)) : done(std::unexpected(shed.error()));
                        });
  }
  std::erase_if(loans_,
                [&](const auto& loan) { return loan.second.reader == from && loan.second.replica.get() == replica; });
  if (loans_.size() + preparing_ >= kMostLoans) {
    return done(fail(Code::unavailable, "overloaded", "node {} is sending other snapshots", env_.self));
  }
  ++preparing_;
  tails_.begin(*replica, from);
  checkpoints_.request_offer(*replica, [this, from, replica = replica->shared_from_this(),
                                        done = std::move(done)](Result<Offer> offer) mutable {
    --preparing_;
    tails_.prolong(replica->id, from);
    if (!offer) return done(std::unexpected(offer.error()));
    const std::uint64_t handle = env_.loop.random();
    const auto& [position, configuration, checkpoint] = offer->base;
    done(OpenSnapshot::Reply{handle, replica->raft.term(), position, configuration, checkpoint, store_.generations()});
    loans_[handle] = {from, replica, *std::move(offer), env_.loop.now()};
  });
}

void SnapshotServer::read(ReadSnapshot request, Done<Bytes> done) {
  const auto found = loans_.find(request.handle);
  if (found == loans_.end() || request.file >= found->second.offer.files.size()) {
    return done(fail(Code::unavailable, "no_copy", "node {} has closed that snapshot", env_.self));
  }
  Loan& loan = found->second;
  tails_.prolong(loan.replica->id, loan.reader);
  const std::uint64_t file_bytes = loan.offer.base.checkpoint.files[request.file].size_bytes;
  const std::uint64_t size_bytes =
      std::min(file_bytes - std::min(file_bytes, request.offset), env_.limits.transfer_chunk_bytes);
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
  offload(
      env_, Pool::storage,
      [file = loan.offer.files[*request.bad_file], described = loan.offer.base.checkpoint.files[*request.bad_file]] {
        return verify(*file, described);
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
