#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/level.h"
#include "base/types.h"

namespace th {

// Each lane to a peer is its own connection, so one kind of traffic never waits behind another.
enum class Lane : std::uint8_t { consensus, calls, bulk };

// Messages between authenticated nodes. Loop thread only.
//
// Delivery is best effort: a message may be lost, and around a reconnection delayed, reordered or repeated. What is
// sent to one peer in one turn of the loop leaves in one write. A node may send to itself.
class Network {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void on_message(NodeId from, std::string_view message) = 0;
    // A connection broke, could not be made, or dropped messages because its queue was full. Never called from
    // inside send().
    virtual void on_reset(NodeId peer, Lane lane) = 0;
  };

  virtual ~Network() = default;

  virtual void listen(Receiver& receiver) = 0;
  virtual void send(NodeId to, Lane lane, Bytes message) = 0;

  // Addresses ("host:port") are also learned from every peer that connects.
  virtual void set_address(NodeId node, const std::string& address) = 0;
  // The addresses that a seed's name stands for, in the same order on every node. None if it cannot be looked up.
  virtual void resolve(const std::string& address, Fn<void(std::vector<std::string>)> done) { done({address}); }
  // Connects to a seed and learns which node is there. Reports none on failure.
  virtual void identify(const std::string& address, Fn<void(NodeId)> done) = 0;
  // Whether another process answers at the address under this node's id. Only a real network can have one.
  virtual void find_twin(const std::string& /*address*/, Fn<void(bool)> done) { done(false); }
  // Once set, peers that belong to another cluster are refused. Peers that belong to none yet are let in.
  virtual void set_cluster(ClusterId cluster) = 0;
  // Once set, peers whose programs are too old for it are refused. Only a real network meets other programs.
  virtual void set_level(Level /*level*/) {}
};

}  // namespace th
