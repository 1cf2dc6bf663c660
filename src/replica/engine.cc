#include "replica/engine.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "replica/set_aside.h"

namespace th {

using namespace replica;

namespace {

constexpr Duration kGaugeInterval = 1s;
constexpr Duration kStuckAfter = 2s;
constexpr Duration kThriftLasts = 1s;
// A replica that was contacted once and never learned its members has no one to ask whether it still belongs.
constexpr Duration kOrphanedAfter = 30s;
constexpr std::uint64_t kUnsyncedCargoBytes = 32_MiB;

}  // namespace

Replicas::Parts::Parts(Env& node_env, Bus& node_bus, MakeMachine make_machine)
    : env(node_env),
      groups(env, [this] { end_turn(); }),
      store(env, groups, node_bus.epochs()),
      gauge(env, groups, store),
      disk_probe(env, groups, store),
      peers(env, node_bus, groups, store),
      fences(env, groups, peers),
      shipper(env, node_bus, groups, store, peers),
      machines(env, groups, store, std::move(make_machine), [this](Replica& replica) { checkpoints.request(replica); }),
      checkpoints(env, groups, store, machines),
      snapshot_server(env, node_bus, groups, store, machines, checkpoints),
      snapshot_fetcher(env, node_bus, groups, store, machines, gauge),
      purger(env, groups, store, machines, checkpoints, snapshot_fetcher),
      steward(env, groups, peers),
      bus(node_bus),
      ticker(env.loop) {}

Result<> Replicas::Parts::open() {
  TH_TRY(store.open());
  TH_TRY(env.disk.remove("incoming"));
  TH_TRY(machines.open());
  TH_TRY(gauge.open());
  bus.on<Batch>([this](NodeId from, Batch batch) { receive(from, std::move(batch)); });
  bus.serve<Cargo>([this](NodeId from, Cargo cargo, Done<> done) { receive(from, cargo, std::move(done)); });
  bus.on<Outdated>([this](NodeId, Outdated notice) {
    if (notice.to == store.self().incarnation) learn(store.self(), notice.known);
  });
  bus.on<StillHeard>([this](NodeId, const StillHeard& notice) {
    for (const Member member : notice.members) forfeits.hear_of(member, env.loop.now());
    if (forfeits.take_change()) hand_out_rosters();
  });
  bus.on_peer_reset([this](NodeId node, Lane lane) {
    if (lane == Lane::consensus) peers.on_reset(node);
  });
  tick_at = beat_at = env.loop.now();
  ticker.start(0us, [this] { tick(); });
  groups.open();
  return {};
}

Replica& Replicas::Parts::create(GroupId group) {
  Replica& replica = store.create(group);
  replica.raft.set_roster(roster_of(group));
  machines.attach(replica);
  return replica;
}

raft::Roster Replicas::Parts::roster_of(GroupId group) {
  const std::vector<Member>& gone = group == kCatalogGroup ? lost : recorded_lost;
  return {.heard = directory.heard,
          .holders = directory.holders ? directory.holders(group) : std::vector<Member>(),
          .everyone = gone.empty() ? std::vector<Member>() : directory.everyone,
          .lost = gone,
          .given_up = forfeits.of(group),
          .declarations = forfeits.declarations_for(group),
          .replaced = directory.replaced && !gone.empty() ? directory.replaced(group) : std::vector<Member>(),
          .are_too_few = [this, group](const std::vector<Member>& voters) {
            return directory.are_too_few && directory.are_too_few(group, voters);
          }};
}

void Replicas::Parts::hand_out_rosters() {
  for (const auto& [id, replica] : groups.all()) {
    raft::Raft& raft = replica->raft;
    const bool waits = raft.state().in_doubt || !raft.leader().node;
    raft.set_roster(roster_of(id));
    if (waits) groups.touch(*replica);
  }
}

void Replicas::Parts::note_alive(Member member) {
  forfeits.hear(member, env.loop.now());
  if (forfeits.take_change()) hand_out_rosters();
}

bool Replicas::Parts::admit(Member from, Generation generation) {
  note_alive(from);
  const Generation known = store.generation(from);
  if (generation > known) learn(from, generation);
  if (generation < known) bus.send(from.node, Outdated{from.incarnation, known});
  return generation >= known && generation != kOusted;
}

void Replicas::Parts::learn(Member member, Generation generation) {
  if (member != store.self()) return store.raise_generation(member, generation);
  if (generation <= store.generation(member)) return;
  if (generation == kOusted) {
    store.raise_generation(member, kOusted);
    return store.after_sync([this] { env.halt(ousted_disk().error()); });
  }
  TH_PROBE("replica.outdated");
  log::warn("this node has run on a later copy of its data folder, so its replicas ask their peers first");
  peers.drop_unsent();
  store.doubt_disk(generation);
}

void Replicas::Parts::receive(NodeId from, Batch batch) {
  if (from == env.self || !admit({from, batch.from}, batch.generation)) return;
  Peer& peer = peers.peer({from, batch.from});
  if (batch.to != store.self().incarnation) return deliver(peer, batch.items, /*for_earlier_disk=*/true);
  peers.receive(peer, batch);
  deliver(peer, batch.items);
}

void Replicas::Parts::receive(NodeId from, Cargo cargo, Done<> done) {
  if (cargo.to != store.self().incarnation) return done(fail(Code::not_found, "incarnation", "that disk is gone"));
  if (!admit({from, cargo.from}, cargo.generation))
    return done(fail(Code::conflict, "outdated", "an old disk sent it"));
  deliver(peers.peer({from, cargo.from}), cargo.items);
  if (store.unsynced_bytes() < kUnsyncedCargoBytes) return done({});
  store.after_sync([done = std::move(done)]() mutable { done({}); });
}

void Replicas::Parts::deliver(Peer& from, std::string_view items, bool for_earlier_disk) {
  for (abi::Reader reader(items); !reader.rest().empty();) {
    auto item = reader.get<Item>();
    if (!reader.ok()) return log::warn("node {} sent a Raft message that this release cannot read", from.member.node);
    // A new disk promises nothing in the name of an old one, but it may know that the sender was removed.
    if (for_earlier_disk && !std::holds_alternative<raft::Inquiry>(item.body)) continue;
    for (const auto& [member, generation] : std::exchange(item.generations, {})) learn(member, generation);
    if (!std::holds_alternative<raft::Question>(item.body) || store.generations_synced()) {
      deliver(from, std::move(item));
    } else if (!store.sync_delay_exceeds(kStuckAfter)) {
      // The answer promises that the asker's earlier generations are refused from now on.
      store.after_sync([this, &from, item = std::move(item)] { deliver(from, item); });
    }
  }
}

// Whether the members that a rescue would give up have been called in vain from here too.
bool Replicas::Parts::may_answer(NodeId asker, const raft::Question& question) {
  const Instant now = env.loop.now();
  forfeits.seek(question.without, now);
  StillHeard notice{question.without};
  std::erase_if(notice.members, [&](Member member) { return !forfeits.was_heard_lately(member, now); });
  if (!notice.members.empty()) bus.send(asker, notice);
  return std::ranges::all_of(question.without, [&](Member member) { return forfeits.is_silent(member); });
}

void Replicas::Parts::deliver(Peer& from, Item item) {
  const auto* question = std::get_if<raft::Question>(&item.body);
  if (question && !may_answer(from.member.node, *question)) return;
  Replica* replica = groups.find(item.group);
  if (!replica) replica = receive_while_absent(from, item);
  if (!replica) return;
  raft::Raft& raft = replica->raft;
  // A log that cannot be written must not pile up in memory. The leader sends the entries again.
  auto* const append = std::get_if<raft::Append>(&item.body);
  if (append && store.sync_delay_exceeds(kStuckAfter) && raft.awaits_sync()) return;
  if (append && !gauge.admit_entries(item.group, *append)) return;
  // Standing would depose the leader at once, and replace it only after this node's sync.
  if (append && append->take_over && log_is_late()) append->take_over = false;
  if (std::holds_alternative<raft::TakeOver>(item.body) && store.sync_delay_exceeds(env.limits.suspect_after)) return;
  raft.receive(from.member, item.term, item.body);
  if (!raft.leader().node && !from.suspected && from.claims({item.group, raft.term()})) {
    raft.follow(from.member, raft.term());
  }
  groups.touch(*replica);
}

// An absent replica never votes. It tells those in doubt what it had, and appears if a leader lists it or a
// candidate needs it.
Replica* Replicas::Parts::receive_while_absent(Peer& from, const Item& item) {
  const Tombstone* found = store.tombstone(item.group);
  const Tombstone buried = found ? *found : Tombstone();
  const Term term = buried.state.term;
  if (std::holds_alternative<raft::Append>(item.body)) {
    if (!from.claims({item.group, item.term}) || item.group.value >= Groups::kMostGroups) return nullptr;
    if (item.term >= term) return machines.discarding(item.group) ? nullptr : &create(item.group);
    peers.post(from, {item.group, term, raft::NewerTerm{}}, true);
    return nullptr;
  }
  // A disk that is older than its replica may be needed to elect the leader that would bring the replica back.
  if (std::holds_alternative<raft::PreVote>(item.body) && !machines.discarding(item.group) &&
      contains(roster_of(item.group).holders, store.self())) {
    Replica& replica = create(item.group);
    replica.raft.begin_doubt();
    return &replica;
  }
  const auto* question = std::get_if<raft::Question>(&item.body);
  if (std::holds_alternative<raft::Inquiry>(item.body) && buried.removed_by.index) {
    peers.post(from, {item.group, term, raft::Removed{buried.removed_by}}, true);
  }
  if (question) {
    const raft::Answer answer{question->nonce, buried.state.floor, buried.removed_by, buried.removed_by, false, true};
    store.after_sync([this, &from, reply = Item{item.group, term, answer}] { peers.post(from, reply, true); });
  }
  return nullptr;
}

void Replicas::Parts::end_turn() {
  for (const std::shared_ptr<Replica>& replica : groups.take_touched()) {
    replica->dirty = false;
    if (replica->health != Health::leaving) review(*replica);
  }
  peers.refresh_claims();
  fences.end_turn();
  peers.end_turn();
  shipper.end_turn();
  checkpoints.end_turn();
  machines.end_turn();
  store.end_turn();
}

void Replicas::Parts::review(Replica& replica) {
  const raft::Raft& raft = replica.raft;
  const bool orphaned = raft.members().voters.empty() && !raft.leader().node && replica.leaderless_since != Instant() &&
                        !replica.had_leader && env.loop.now() - replica.leaderless_since > kOrphanedAfter;
  if (raft.removed_by() || orphaned) {
    TH_PROBE("replica.removed");
    log::info("group {} has left this node", replica.id);
    announce(replica, {NodeId(), raft.term()});
    store.bury(replica, raft.removed_by().value_or(raft::Configuration()));
    return machines.discard(replica.shared_from_this());
  }
  steward.review(replica);
  carry_out_verdicts(replica);
  shipper.ship(replica);
  store.save(replica);
  machines.review(replica);
  snapshot_fetcher.review(replica);
  store.evict(replica, std::min(replica.applied, shipper.shipped_through(replica)));
  announce(replica, groups.standing(replica.id).hint);
}

// Before the replica's messages leave and its entries are written.
void Replicas::Parts::carry_out_verdicts(Replica& replica) {
  raft::Raft& raft = replica.raft;
  for (const Member member : raft.take_ousted()) {
    log::warn("group {} goes on without the lost disk of node {}", replica.id, member.node);
    store.raise_generation(member, kOusted);
  }
  if (raft.state().set_aside && !std::exchange(replica.announced_aside, true)) {
    log::error("group {} has another history here than on its leader, so this replica is set aside", replica.id);
    env.executor.post(Pool::storage, [&disk = env.disk] {
      if (const Result<> marked = mark_fork(disk); !marked) log::warn("{}", marked.error().detail);
    });
  }
  for (raft::Outgoing& message : raft.outbox()) {
    if (const auto* question = std::get_if<raft::Question>(&message.body))
      forfeits.seek(question->without, env.loop.now());
    if (auto* const removed = std::get_if<raft::Removed>(&message.body)) {
      removed->whole = steward.is_whole(replica, directory.seats ? directory.seats(replica.id) : 0);
    }
  }
}

void Replicas::Parts::announce(Replica& replica, LeaderHint hint) {
  if (hint.leader == replica.announced.leader && hint.term == replica.announced.term) return;
  replica.announced = hint;
  env.loop.post([this, group = replica.id, hint] {
    for (auto& listener : listeners) listener(group, hint);
  });
}

bool Replicas::Parts::log_is_late() const { return store.sync_delay_exceeds(env.limits.heartbeat_interval); }

void Replicas::Parts::announce_condition() {
  const bool stuck =
      store.sync_delay_exceeds(kStuckAfter) || disk_probe.delay_exceeds(kStuckAfter) || store.persistently_slow();
  const Room left = room();
  // Its log still works, so it keeps a lead that no fit node can take.
  const bool ailing = env.disk.read_delay_exceeds(kStuckAfter) || env.key_values.read_delay_exceeds(kStuckAfter) ||
                      checkpoints.keep_failing();
  const bool fit = willing && !stuck && !ailing && left == Room::ample && !peers.stutters_alone();
  peers.set_condition(!fit, cold, left);
  steward.set_condition(fit, cold, stuck);
}

void Replicas::Parts::tick() {
  for (const Member sought : forfeits.tick(env.loop.now(), env.limits.heartbeat_interval)) {
    if (sought.node != env.self) peers.ask_for_echo(peers.peer(sought));
  }
  if (forfeits.take_change()) hand_out_rosters();
  const Instant now = env.loop.now();
  // A node that was paused or starved must not blame its peers for the silence.
  const Duration lateness = now - tick_at;
  const Instant next_suspicion = peers.judge(lateness > env.limits.heartbeat_interval / 2 ? lateness : 0us);
  announce_condition();
  steward.tick();
  if (log_is_late()) steward.make_way_for_quicker_logs();
  if (now >= beat_at) {
    beat_at = now + env.limits.heartbeat_interval;
    beat(now);
    shipper.tick();
    store.tick();
    machines.tick();
    purger.tick();
    checkpoints.tick(room(), gauge.spare_bytes());
    snapshot_server.tick();
    snapshot_fetcher.set_room(room());
    snapshot_fetcher.tick();
    gauge.tick();
    disk_probe.tick();
    export_gauges();
    if (!is_odd_beat) {
      for (Task& task : std::exchange(at_heartbeat, {})) task();
    }
  }
  tick_at = std::min(beat_at, next_suspicion);
  ticker.start(tick_at - now, [this] { tick(); });
}

// Writes wait for a heartbeat only under wide waves, when a host's messages and syncs cost more than the writes' time.
void Replicas::Parts::beat(Instant now) {
  if (!at_heartbeat.empty()) thrifty_until = now + kThriftLasts;
  is_odd_beat = !is_odd_beat && now < thrifty_until;
  peers.beat(now < thrifty_until);
}

void Replicas::Parts::export_gauges() {
  if (env.loop.now() < gauges_at) return;
  gauges_at = env.loop.now() + kGaugeInterval;
  const auto set = [&](const char* name, const char* help, auto counts) {
    const auto count = std::ranges::count_if(groups.all(), [&](const auto& entry) { return counts(*entry.second); });
    env.metrics.gauge(name, help).Set(static_cast<double>(count));
  };
  set("replicas", "Groups with a replica on this node.", [](const Replica&) { return true; });
  set("leaderships", "Groups that this node leads.", [](const Replica& one) { return one.raft.leading(); });
  set("replicas_in_doubt", "Replicas that wait to hear what their disk may have lost.",
      [](const Replica& one) { return one.raft.state().in_doubt; });
  set("replicas_set_aside", "Replicas whose committed entries a leader has contradicted.",
      [](const Replica& one) { return one.raft.state().set_aside; });
  set("replicas_damaged", "Replicas that wait for a copy from a peer.",
      [](const Replica& one) { return one.health == Health::damaged; });
  env.metrics.gauge("log_kept_bytes", "The size of the log's segments.").Set(static_cast<double>(store.size_bytes()));
}

}  // namespace th
