#include "os/net/peer_network.h"

#include <algorithm>
#include <variant>

#include "base/codec.h"
#include "base/log.h"
#include "os/net/build_mark.h"

namespace th {
namespace {

constexpr std::array<const char*, 3> kLaneNames{"consensus", "calls", "bulk"};
constexpr Duration kShortestRedial = 5ms;
constexpr Duration kLongestRedial = 100ms;
constexpr Duration kProbeGap = 1s;
constexpr std::uint64_t kWorthAWriteBytes = 256_KiB;
// The IO threads then write to the first hosts of a wave while the loop still encodes it for the others.
constexpr std::size_t kWritesWorthAHandOver = 32;

const char* name_of(Lane lane) { return kLaneNames[std::to_underlying(lane)]; }

// A peer that had no cluster when it connected may since have joined another.
struct JoinedCluster {
  ClusterId cluster;
};

// The sender cannot open this lane, so the receiver should.
struct DialBack {
  Lane lane = Lane::consensus;
};

using Control = std::variant<JoinedCluster, DialBack>;

void send_control(Link& link, const Control& control) {
  frames::Outbox outbox;
  outbox.add(encode(control), /*control=*/true);
  link.send(outbox);
}

}  // namespace

PeerNetwork::PeerNetwork(IoThreads& io, const Limits& limits, Metrics& metrics, std::unique_ptr<Listener> listener,
                         Options options)
    : io_(io),
      loop_(io.main()),
      limits_(limits),
      self_(options.self),
      address_(std::move(options.address)),
      run_(loop_.random() | 1),
      listener_(std::move(listener)),
      greeter_(io, limits, std::move(options.credentials)),
      refusals_(metrics.counter("peer_refusals_total", "Peers refused for their credentials, version or cluster.")),
      release_(std::move(options.release)),
      on_other_level_(std::move(options.on_other_level)) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    // Waves pace themselves, and a second beat would only add its wait to theirs.
    const Duration longest_wait = static_cast<Lane>(lane) == Lane::calls ? 0us : limits.longest_write_wait;
    flushes_.push_back({WriteBudget(limits.peer_write_spacing / options.cores, longest_wait)});
    const Metrics::Labels labels{{"lane", kLaneNames[lane]}};
    metrics_[lane] = {&metrics.counter("peer_sent_messages_total", "Messages queued for other nodes.", labels),
                      &metrics.counter("peer_sent_bytes_total", "Bytes queued for other nodes.", labels),
                      &metrics.counter("peer_received_messages_total", "Messages from other nodes.", labels),
                      &metrics.counter("peer_received_bytes_total", "Bytes from other nodes.", labels),
                      &metrics.counter("peer_writes_total", "Batches of messages written to other nodes.", labels),
                      &metrics.counter("peer_resets_total", "Connections that broke, failed or overflowed.", labels),
                      &metrics.gauge("peer_connections", "Open connections to other nodes.", labels)};
  }
}

void PeerNetwork::listen(Receiver& receiver) {
  receiver_ = &receiver;
  listener_->start([this](Descriptor socket) { accept(std::move(socket)); });
}

PeerNetwork::Peer& PeerNetwork::peer(NodeId node) {
  const auto [entry, added] = peers_.try_emplace(node);
  for (std::size_t lane = 0; added && lane < kLanes; ++lane) {
    entry->second.channels[lane] = {.peer = node, .lane = static_cast<Lane>(lane)};
  }
  return entry->second;
}

Hello PeerNetwork::hello(std::optional<Lane> lane) const {
  return {.node = self_,
          .run = run_,
          .cluster = cluster_,
          .address = address_,
          .lane = lane,
          .release = release_,
          .level = level_};
}

void PeerNetwork::set_address(NodeId node, const std::string& address) {
  Peer& known = peer(node);
  if (std::exchange(known.told_address, address) != address) known.address = address;
}

void PeerNetwork::set_cluster(ClusterId cluster) {
  if (std::exchange(cluster_, cluster) == cluster) return;
  for (auto& [node, known] : peers_) {
    drop_if_foreign(known);
    for (Channel& channel : known.channels) announce_cluster(channel);
  }
}

void PeerNetwork::announce_cluster(Channel& channel) {
  if (channel.link && cluster_) send_control(*channel.link, JoinedCluster{cluster_});
}

void PeerNetwork::drop_if_foreign(Peer& peer) {
  if (!cluster_ || !peer.cluster || peer.cluster == cluster_) return;
  for (Channel& channel : peer.channels) {
    if (channel.link) report_reset(channel);
    disconnect(channel);
  }
}

// ---- Sending

void PeerNetwork::send(NodeId to, Lane lane, Bytes message) {
  if (to == self_) {
    return loop_.post([this, message = std::move(message)] { receiver_->on_message(self_, message); });
  }
  Channel& target = channel(to, lane);
  if (message.size() > limits_.message_bytes) {
    log::error("dropped a message of {} bytes for node {}: see message_bytes", message.size(), to);
    return report_reset(target);
  }
  if (target.outbox.size_bytes() + (target.link ? target.link->unsent_bytes() : 0) >= limits_.peer_queue_bytes) {
    return report_reset(target);
  }
  metrics(lane).sent_messages->Increment();
  metrics(lane).sent_bytes->Increment(static_cast<double>(message.size()));
  target.outbox.add(std::move(message));
  schedule_flush(target);
}

void PeerNetwork::schedule_flush(Channel& channel) {
  if (channel.link && channel.outbox.size_bytes() >= kWorthAWriteBytes) return write(channel);
  if (std::exchange(channel.flush_due, true)) return;
  Flushes& lane = flushes_[std::to_underlying(channel.lane)];
  if (channel.lane == Lane::calls && lane.due.size() >= kWritesWorthAHandOver && io_.has_threads()) {
    flush(lane);
    loop_.hand_over();
  }
  lane.due.push_back(&channel);
  if (lane.due.size() > 1) return;
  Task flush_soon = [this, &lane, urgent = channel.lane == Lane::consensus] {
    loop_.at_flush([this, &lane] { flush(lane); }, urgent);
  };
  const Duration wait = lane.budget.wait(loop_.now());
  if (wait == 0us) return flush_soon();
  loop_.start_timer(wait, std::move(flush_soon));
}

// Waiting saves only the writes that closely follow another to the same peer, so only those are charged. A gateway that
// writes now and then to each of hundreds of hosts does not wait.
void PeerNetwork::flush(Flushes& lane) {
  const Instant now = loop_.now();
  std::size_t close_writes = 0;
  for (Channel* const channel : lane.due) {
    close_writes += now < std::exchange(channel->flushed_at, now) + 2 * limits_.longest_write_wait ? 1 : 0;
  }
  lane.budget.spend(close_writes, now);
  for (Channel* const channel : std::exchange(lane.due, {})) {
    channel->flush_due = false;
    if (channel->outbox.size_bytes() == 0) continue;
    channel->link ? write(*channel) : dial_soon(*channel);
  }
}

void PeerNetwork::write(Channel& channel) {
  metrics(channel.lane).writes->Increment();
  channel.link->send(channel.outbox);
}

void PeerNetwork::report_reset(Channel& channel) {
  if (std::exchange(channel.reset_due, true)) return;
  metrics(channel.lane).resets->Increment();
  loop_.post([this, &channel] {
    if (std::exchange(channel.reset_due, false)) receiver_->on_reset(channel.peer, channel.lane);
  });
}

// ---- Connecting

// Messages wait for the next attempt, so a caller that retries at every reset is paced as well.
void PeerNetwork::dial_soon(Channel& channel) {
  if (std::exchange(channel.dialling, true)) return;
  const Duration longest = std::min(kLongestRedial, kShortestRedial * (1 << std::min(channel.failures, 8U)));
  const Duration gap = longest / 2 + Duration(loop_.random() % (longest / 2).count());
  const Duration wait = channel.dialled_at + gap - loop_.now();
  if (wait <= 0us) return dial(channel);
  loop_.start_timer(wait, [this, &channel] {
    channel.dialling = !channel.link;
    if (channel.dialling) dial(channel);
  });
}

void PeerNetwork::dial(Channel& channel) {
  channel.dialled_at = loop_.now();
  // The address that was heard last may be that of a process which had no right to the id, so both take turns.
  const Peer& known = peer(channel.peer);
  const std::string address =
      channel.failures % 2 == 1 && !known.told_address.empty() ? known.told_address : known.address;
  greeter_.dial(address, hello(channel.lane), channel.peer, [this, &channel, address](Result<Greeted> greeted) {
    channel.dialling = false;
    const Result<> admitted = admit(greeted, channel.peer, address);
    if (admitted) return adopt(channel, *std::move(greeted), /*dialled=*/true);
    if (channel.link) return;
    if (channel.failures++ == 0) {
      log::debug("cannot reach node {} at {}: {}", channel.peer, address, admitted.error().detail);
    }
    // Only for messages of its own, or two nodes that cannot dial each other would ask each other for ever.
    const bool had_messages = channel.outbox.size_bytes() > 0;
    channel.outbox.take();
    report_reset(channel);
    if (Link* const open = peer(channel.peer).any_link(); open != nullptr && had_messages) {
      send_control(*open, DialBack{channel.lane});
      if (!std::exchange(peer(channel.peer).probing, true)) probe(channel.peer);
    }
  });
}

// Dials again and again, for as long as that fails while the peer's own connections stay open.
void PeerNetwork::probe(NodeId node) {
  loop_.start_timer(kProbeGap, [this, node] {
    greeter_.dial(peer(node).address, hello(std::nullopt), node, [this, node](const Result<Greeted>& greeted) {
      Peer& known = peer(node);
      const bool reached = greeted && greeted->peer.node == node;
      known.probing = known.undialable = !reached && known.any_link() != nullptr;
      if (known.probing) probe(node);
    });
  });
}

std::vector<NodeId> PeerNetwork::undialable() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, known] : peers_) {
    if (known.undialable) nodes.push_back(node);
  }
  return nodes;
}

Link* PeerNetwork::Peer::any_link() const {
  const auto open = std::ranges::find_if(channels, [](const Channel& channel) { return channel.link != nullptr; });
  return open == channels.end() ? nullptr : open->link.get();
}

void PeerNetwork::accept(Descriptor socket) {
  std::string where = remote_address(socket.get());
  greeter_.accept(std::move(socket), hello(std::nullopt), [this, where = std::move(where)](Result<Greeted> greeted) {
    if (!admit(greeted, NodeId(), where) || !greeted->peer.lane || greeted->peer.node == self_) return;
    Channel& target = channel(greeted->peer.node, *greeted->peer.lane);
    adopt(target, *std::move(greeted), /*dialled=*/false);
  });
}

void PeerNetwork::resolve(const std::string& address, Fn<void(std::vector<std::string>)> done) {
  greeter_.resolve(address, [done = std::move(done)](const Result<Greeter::Endpoints>& endpoints) mutable {
    std::vector<std::string> addresses;
    for (const Endpoint& endpoint : endpoints.value_or(Greeter::Endpoints()))
      addresses.push_back(to_string(address_of(endpoint)));
    std::ranges::sort(addresses);
    done(std::move(addresses));
  });
}

void PeerNetwork::identify(const std::string& address, Fn<void(NodeId)> done) {
  greeter_.dial(address, hello(std::nullopt), NodeId(),
                [this, address, done = std::move(done)](Result<Greeted> greeted) mutable {
                  done(admit(greeted, NodeId(), address) ? greeted->peer.node : NodeId());
                });
}

void PeerNetwork::find_twin(const std::string& address, Fn<void(bool)> done) {
  greeter_.dial(
      address, hello(std::nullopt), NodeId(), [this, done = std::move(done)](const Result<Greeted>& greeted) mutable {
        const bool foreign = greeted && cluster_ && greeted->peer.cluster && greeted->peer.cluster != cluster_;
        done(greeted && !foreign && greeted->peer.node == self_ && greeted->peer.run != run_);
      });
}

Result<> PeerNetwork::check(const Hello& hello, NodeId expected) const {
  if (cluster_ && hello.cluster && hello.cluster != cluster_) {
    return fail(Code::failed, "cluster", "node {} there belongs to another cluster", hello.node);
  }
  if (hello.node == self_ && hello.run != run_)
    return fail(Code::failed, "node_id", "it has this node's id, {}", self_);
  if (expected && hello.node != expected) {
    return fail(Code::failed, "node_id", "it is node {}, not node {}", hello.node, expected);
  }
  // Programs that are both too new for their folders raise the level between them. See raise_stopped_cluster().
  const Level least = std::min(release_.oldest, hello.release.oldest);
  if (hello.release.newest < level_ ||
      (hello.level == 0 && level_ != 0 && hello.release.oldest > std::max(level_, least))) {
    return fail(Code::failed, "peer_level", "its release {} cannot work at this cluster's level, {}",
                hello.release.name, level_);
  }
  TH_TRY(check_marks(release_, hello.release));
  // A peer may not have heard of the latest upgrade, so its level is too low only for a node that knows no better.
  if (hello.level != 0) return check_level(release_, std::max({hello.level, level_, least}), "the cluster");
  return {};
}

// Decides whether to talk to whoever answered, and notes what it said of itself.
Result<> PeerNetwork::admit(const Result<Greeted>& greeted, NodeId expected, const std::string& where) {
  Result<> verdict = greeted ? check(greeted->peer, expected) : std::unexpected(greeted.error());
  of_other_wire_version_.erase(verdict ? greeted->peer.node : expected);
  if (expected && !verdict && verdict.error().reason == "wire_version") of_other_wire_version_.insert(expected);
  if (!verdict && verdict.error().reason == kOtherLevel && on_other_level_) on_other_level_(verdict.error());
  if (!verdict && verdict.error().code == Code::failed) {
    refusals_.Increment();
    if (loop_.now() >= quiet_until_) {
      quiet_until_ = loop_.now() + 1s;
      log::warn("refused the peer at {}: {}", where, verdict.error().detail);
    }
  }
  if (!verdict) return verdict;

  Peer& known = peer(greeted->peer.node);
  known.address = greeted->peer.address;
  known.cluster = greeted->peer.cluster;
  if (std::exchange(known.run, greeted->peer.run) != greeted->peer.run) {
    known.undialable = false;
    // If its machine lost power, nothing has told us that the connections to its last run are dead.
    for (Channel& channel : known.channels) {
      if (channel.link) report_reset(channel);
      disconnect(channel);
      channel.failures = 0;
    }
  }
  return {};
}

void PeerNetwork::adopt(Channel& channel, Greeted greeted, bool dialled) {
  // Snapshots and bodies fill the receiver's window for longer.
  if (channel.lane == Lane::bulk) limit_silence(greeted.stream->socket(), 2 * limits_.peer_silence);
  const auto link = std::make_shared<Link>(
      loop_, channel.lane == Lane::consensus ? loop_ : io_.next(), static_cast<Link::User&>(*this),
      Link::Facts{channel.peer, channel.lane, dialled, loop_.now()}, std::move(greeted.stream), limits_.message_bytes);
  metrics(channel.lane).connections->Increment();

  // A side dials only when it has no connection. So either both did at once, or the peer has given up on the old one,
  // which takes it longer than peer_silence.
  const bool crossed = channel.link && channel.link->facts().dialled != dialled &&
                       (dialled || loop_.now() - channel.link->facts().since < limits_.peer_silence);
  if (crossed) {
    close(channel.spare);
    channel.spare = link;
    if (dialled == (self_ < channel.peer)) std::swap(channel.link, channel.spare);  // The lower id's is kept.
  } else {
    if (channel.link) report_reset(channel);
    disconnect(channel);
    channel.link = link;
  }
  channel.failures = 0;
  // Before anything is heard, or the reset would fail requests that the new connection is carrying.
  if (std::exchange(channel.reset_due, false)) receiver_->on_reset(channel.peer, channel.lane);
  link->start();
  announce_cluster(channel);
  schedule_flush(channel);
}

void PeerNetwork::close(std::shared_ptr<Link>& link) {
  if (!link) return;
  metrics(link->facts().lane).connections->Decrement();
  std::exchange(link, nullptr)->close();
}

void PeerNetwork::disconnect(Channel& channel) {
  close(channel.link);
  close(channel.spare);
}

// ---- Receiving

void PeerNetwork::on_frame(Link& link, frames::Header header, std::string_view body) {
  const Link::Facts& facts = link.facts();
  if (!header.control) {
    metrics(facts.lane).received_messages->Increment();
    metrics(facts.lane).received_bytes->Increment(static_cast<double>(body.size()));
    receiver_->on_message(facts.peer, body);
    return;
  }
  const Result<Control> control = decode<Control>(body);
  if (!control) return;
  if (const auto* joined = std::get_if<JoinedCluster>(&*control)) {
    peer(facts.peer).cluster = joined->cluster;
    drop_if_foreign(peer(facts.peer));
  } else if (const Lane lane = std::get<DialBack>(*control).lane; std::to_underlying(lane) < kLanes) {
    if (Channel& wanted = channel(facts.peer, lane); !wanted.link) dial_soon(wanted);
  }
}

void PeerNetwork::on_broken(Link& link, const Error& cause) {
  Channel& broken = channel(link.facts().peer, link.facts().lane);
  if (&link == broken.spare.get()) return close(broken.spare);
  if (broken.lane == Lane::consensus || cause.code != Code::unavailable) {
    log::info("lost the {} connection to node {}: {}", name_of(broken.lane), broken.peer, cause.detail);
  }
  disconnect(broken);
  report_reset(broken);
}

}  // namespace th
