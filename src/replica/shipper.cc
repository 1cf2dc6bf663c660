#include "replica/shipper.h"

#include "base/check.h"
#include "base/limits.h"
#include "replica/stamp.h"

namespace th::replica {
namespace {

constexpr unsigned kCargoUnderWay = 4;
constexpr Duration kCargoTimeout = 5s;

// Such a follower is probed at the start of the log, again and again.
bool waits_for_copy(const raft::Follower& follower, LogIndex base) {
  return follower.match < base && follower.next <= base.next();
}

}  // namespace

std::uint64_t most_command_bytes(const Limits& limits) {
  return limits.message_bytes - 2 * limits.transfer_chunk_bytes - 64_KiB;
}

bool Shipper::quorum_is_full(Replica& replica) {
  const Membership& members = replica.raft.members();
  bool any_full = false;
  const bool roomy = members.is_quorum([&](Member voter) {
    if (voter == replica.raft.self()) return true;
    const Peer& peer = peers_.peer(voter);
    const bool full = !takes(peer.room, kind_of(replica.id));
    any_full |= full;
    // One that waits for a copy is of no help, and full nodes may be unable to write that copy.
    const raft::Follower* follower = replica.raft.follower(voter);
    return !full && !peer.suspected && (!follower || !waits_for_copy(*follower, replica.raft.log().base().index));
  });
  return any_full && !roomy;
}

// A follower that is short of room gets entries only if they cannot commit without it. No new rows or results are taken
// then, so it gets what it has missed, and what frees space.
bool Shipper::accepts(Replica& replica, const raft::Follower& follower, const Peer& peer) {
  if (peer.suspected) return false;
  const GroupKind kind = kind_of(replica.id);
  if (takes(peer.room, kind)) return true;
  if (!quorum_is_full(replica)) return false;
  if (kind != GroupKind::results || peer.room != Room::no_catch_up) return true;
  const raft::Log& log = replica.raft.log();
  const LogIndex sent = std::clamp(raft::before(follower.next), log.base().index, log.last_index());
  // A majority has all that is committed, so this lets it commit the rest.
  return sent >= replica.raft.commit() || log.weight(sent, log.last_index()) <= env_.limits.light_append_bytes;
}

bool Shipper::is_light(const Replica& replica, const raft::Follower& follower, const Peer& peer) const {
  const raft::Log& log = replica.raft.log();
  if (follower.probing || follower.next <= log.base().index || follower.next > log.last_index()) return true;
  const std::uint64_t weight = log.weight(raft::before(follower.next), log.last_index());
  const std::uint64_t light_bytes = env_.limits.light_append_bytes;
  const bool fits = kind_of(replica.id) == GroupKind::partition
                        ? weight <= light_bytes && peer.items.size() <= 4 * light_bytes
                        : weight <= 8 * light_bytes;  // Calls wait for these.
  return fits && log.cached_from(follower.next);
}

void Shipper::ship(Replica& replica) {
  raft::Raft& raft = replica.raft;
  for (raft::Outgoing& message : raft.outbox()) {
    peers_.post(peers_.peer(message.to), {replica.id, message.term, std::move(message.body)}, message.urgent);
  }
  raft.outbox().clear();

  spares_.choose(replica);
  for (raft::Follower& follower : raft.followers()) {
    // Every node's copy of the catalog should follow without delay.
    if (replica.id == kCatalogGroup && follower.match >= raft.commit() && follower.told_commit < raft.commit()) {
      follower.probe_due = true;
    }
    if (!follower.spare || follower.probe_due) ship_to(replica, follower);
  }
  if (!replica.unsettled && !raft.settled()) {
    replica.unsettled = true;
    unsettled_.push_back(replica.id);
  }
}

void Shipper::ship_to(Replica& replica, raft::Follower& follower) {
  raft::Raft& raft = replica.raft;
  if (follower.held || !raft.has_append_for(follower)) return;
  Peer& peer = peers_.peer(follower.member);
  if (!accepts(replica, follower, peer)) return;
  if (is_light(replica, follower, peer)) {
    raft::Append append = raft.next_append(follower, UINT64_MAX);
    const bool urgent = append.awaited || replica.id == kCatalogGroup;
    return peers_.post(peer, {replica.id, raft.term(), std::move(append)}, urgent);
  }
  follower.held = true;
  std::deque<GroupId>& waiting = docks_[follower.member].waiting;
  waiting.insert(kind_of(replica.id) == GroupKind::partition ? waiting.end() : waiting.begin(), replica.id);
  groups_.wake();
}

LogIndex Shipper::shipped_through(Replica& replica) {
  LogIndex through = replica.raft.log().last_index();
  for (const raft::Follower& follower : replica.raft.followers()) {
    if (follower.next <= through && !follower.probing && !peers_.peer(follower.member).suspected) {
      through = raft::before(follower.next);
    }
  }
  return through;
}

// An entry that was logged under a higher limit cannot be sent, and no snapshot has it before it is committed. If too
// few hold it for that, the others can elect a leader without it.
bool Shipper::is_stuck_on_large_entry(Replica& replica) const {
  raft::Raft& raft = replica.raft;
  if (raft.commit() == raft.read_index() || env_.loop.now() < replica.leading_since + kCargoTimeout) return false;
  return std::ranges::any_of(raft.followers(), [&](const raft::Follower& follower) {
    const LogIndex lacking = std::max(follower.match, raft.commit()).next();
    for (LogIndex index = lacking; index <= raft.read_index(); index = index.next()) {
      if (raft.log().at(index).size_bytes > most_command_bytes(env_.limits) + kStampBytes) return true;
    }
    return false;
  });
}

void Shipper::tick() {
  std::erase_if(unsettled_, [&](GroupId group) {
    Replica* replica = groups_.find(group);
    if (!replica) return true;
    if (is_stuck_on_large_entry(*replica)) {
      replica->raft.resign();
      groups_.touch(*replica);
    }
    replica->unsettled = !replica->raft.settled();
    replica->raft.tick();
    for (raft::Follower& follower : replica->raft.followers()) ship_to(*replica, follower);
    return !replica->unsettled;
  });
}

std::vector<Shipper::Parcel> Shipper::pack(Member to, Dock& dock) {
  std::vector<Parcel> parcels;
  const std::uint64_t most_bytes = env_.limits.transfer_chunk_bytes;
  for (std::uint64_t weight = 0; weight < most_bytes && !dock.waiting.empty(); dock.waiting.pop_front()) {
    Replica* replica = groups_.find(dock.waiting.front());
    raft::Follower* follower = replica ? replica->raft.follower(to) : nullptr;
    if (!follower) continue;
    // The entry may have been logged under a higher limit.
    raft::Append append =
        replica->raft.next_append(*follower, most_bytes, most_command_bytes(env_.limits) + kStampBytes);
    const LogIndex previous = append.previous.index;
    const LogIndex last(previous.value + append.entries.size());
    weight += replica->raft.log().weight(previous, last);
    parcels.push_back({replica->raft.term(), std::move(append), copy_run(*replica, previous.next(), last)});
  }
  return parcels;
}

void Shipper::end_turn() {
  spares_.end_turn();
  for (auto& [member, dock] : docks_) {
    while (dock.under_way < kCargoUnderWay && !dock.waiting.empty()) {
      std::vector<Parcel> parcels = pack(member, dock);
      if (parcels.empty()) continue;
      ++dock.under_way;
      dispatch(member, std::move(parcels));
    }
  }
}

void Shipper::dispatch(Member to, std::vector<Parcel> parcels) {
  const bool cached = std::ranges::all_of(parcels, [](const Parcel& parcel) {
    return std::ranges::all_of(parcel.run.entries, [](const raft::Entry& entry) { return entry.payload != nullptr; });
  });
  if (cached) return send(to, std::move(parcels));
  std::vector<GroupId> held;
  for (const Parcel& parcel : parcels) held.push_back(parcel.run.group);
  // Not Pool::storage: after a failover, a commit may be waiting for these.
  offload(
      env_, Pool::apply,
      [&store = store_, parcels = std::move(parcels)]() mutable -> Result<std::vector<Parcel>> {
        for (Parcel& parcel : parcels) TH_TRY(store.load(parcel.run));
        return std::move(parcels);
      },
      [this, to, held = std::move(held), pin = store_.pin()](Result<std::vector<Parcel>> loaded) {
        store_.unpin(pin);
        if (loaded) return send(to, *std::move(loaded));
        store_.bear(loaded.error());
        end_cargo(to, held, /*delivered=*/false);
      });
}

void Shipper::send(Member to, std::vector<Parcel> parcels) {
  TH_PROBE("replica.cargo");
  Bytes items;
  std::vector<GroupId> held;
  for (auto& [term, append, run] : parcels) {
    for (std::size_t which = 0; which < run.entries.size(); ++which) {
      append.entries[which].bytes = *run.entries[which].payload;
    }
    peers_.pack(items, {run.group, term, std::move(append)});
    held.push_back(run.group);
  }
  const Cargo cargo{store_.self().incarnation, to.incarnation, store_.generation(store_.self()), items};
  bus_.ask(to.node, cargo, kCargoTimeout, [this, to, held = std::move(held)](const Result<>& delivered) {
    end_cargo(to, held, delivered.has_value());
  });
}

void Shipper::end_cargo(Member to, const std::vector<GroupId>& held, bool delivered) {
  --docks_[to].under_way;
  groups_.wake();
  for (const GroupId group : held) {
    Replica* replica = groups_.find(group);
    raft::Follower* follower = replica ? replica->raft.follower(to) : nullptr;
    if (!follower) continue;
    follower->held = false;
    follower->probing |= !delivered;  // The next tick finds out what arrived.
    groups_.touch(*replica);
  }
}

}  // namespace th::replica
