#include "call/waves.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

constexpr Duration kWatchInterval = 20ms;  // A fifth of the shortest silence that is acted on.
constexpr Duration kReleaseWait = 250ms;   // Waves wait one to two of these, in which a host of 300 gets its next turn.
constexpr Duration kLackOfWitnessesLasts = 1min;
constexpr std::size_t kFewHosts = 8;  // This many may well fail together, as in a rack.
// A wave that stays out holds up the next for at most this many of the least gaps. Messages are then too few to matter.
constexpr int kMostGaps = 16;
// Among many hosts some are always in a bad moment. A call waits for those once, and must not do so before it leaves.
constexpr std::size_t kHostsForAStraggler = 5;
// A relay's loop passes a whole wave on in one turn, and its replicas' writes wait meanwhile. So a wave with this many
// asks for one relay does not wait for the last, and the next goes to another relay. journal/relay-turns.md has
// figures.
constexpr std::size_t kAsksInRelayTurn = 24;
// A wave is wide from this gap on, which by default is from 64 hosts. Its call waits tens of milliseconds for the last
// of them anyway, so it saves messages in place of time: journal/messages-on-a-host.md.
constexpr Duration kWideGap = 10ms;
// All coordinators together then send a host one wave in this time, as far as kLongestSharedGap allows.
constexpr Duration kHostGap = 10ms;
constexpr Duration kLongestSharedGap = 80ms;

}  // namespace

Waves::Waves(Env& env, Bus& bus, Cluster& cluster)
    : env_(env),
      bus_(bus),
      router_(cluster.router()),
      proposer_(cluster.proposer()),
      breaks_(env, bus),
      paths_(env.limits, env.self, env.loop.random()),
      witnesses_(env,
                 [this](std::shared_ptr<Report> report, bool passed) {
                   asks_.prefetch(report->id);
                   judged_.emplace_back(std::move(report), passed);
                 }),
      asks_(AskId(env.loop.random() >> 1)),
      in_flight_{asks_.last_id(), asks_.last_id()},
      wave_timer_(env.loop),
      watch_timer_(env.loop),
      release_timer_(env.loop),
      waves_(env.metrics.counter("coordinator_waves_total", "Waves sent to hosts")),
      lost_(env.metrics.counter("coordinator_lost_asks_total", "Orders and questions given up on a failed host")) {
  paths_.follow(*cluster.catalog());
  cluster.on_catalog([this, &cluster] { paths_.follow(*cluster.catalog()); });
  router_.on_change([this] {
    leader_changed_at_ = env_.loop.now();
    if (watch_timer_.pending() && env_.loop.now() - found_silence_at_ < 2 * kWatchInterval)
      watch_timer_.start(0us, [this] { watch(); });
  });
  bus.on<Replies>([this](NodeId from, Replies replies) { on_replies(from, std::move(replies)); });
  bus.serve<ReplyPiece>([this](NodeId from, const ReplyPiece& piece, Done<bool> done) {
    done(true);
    Host& host = hosts_[from];
    host.heard = env_.loop.now();
    if (std::optional<Replies> whole = host.arriving.add(piece)) on_replies(from, *std::move(whole));
  });
  bus.on_peer_reset([this](NodeId peer, Lane lane) {
    const auto host = hosts_.find(peer);
    if (lane != Lane::calls || host == hosts_.end() || host->second.open_asks == 0) return;
    host->second.outbox = {};
    lose({peer}, [](const Ask&) { return true; });
  });
}

AskId Waves::order(NodeId node, std::size_t legs, Asker& asker, std::uint32_t tag) {
  Host& host = hosts_[node];
  const AskId id = host.orders.emplace_back(open_ask(node, host, asker, tag));
  host.legs = std::max(host.legs, static_cast<std::int64_t>(legs));
  if (host.legs > 0 && host.unsent_asks == kAsksInRelayTurn) hurry();
  return id;
}

AskId Waves::question(NodeId node, Question question, Asker& asker, std::uint32_t tag) {
  Host& host = hosts_[node];
  question.id = open_ask(node, host, asker, tag);
  return host.outbox.questions.emplace_back(std::move(question)).id;
}

void Waves::poll(NodeId node, Poll poll) {
  Host& host = hosts_[node];
  host.outbox.polls.push_back(std::move(poll));
  list(node, host);
  schedule_wave();
}

void Waves::release(KeptSource source) {
  Host& host = hosts_[source.host];
  host.outbox.releases.push_back(source.kept);
  list(source.host, host);
}

void Waves::release_in_passing(KeptSource source) {
  Host& host = hosts_[source.host];
  if (host.crowded) return release(source);
  await_a_wave(host);
  host.outbox.releases.push_back(source.kept);
}

void Waves::unpin_in_passing(NodeId node, PinId id) {
  Host& host = hosts_[node];
  await_a_wave(host);
  host.unpins.push_back(id);
}

void Waves::await_a_wave(Host& host) {
  if (!host.has_releases()) host.releases_since = env_.loop.now();
  if (!release_timer_.pending()) release_timer_.start(kReleaseWait, [this] { send_old_releases(); });
}

void Waves::send_old_releases() {
  bool more = false;
  for (auto& [node, host] : hosts_) {
    if (!host.has_releases()) continue;
    const bool old = env_.loop.now() - host.releases_since >= kReleaseWait;
    if (old) list(node, host);
    more = more || !old;
  }
  if (more) release_timer_.start(kReleaseWait, [this] { send_old_releases(); });
}

AskId Waves::open_ask(NodeId node, Host& host, Asker& asker, std::uint32_t tag) {
  ++host.open_asks;
  ++host.unsent_asks;
  list(node, host);
  schedule_wave();
  return asks_.add({node, tag, &host, &asker});
}

// One whose report waits for the witnesses stays in the table until then, as its tallies may have to be released.
std::optional<Waves::Ask> Waves::close_ask(AskId id, NodeId from) {
  Ask* const found = asks_.find(id);
  if (!found || !found->asker || (from && (found->host != from || !found->owed_by))) return std::nullopt;
  const Ask ask = *found;
  found->asker = nullptr;
  if (!ask.owed_by) return ask;
  asks_.erase(id);
  note_closed(id, *ask.owed_by);
  return ask;
}

void Waves::note_closed(AskId id, Host& host) {
  --host.open_asks;
  if (id > in_flight_.last) --host.unsent_asks;
  if (id > in_flight_.last || id <= in_flight_.after || in_flight_.awaited == 0 || host.awaited == 0) return;
  if (--host.awaited == 0 && --in_flight_.awaited == 0) hurry();
}

void Waves::hurry() {
  in_flight_.awaited = 0;
  if (!wave_timer_.pending()) return;
  wave_timer_.start(std::max(in_flight_.next_wave() - env_.loop.now(), 0us), [this] { send_wave(); });
}

void Waves::cancel(AskId id) { close_ask(id, NodeId{}); }

void Waves::withdraw(AskId id, Instant deadline) {
  const auto ask = close_ask(id, NodeId{});
  if (!ask || !ask->owed_by || id > in_flight_.last || env_.loop.now() + kWatchInterval >= deadline) return;
  ask->owed_by->outbox.withdrawals.push_back(id);
  list(ask->host, *ask->owed_by);
}

void Waves::list(NodeId node, Host& host) {
  if (!std::exchange(host.listed, true)) outgoing_.push_back(node);
  if (!watch_timer_.pending()) watch_timer_.start(kWatchInterval, [this] { watch(); });
}

void Waves::schedule_wave() {
  if (std::exchange(wave_scheduled_, true)) return;
  const Duration wait = in_flight_.next_wave() - env_.loop.now();
  if (busy_ && wait > Duration{}) return wave_timer_.start(wait, [this] { send_wave(); });
  env_.loop.at_end_of_turn([this] { send_wave(); });
}

Witnesses::Opened Waves::add_relayed_poll(std::int64_t reached) {
  const auto stops = paths_.tour(reached, env_.loop.now());
  if (stops.empty()) return {};
  const Witnesses::Opened opened = witnesses_.open_poll();
  for (const auto& [relay, members] : stops) poll(relay, {env_.self, opened.id, {members.begin(), members.end()}});
  return opened;
}

Witnesses::Opened Waves::add_direct_poll(std::int64_t reached) {
  const std::vector<NodeId> hosts = paths_.direct_tour(reached);
  if (hosts.empty()) return {};
  const Witnesses::Opened opened = witnesses_.open_poll();
  for (const NodeId host : hosts) poll(host, {env_.self, opened.id});
  return opened;
}

// Its followers may be cut off from this node, or from it alone. Every call would then wait for them in vain, where a
// round takes a millisecond.
bool Waves::has_witnesses(const Host& host, const Order& order) const {
  return !order.legs.empty() || host.heard >= host.lacks_witnesses_until ||
         std::ranges::all_of(order.targets.partitions, [this](PartitionId one) { return witnesses_.is_heard(one); });
}

void Waves::send(NodeId node, Host& host, const Polls& polls) {
  for (const AskId id : host.orders) asks_.prefetch(id);
  for (const AskId id : host.orders) {
    if (const Ask* const ask = asks_.find(id)) ask->asker->prefetch(ask->tag);
  }
  for (const AskId id : host.orders) {
    Ask* const ask = asks_.find(id);
    if (!ask) continue;
    Order& order = leaving_.emplace_back(ask->asker->order_of(ask->tag));
    order.id = id;
    if (ask->asker->takes_witnesses() && has_witnesses(host, order))
      ask->poll = order.legs.empty() ? polls.direct : polls.relayed;
    if (ask->poll.id) order.witnessed = true;
  }
  host.orders.clear();
  Wave& wave = host.outbox;
  wave.hold_us = hold_.count();
  wave.orders.swap(leaving_);
  bus_.send(node, wave);
  wave.orders.swap(leaving_);
  leaving_.clear();
  wave.questions.clear();
  wave.releases.clear();
  wave.polls.clear();
  wave.withdrawals.clear();
  wave.unpins = {};
}

void Waves::send_wave() {
  std::int64_t reached = 0;
  std::int64_t relayed = 0;
  for (const NodeId node : outgoing_) {
    reached += std::max<std::int64_t>(hosts_[node].legs, 1);
    relayed += hosts_[node].legs;
  }
  const auto own_gap = std::chrono::duration_cast<Duration>(env_.limits.wave_gap * std::sqrt(reached));
  const bool is_wide = own_gap >= kWideGap;
  const bool is_wide_and_direct = is_wide && 2 * relayed < reached;
  Polls polls;
  if (relayed > 0) polls.relayed = add_relayed_poll(relayed);
  if (is_wide_and_direct) polls.direct = add_direct_poll(reached);
  wave_scheduled_ = false;
  const Instant now = env_.loop.now();
  for (const auto& departure : departures_) {
    if (const auto when = departure.lock()) *when = now;
  }
  departures_.clear();
  const Duration gap =
      is_wide ? std::max(own_gap, std::min(kHostGap * paths_.coordinators(), kLongestSharedGap)) : own_gap;
  const Duration longest_gap = std::clamp(env_.limits.doubt_host_after, gap, kMostGaps * gap);
  // A reply may be held twice on its way, so a longer hold than this would feed on itself.
  const Duration hold = std::max(gap, std::min(now - in_flight_.sent, longest_gap) / 4);
  if (is_wide_and_direct && busy_) proposer_.follow_waves(longest_gap);
  in_flight_ = {in_flight_.last, asks_.last_id(), 0, now, now + gap, now + longest_gap};
  // A host that is asked directly must speak up before it is doubted.
  hold_ = std::max(relayed > 0 ? hold : std::min(hold, env_.limits.heartbeat_interval), std::exchange(least_hold_, {}));
  for (const NodeId node : outgoing_) {
    Host& host = hosts_[node];
    host.listed = false;
    host.legs = 0;
    if (!host.owes_reply()) host.heard = now;
    host.awaited = (std::exchange(host.unsent_asks, 0) + 1) / 2;
    in_flight_.awaited += host.awaited > 0 ? 1 : 0;
    if (!host.unpins.empty()) host.outbox.unpins.set(env_.level, std::exchange(host.unpins, {}));
    send(node, host, polls);
  }
  in_flight_.awaited -= in_flight_.awaited / kHostsForAStraggler;
  outgoing_.clear();
  paths_.on_wave_sent();
  waves_.Increment();
}

void Waves::on_replies(NodeId from, Replies replies) {
  Host& host = hosts_[from];
  host.heard = env_.loop.now();
  host.crowded = replies.crowded;
  for (const Report& report : replies.reports) asks_.prefetch(report.id);
  for (Testimony& testimony : replies.testimonies) {
    testimony.coordinator == env_.self ? witnesses_.take(testimony) : testimony_listener_(std::move(testimony));
  }
  if (!replies.reports.empty() && Duration(*replies.reports.back().queue_us) > env_.limits.doubt_host_after / 2)
    host.mistrusted_until = host.heard + env_.limits.give_up_host_after;
  for (Report& report : replies.reports) on_report(from, report, host.heard);
  review_witnessed();
  for (Answer& answer : replies.answers) {
    if (const auto ask = close_ask(answer.id, from)) ask->asker->on_answer(ask->tag, std::move(answer.bytes));
  }
}

void Waves::on_report(NodeId from, Report& report, Instant now) {
  Ask* const ask = asks_.find(report.id);
  if (!ask || ask->host != from || !ask->owed_by || report.id > in_flight_.last) {
    TH_PROBE("late_report_dropped");
    if (report.kept) release({from, report.kept});
    return;
  }
  if (report.kept && !report.partial) release({from, std::exchange(report.kept, {})});
  auto shared = std::make_shared<Report>(std::move(report));
  if (ask->poll.id) {
    note_closed(shared->id, *std::exchange(ask->owed_by, nullptr));
    return witnesses_.hold(std::move(shared), ask->poll, now);
  }
  const Ask closed = *close_ask(shared->id, from);
  closed.asker->on_report(closed.tag, std::move(shared));
}

void Waves::review_witnessed() {
  witnesses_.review();
  for (const auto& [report, passed] : judged_) {
    if (const Ask& ask = *asks_.find(report->id); ask.asker) ask.asker->prefetch(ask.tag);
  }
  for (auto& [report, passed] : judged_) on_witnessed(std::move(report), passed);
  judged_.clear();
}

void Waves::on_witnessed(std::shared_ptr<Report> report, bool passed) {
  const Ask ask = *asks_.find(report->id);
  asks_.erase(report->id);
  if (report->kept && !(ask.asker && passed)) release({ask.host, report->kept});
  if (!passed) {
    *report = Report{.declined = std::move(report->declined)};
    hosts_[ask.host].lacks_witnesses_until = env_.loop.now() + kLackOfWitnessesLasts;
  }
  if (ask.asker) ask.asker->on_report(ask.tag, std::move(report));
}

void Waves::watch() {
  review_witnessed();
  const Instant now = env_.loop.now();
  absl::flat_hash_set<NodeId> silent;
  absl::flat_hash_set<NodeId> halting;
  Instant all_silent_since;
  for (auto& [node, host] : hosts_) {
    if (!host.owes_reply()) continue;
    if (now - host.heard > env_.limits.doubt_host_after) {
      silent.insert(node);
      all_silent_since = std::max(all_silent_since, host.heard);
      host.mistrusted_until = now + env_.limits.give_up_host_after;
    } else if (now < host.mistrusted_until) {
      halting.insert(node);
    }
  }
  if (!silent.empty()) {
    // When most hosts seem silent at once, the fault is nearer to home, and asking them all again would only add to it.
    // So their connections get the time in which they would break. A host that has answered during the silence speaks
    // against that, also if no later call has asked it.
    const std::size_t asked = std::ranges::count_if(
        hosts_, [&](const auto& each) { return each.second.owes_reply() || each.second.heard > all_silent_since; });
    const bool near_home = silent.size() > std::max(kFewHosts, asked * 3 / 4);
    found_silence_at_ = now;
    lose(silent, [&](const Ask& ask) {
      const Duration silence = now - hosts_[ask.host].heard;
      return near_home ? silence > env_.limits.peer_silence : is_hopeless(ask, silence);
    });
  }
  // A host that runs in fits or has a queue hands partitions over, and would take long to work off the orders that it
  // has. Those for what it keeps do not lose their place there, which goes by their deadline.
  if (!halting.empty() && now < leader_changed_at_ + env_.limits.give_up_host_after) take_back_moved(halting);
  if (!outgoing_.empty()) schedule_wave();
  if (!asks_.empty()) watch_timer_.start(kWatchInterval, [this] { watch(); });
}

bool Waves::has_moved(const Ask& ask) const {
  const auto is_led_elsewhere = [&](PartitionId partition) { return router_.leader(group_of(partition)) != ask.host; };
  return std::ranges::any_of(ask.asker->partitions_of(ask.tag), is_led_elsewhere) || ask.asker->has_moved(ask.tag);
}

bool Waves::is_hopeless(const Ask& ask, Duration silence) {
  const std::span<const PartitionId> partitions = ask.asker->partitions_of(ask.tag);
  if (partitions.empty()) {
    if (silence - hold_ <= env_.limits.doubt_host_after) return false;
    ask.asker->on_silence(ask.tag);
    return has_moved(ask) || silence - hold_ > env_.limits.suspect_after;
  }
  for (const PartitionId partition : partitions) {
    if (router_.leader(group_of(partition)) == ask.host) router_.doubt(group_of(partition));
  }
  // If it is the host that has failed, its successor is about to be known, and a way around would only lose time.
  const bool is_led = router_.was_vouched_for(ask.host);
  return has_moved(ask) || silence > env_.limits.give_up_host_after + (is_led ? 0us : env_.limits.doubt_host_after);
}

std::vector<AskId> Waves::asks_of(const absl::flat_hash_set<NodeId>& hosts) const {
  std::vector<AskId> ids;
  asks_.for_each([&](AskId id, const Ask& ask) {
    if (ask.owed_by && hosts.contains(ask.host)) ids.push_back(id);
  });
  return ids;
}

void Waves::take_back_moved(const absl::flat_hash_set<NodeId>& hosts) {
  for (const AskId id : asks_of(hosts)) {
    const Ask* const found = asks_.find(id);
    if (!found || !has_moved(*found)) continue;
    TH_PROBE("order_taken_back");
    const Ask ask = *found;
    withdraw(id, Instant::max());
    ask.asker->on_lost(ask.tag);
  }
}

void Waves::lose(const absl::flat_hash_set<NodeId>& hosts, Fn<bool(const Ask&)> lost) {
  std::vector<AskId> ids = asks_of(hosts);
  std::erase_if(ids, [&](AskId id) { return !lost(*asks_.find(id)); });
  for (const AskId id : ids) {
    const auto ask = close_ask(id, NodeId{});
    if (!ask) continue;  // Its call ended over an earlier loss.
    lost_.Increment();
    paths_.shun(ask->host, env_.loop.now());
    ask->asker->on_lost(ask->tag);
  }
}

}  // namespace th
