#pragma once

#include <array>
#include <map>
#include <vector>

#include "env/network.h"
#include "fake/random.h"

namespace th::fake {

class World;

struct Packet {
  NodeId from;
  NodeId to;
  Lane lane;
  Bytes bytes;
  bool starts_write = false;  // See Pace::socket_write.
  Duration leaves_after{};    // What its sender's loop has yet to do first.

  // The MessageKind number of a message of wire/bus.h; 0 for a reply.
  std::uint16_t kind() const;
};

enum class Verdict : std::uint8_t { deliver, drop, hold };

// Applies to messages between different nodes.
struct NetConditions {
  Duration least_delay = 100us;
  Duration most_delay = 500us;
  double loss = 0;
  double duplication = 0;
  double reordering = 0;  // The share of messages that leave the order of their lane and come late.
  Duration most_lateness = 100ms;
};

// The network between the hosts of a world. A lane keeps its order unless the conditions say otherwise.
class Net {
 public:
  using Match = Fn<bool(const Packet&)>;

  Net(World& world, std::uint64_t seed) : world_(world), random_(seed) {}

  static std::string address_of(NodeId node);

  NetConditions conditions;
  // If set, a node reaches only peers whose address it was given or that have reached it, as in production.
  bool needs_addresses = false;

  // A cut loses messages in silence, those under way included.
  void cut_one_way(NodeId from, NodeId to);
  void cut(NodeId a, NodeId b);
  // Cuts the node from all hosts that exist now.
  void isolate(NodeId node);
  void heal(NodeId a, NodeId b);
  void heal();
  // Breaks the connections between the two: loses what is under way and tells both ends.
  void reset(NodeId a, NodeId b);

  // Judges each message as it is sent, replacing the last filter. Null removes it.
  void intercept(Fn<Verdict(const Packet&)> filter) { filter_ = std::move(filter); }
  const std::vector<Packet>& held() const { return held_; }
  // Delivers the held messages that match (null: all), in order, even across a cut.
  void release(Match match = nullptr);

  std::uint64_t messages_sent() const { return messages_sent_; }
  std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  friend class Host;
  friend class Process;

  static constexpr std::array kLanes{Lane::consensus, Lane::calls, Lane::bulk};

  struct Connection {
    bool open = false;
    std::uint32_t resets = 0;
    Duration last_arrival{0};
  };
  struct Link {
    bool cut = false;
    std::array<Connection, kLanes.size()> lanes;
    Connection& operator[](Lane lane) { return lanes[static_cast<std::size_t>(lane)]; }
  };

  Link& link(NodeId from, NodeId to) { return links_[from][to]; }
  void send(Packet packet);
  void carry(Packet packet, Link& link);
  void arrive(Packet packet);
  void identify(NodeId from, const std::string& address, Fn<void(NodeId)> done);
  void tell_reset(NodeId node, NodeId peer, Lane lane);
  // The node's process is gone, and its machine says so to everyone who was connected.
  void close_connections(NodeId node);
  Duration delay() { return random_.between(conditions.least_delay, conditions.most_delay); }

  World& world_;
  Random random_;
  std::map<NodeId, std::map<NodeId, Link>> links_;
  Fn<Verdict(const Packet&)> filter_;
  std::vector<Packet> held_;
  std::uint64_t messages_sent_ = 0;
  std::uint64_t bytes_sent_ = 0;
};

}  // namespace th::fake
