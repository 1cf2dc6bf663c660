#pragma once

#include <array>
#include <map>
#include <set>

#include "base/metrics.h"
#include "base/write_budget.h"
#include "os/net/greeter.h"
#include "os/net/link.h"

namespace th {

// The real Network. Main loop only.
//
// A peer and lane have one connection, made by whichever side first has something to send and used by both, so that
// replies carry the acknowledgements. Consensus stays on the main loop, where it is read before timers fire and
// written first; the other lanes go to the IO threads, if there are any.
class PeerNetwork final : public Network, Link::User {
 public:
  struct Options {
    NodeId self;
    std::string address;  // Where peers reach `listener`.
    Credentials credentials;
    unsigned cores = 1;
    Release release = this_release();
    // Told when this program cannot work at the level of a peer's cluster. May be empty.
    std::function<void(const Error&)> on_other_level;
  };

  PeerNetwork(IoThreads& io, const Limits& limits, Metrics& metrics, std::unique_ptr<Listener> listener,
              Options options);

  void listen(Receiver& receiver) override;
  void send(NodeId to, Lane lane, Bytes message) override;
  void set_address(NodeId node, const std::string& address) override;
  void resolve(const std::string& address, Fn<void(std::vector<std::string>)> done) override;
  void identify(const std::string& address, Fn<void(NodeId)> done) override;
  void find_twin(const std::string& address, Fn<void(bool)> done) override;
  void set_cluster(ClusterId cluster) override;
  void set_level(Level level) override { level_ = level; }

  // The peers that have connected to this node, but that it cannot dial. They are asked to open each lane themselves.
  std::vector<NodeId> undialable() const;
  // The peers that answered the latest dial in another wire version.
  std::vector<NodeId> of_other_wire_version() const {
    return {of_other_wire_version_.begin(), of_other_wire_version_.end()};
  }

 private:
  static constexpr std::size_t kLanes = 3;

  struct Channel {
    NodeId peer;
    Lane lane = Lane::consensus;
    std::shared_ptr<Link> link;
    std::shared_ptr<Link> spare;  // If both sides dialled at once, the connection that is only read from.
    frames::Outbox outbox;
    bool flush_due = false;
    bool reset_due = false;
    bool dialling = false;  // Or waiting to.
    unsigned failures = 0;
    Instant dialled_at;
    Instant flushed_at;
  };

  struct Peer {
    std::string address;
    std::string told_address;  // By set_address(), which must not undo what the peer itself has said since.
    std::uint64_t run = 0;
    ClusterId cluster;
    std::array<Channel, kLanes> channels;
    bool probing = false;
    bool undialable = false;

    Link* any_link() const;
  };

  struct Flushes {
    WriteBudget budget;
    std::vector<Channel*> due;
  };

  struct LaneMetrics {
    prometheus::Counter* sent_messages;
    prometheus::Counter* sent_bytes;
    prometheus::Counter* received_messages;
    prometheus::Counter* received_bytes;
    prometheus::Counter* writes;
    prometheus::Counter* resets;
    prometheus::Gauge* connections;
  };

  Peer& peer(NodeId node);
  Channel& channel(NodeId node, Lane lane) { return peer(node).channels[std::to_underlying(lane)]; }
  LaneMetrics& metrics(Lane lane) { return metrics_[std::to_underlying(lane)]; }
  Hello hello(std::optional<Lane> lane) const;

  void schedule_flush(Channel& channel);
  void flush(Flushes& lane);
  void write(Channel& channel);
  void dial_soon(Channel& channel);
  void dial(Channel& channel);
  void probe(NodeId node);
  void accept(Descriptor socket);
  Result<> admit(const Result<Greeted>& greeted, NodeId expected, const std::string& where);
  Result<> check(const Hello& hello, NodeId expected) const;
  void adopt(Channel& channel, Greeted greeted, bool dialled);
  void announce_cluster(Channel& channel);
  void close(std::shared_ptr<Link>& link);
  void disconnect(Channel& channel);
  void report_reset(Channel& channel);
  void drop_if_foreign(Peer& peer);

  void on_frame(Link& link, frames::Header header, std::string_view body) override;
  void on_broken(Link& link, const Error& cause) override;

  IoThreads& io_;
  EventLoop& loop_;
  const Limits& limits_;
  const NodeId self_;
  const std::string address_;
  const std::uint64_t run_;
  ClusterId cluster_;
  Receiver* receiver_ = nullptr;
  std::unique_ptr<Listener> listener_;
  Greeter greeter_;

  std::map<NodeId, Peer> peers_;
  std::set<NodeId> of_other_wire_version_;
  std::vector<Flushes> flushes_;  // By lane.
  Instant quiet_until_;           // Refusals are logged once a second at most.
  std::array<LaneMetrics, kLanes> metrics_{};
  prometheus::Counter& refusals_;
  const Release release_;
  const std::function<void(const Error&)> on_other_level_;
  Level level_ = 0;
};

}  // namespace th
