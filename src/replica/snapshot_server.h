#pragma once

#include "base/metrics.h"
#include "replica/checkpoints.h"
#include "replica/copy_tails.h"
#include "replica/protocol.h"
#include "replica/purger.h"

namespace th::replica {

// Lets peers read checkpoints of this node's replicas, a few at a time and at a bounded rate. Loop thread only.
class SnapshotServer {
 public:
  SnapshotServer(Env& env, Bus& bus, Groups& groups, const Store& store, Machines& machines, Checkpoints& checkpoints,
                 Purger& purger);

  // Closes the snapshots that their readers have abandoned.
  void tick();

 private:
  struct Loan {
    NodeId reader;
    std::shared_ptr<Replica> replica;
    Offer offer;
    Instant used_at;
  };

  void open(NodeId from, OpenSnapshot request, Done<OpenSnapshot::Reply> done);
  void read(ReadSnapshot request, Done<Bytes> done);
  void close(CloseSnapshot request);

  Env& env_;
  Groups& groups_;
  const Store& store_;
  Machines& machines_;
  Checkpoints& checkpoints_;
  Purger& purger_;
  CopyTails tails_;
  std::map<std::uint64_t, Loan> loans_;
  unsigned preparing_ = 0;
  Instant next_read_at_;
  prometheus::Counter& sent_bytes_;
};

}  // namespace th::replica
