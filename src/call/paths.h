#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "base/limits.h"
#include "catalog/catalog.h"
#include "shard/run/protocol.h"

namespace th {

// Chooses the way from a coordinator to each host. Any choice gives the same answer. A pure state machine.
//
// Hosts are cut into cells of about the square root of their number, zone by zone. In a large cluster, one order goes
// to a relay in each cell, so 1,000 hosts cost the coordinator 32 messages. The members take turns as the relay, of one
// wave each: relaying for longer would starve a small host's own scans. In a cluster of any size, a host that the
// coordinator has just failed to reach is asked through another, since only the link between the two may be at fault.
// That is a follower which is known to reach both, if there is one, and else its cell's relay.
class Paths {
 public:
  // What one node is sent.
  struct Share {
    NodeId node;
    std::uint32_t begin = 0;  // In Split::positions.
    std::uint32_t end = 0;
    std::vector<Leg> legs;   // Empty unless the node is to relay.
    bool is_detour = false;  // The node relays for one host, which has been shunned.
  };
  struct Split {
    std::vector<Share> shares;
    std::vector<std::uint32_t> positions;  // In the targets, share by share.
    std::uint32_t hosts = 0;
    bool lacks_a_relay = false;  // The hosts of a cell are asked one by one, since all of them are shunned.

    std::span<const std::uint32_t> positions_of(const Share& share) const {
      return std::span(positions).first(share.end).subspan(share.begin);
    }
  };
  // A position in a plan's targets, and where that partition's leader is thought to be.
  struct Wanted {
    std::uint32_t position = 0;
    NodeId host;
    NodeId via;  // As in Router::way().
    // Set if the host stands in for this one, and is to get those partitions in an order or leg of their own.
    NodeId in_place_of;
  };
  enum class Prefer : std::uint8_t { relays, direct };

  // `seed` keeps coordinators from choosing the same relays.
  Paths(const Limits& limits, NodeId self, std::uint64_t seed) : limits_(limits), self_(self), seed_(seed) {}

  void follow(const Catalog& catalog);
  Split split(const Targets& targets, std::span<const Wanted> wanted, Prefer prefer, Instant now);

  // If a wave that reaches this many hosts may as well visit all: each cell's relay, and its members.
  std::vector<std::pair<NodeId, std::span<const NodeId>>> tour(std::int64_t reached, Instant now);

  // The same for a wave without relays: every host that is not absent.
  std::vector<NodeId> direct_tour(std::int64_t reached) const;
  // The nodes that are meant to send waves.
  std::int64_t coordinators() const { return coordinators_; }

  // Turns end only here, so that a wave has one relay in each cell.
  void on_wave_sent() { ++turn_; }
  // The node was silent, or its connection broke.
  void shun(NodeId node, Instant now);

 private:
  struct Cell {
    std::uint32_t begin = 0;  // Ranks.
    std::uint32_t end = 0;
    std::uint32_t relay = 0;
    std::uint64_t turn = 0;  // For which the relay was chosen.
  };
  struct Host {
    NodeId id;
    Cell* cell = nullptr;  // Null for a node that the catalog does not expect to lead.
    bool absent = false;
    Instant leads_until;  // An order has lately been for it.
    Instant shunned_until;
    NodeId via;  // As of the last split that was for it.
  };
  struct Ranked {
    NodeId host;
    std::uint32_t rank = 0;
  };

  void cut_cells(std::vector<NodeId> members);
  std::uint32_t rank_of(NodeId node);
  std::uint32_t rank_of(NodeId host, PartitionId led);
  bool is_shunned(NodeId node, Instant now) const;
  NodeId relay_of(Cell& cell, Instant now);

  const Limits& limits_;
  const NodeId self_;
  const std::uint64_t seed_;
  std::vector<NodeId> members_;
  std::int64_t present_ = 0;  // Members that are not absent.
  std::int64_t coordinators_ = 1;
  std::vector<Cell> cells_;
  std::vector<Host> hosts_;  // By rank: the members, then strangers.
  absl::flat_hash_map<NodeId, std::uint32_t> ranks_;
  std::vector<Ranked> last_hosts_;  // By partition, which spares most look-ups in ranks_.
  std::uint64_t turn_ = 1;
  Instant split_at_;  // Of the last split.
};

}  // namespace th
