#include "replica/peers.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"

namespace th::replica {
namespace {

constexpr Duration kStutterLasts = 2s;  // Many times the gap between two stops.

}  // namespace

bool Peer::confirms(Claim claim) const {
  const auto found = std::ranges::lower_bound(mine, claim);
  if (found == mine.end() || *found != claim) return false;
  return echo.claims_version >= claimed_since[static_cast<std::size_t>(found - mine.begin())] && !dissents(claim.group);
}

Peers::Peers(Env& env, Bus& bus, Groups& groups, const Store& store)
    : env_(env), bus_(bus), groups_(groups), store_(store), run_(env.loop.random() | 1) {}

Peer& Peers::peer(Member member) {
  const auto [found, added] = peers_.try_emplace(member);
  if (added) found->second.member = member;
  return found->second;
}

bool Peers::follows(Member member, GroupId group) {
  const Peer& other = peer(member);
  return !other.suspected && !other.dissents(group);
}

bool Peers::gone(const Peer& peer) const {
  return peer.suspected && env_.loop.now() - peer.heard_at >= nerves_.patience();
}

bool Peers::any_gone_or_dissenting() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.mine.empty() && (gone(peer) || !peer.echo.dissent.empty());
  });
}

bool Peers::most_are_on_time() const {
  int lead = -1;
  for (const auto& [member, peer] : peers_) {
    if (watched(peer)) lead += peer.is_late || peer.suspected ? -1 : 1;
  }
  return lead > 0;
}

void Peers::note_silence(NodeId node, Duration silence) {
  if (!nerves_.is_stall(silence)) return;
  const auto shares_groups = [](const auto& one) { return !one.second.mine.empty() || !one.second.theirs.empty(); };
  nerves_.note_silence(node, std::ranges::count_if(peers_, shares_groups), silence, env_.loop.now());
}

void Peers::mark_due(Peer& peer) {
  if (std::exchange(peer.due, true)) return;
  due_.push_back(&peer);
  groups_.wake();
}

void Peers::post(Peer& to, Item item, bool urgent) {
  pack(to.items, std::move(item));
  if (urgent) mark_due(to);
}

void Peers::pack(Bytes& items, Item item) const {
  const auto* append = std::get_if<raft::Append>(&item.body);
  const bool changes_members = append && std::ranges::any_of(append->entries, &raft::EntryView::is_membership);
  if (changes_members || std::holds_alternative<raft::Answer>(item.body)) item.generations = store_.generations();
  abi::Writer(items).put(item);
}

void Peers::drop_unsent() {
  for (auto& [member, peer] : peers_) peer.items.clear();
}

void Peers::ask_for_echo(Peer& peer) {
  peer.wants_echo = true;
  mark_due(peer);
}

void Peers::set_condition(bool unwilling, bool cold, Room room) {
  cold_ = cold;
  unwilling_ = unwilling;
  room_ = room;
}

void Peers::start_watching(Peer& peer) {
  if (!watched(peer) && !peer.suspected) peer.heard_at = peer.echoed_at = env_.loop.now();
}

void Peers::receive(Peer& from, Batch& batch) {
  const bool restarted = batch.run != from.run;
  const bool was_awaited = !restarted && (watched(from) || from.suspected);
  if (restarted) {
    from.run = batch.run;
    from.round = from.their_version = 0;
    take_claims(from, {});
    // It may have come back with less than it had, or without a group altogether.
    for (const Claim claim : from.mine) {
      if (Replica* replica = groups_.find(claim.group); replica && from.echo.round) {
        replica->raft.forget(from.member);
        groups_.touch(*replica);
      }
    }
  }
  from.round = std::max(from.round, batch.round);
  const bool fresh = batch.echo.run == run_ && batch.echo.round >= from.revival_round;
  if (batch.echo.run == run_) take_echo(from, std::move(batch.echo));
  if (batch.claims && batch.claims_version > from.their_version) {
    from.their_version = batch.claims_version;
    take_claims(from, *std::move(batch.claims));
  }
  from.unwilling = batch.unwilling;
  from.cold = batch.cold;
  from.is_late = batch.is_late;
  const Duration left_out = std::exchange(from.pace, *batch.pace).gives_half ? env_.limits.heartbeat_interval : 0us;
  if (std::exchange(from.room, batch.room) != batch.room) touch_led_groups(from);

  if (from.suspected && (fresh || restarted)) revive(from);
  if (restarted && from.my_version) from.send_claims = true;
  if (from.suspected || from.send_claims) ask_for_echo(from);
  if (!from.suspected) {
    const Instant now = env_.loop.now();
    const Instant last = std::exchange(from.heard_at, now);
    // If this node has been stopped itself, its next tick says so.
    if (was_awaited && !nerves_.is_stall(now - judged_at_)) note_silence(from.member.node, now - last - left_out);
  }
  if (batch.wants_echo) mark_due(from);
}

void Peers::take_echo(Peer& peer, Echo echo) {
  if (echo.round < peer.echo.round) return;
  if (echo.round > peer.echo.round) {
    peer.echoed_at = env_.loop.now();
    groups_.wake();
  }
  const bool news = echo.claims_version != peer.echo.claims_version || echo.dissent != peer.echo.dissent;
  peer.echo = std::move(echo);
  if (!news) return;
  ++version_;
  groups_.wake();
  for (const auto& [group, term] : peer.echo.dissent) {
    if (Replica* replica = groups_.find(group); replica && term > replica->raft.term()) {
      replica->raft.observe(term);
      groups_.touch(*replica);
    }
  }
}

void Peers::take_claims(Peer& peer, std::vector<Claim> claims) {
  start_watching(peer);
  const std::vector<Claim> old = std::exchange(peer.theirs, std::move(claims));
  peer.dissent_shape = 0;
  if (!peer.suspected) follow_claims(peer);
  for (const Claim claim : old) {
    const Replica* replica = groups_.find(claim.group);
    if (replica && !peer.claims({claim.group, replica->raft.term()})) drop_leader(peer, claim.group);
  }
}

void Peers::follow_claims(const Peer& peer) {
  for (const auto& [group, term] : peer.theirs) {
    Replica* replica = groups_.find(group);
    if (!replica || term < replica->raft.term()) continue;
    if (term == replica->raft.term() && replica->raft.leader() == peer.member) continue;
    replica->raft.follow(peer.member, term);
    groups_.touch(*replica);
  }
}

void Peers::drop_leader(const Peer& peer, GroupId group) {
  Replica* replica = groups_.find(group);
  if (!replica || replica->raft.leader() != peer.member) return;
  replica->raft.lose_leader();
  groups_.touch(*replica);
}

void Peers::suspect(Peer& peer) {
  log::info("node {} is suspected", peer.member.node);
  peer.suspected = true;
  peer.revival_round = round_;
  ++version_;
  for (const Claim claim : peer.theirs) drop_leader(peer, claim.group);
  touch_led_groups(peer);
  ask_for_echo(peer);
}

void Peers::revive(Peer& peer) {
  log::info("node {} answers again", peer.member.node);
  peer.suspected = false;
  peer.echoed_at = env_.loop.now();
  peer.send_claims = peer.echo.claims_version != peer.my_version;
  ++version_;
  follow_claims(peer);
  touch_led_groups(peer);
}

// Whom their leaders should send to may have changed.
void Peers::touch_led_groups(const Peer& peer) {
  for (const Claim claim : peer.mine) {
    if (Replica* replica = groups_.find(claim.group)) groups_.touch(*replica);
  }
}

void Peers::on_reset(NodeId node) {
  for (auto found = peers_.lower_bound({node, {}}); found != peers_.end() && found->first.node == node; ++found) {
    if (watched(found->second) && !found->second.suspected) suspect(found->second);
  }
}

Instant Peers::judge(Duration absence) {
  const Instant now = env_.loop.now();
  judged_at_ = now;
  note_silence(env_.self, absence);
  if (nerves_.note_tick(now, absence) && most_are_on_time()) {
    TH_PROBE("replica.stuttered");
    stutters_until_ = now + kStutterLasts;
  }
  const Duration patience = nerves_.patience();
  Instant next = Instant::max();
  for (auto& [member, peer] : peers_) {
    if (peer.suspected || !watched(peer)) continue;
    peer.heard_at = std::min(now, peer.heard_at + absence);
    peer.echoed_at = std::min(now, peer.echoed_at + absence);
    // A peer that talks but never echoes anything new cannot hear this node.
    const Instant deadline = std::min(peer.heard_at + patience, peer.echoed_at + 2 * patience);
    if (deadline <= now) {
      suspect(peer);
    } else {
      next = std::min(next, deadline);
    }
  }
  return next;
}

void Peers::beat(bool is_thrifty) {
  is_thrifty_ = is_thrifty;
  const Duration interval = env_.limits.heartbeat_interval;
  const Instant now = env_.loop.now();
  for (auto& [member, peer] : peers_) {
    if (!peer.suspected && peer.echo.claims_version != peer.my_version) {
      peer.send_claims = true;
      ask_for_echo(peer);
    }
    const Duration least_silence = gets_half(peer) ? interval + interval / 10 : interval / 2;
    if ((watched(peer) || !peer.items.empty()) && now - peer.sent_at >= least_silence) {
      peer.wants_echo |= peer.suspected;
      mark_due(peer);
    }
  }
}

void Peers::refresh_claims() {
  if (std::exchange(claims_shape_, groups_.shape()) == groups_.shape()) return;
  std::map<Member, std::vector<Claim>> lists;
  for (const auto& [id, replica] : groups_.all()) {
    for (const raft::Follower& follower : replica->raft.followers()) {
      lists[follower.member].push_back({id, replica->raft.term()});
    }
  }
  for (const auto& [member, list] : lists) peer(member);
  for (auto& [member, other] : peers_) {
    if (lists[member] != other.mine) set_mine(other, std::move(lists[member]));
  }
}

void Peers::set_mine(Peer& peer, std::vector<Claim> claims) {
  start_watching(peer);
  ++peer.my_version;
  std::vector<std::uint64_t> since(claims.size(), peer.my_version);
  for (std::size_t now = 0, old = 0; now < claims.size(); ++now) {
    while (old < peer.mine.size() && peer.mine[old] < claims[now]) ++old;
    if (old < peer.mine.size() && peer.mine[old] == claims[now]) since[now] = peer.claimed_since[old];
  }
  peer.mine = std::move(claims);
  peer.claimed_since = std::move(since);
  peer.send_claims = true;
  ++version_;
  ask_for_echo(peer);
}

void Peers::work_out_dissent(Peer& peer) {
  if (std::exchange(peer.dissent_shape, groups_.shape()) == groups_.shape()) return;
  peer.dissent.clear();
  for (const auto& [group, term] : peer.theirs) {
    const Replica* replica = groups_.find(group);
    if (replica && replica->raft.term() > term) {
      peer.dissent.push_back({group, replica->raft.term()});
    } else if (!replica || replica->raft.state().in_doubt) {
      peer.dissent.push_back({group, Term()});
    }
  }
}

void Peers::send(Peer& peer) {
  work_out_dissent(peer);
  Batch batch{.from = store_.self().incarnation,
              .to = peer.member.incarnation,
              .generation = store_.generation(store_.self()),
              .run = run_,
              .round = round_,
              .wants_echo = std::exchange(peer.wants_echo, false),
              .unwilling = unwilling_,
              .cold = cold_,
              .is_late = nerves_.is_late(env_.loop.now()),
              .room = room_,
              .claims_version = peer.my_version,
              .echo = {peer.run, peer.round, peer.their_version, peer.dissent},
              .items = peer.items};
  if (std::exchange(peer.send_claims, false)) batch.claims = peer.mine;
  batch.pace.set(env_.level, {.takes_half = nerves_.takes_half_pace(), .gives_half = gets_half(peer)});
  bus_.send(peer.member.node, batch);
  peer.items.clear();
  peer.due = false;
  peer.sent_at = env_.loop.now();
}

void Peers::end_turn() {
  if (due_.empty()) return;
  for (Peer* peer : due_) send(*peer);
  due_.clear();
  ++round_;
}

}  // namespace th::replica
