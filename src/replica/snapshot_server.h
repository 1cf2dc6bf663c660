#pragma once

#include "base/metrics.h"
#include "replica/checkpoints.h"
#include "replica/copy_tails.h"
#include "replica/protocol.h"

namespace th::replica {

// Lets peers read checkpoints of this node's replicas, a few at a time and at a bounded rate. Loop thread only.
//
// A reader is a node that copies a replica, or a backup, through whichever node. It has one snapshot of a group at a
// time, and a request that it repeats waits for the one that is being made. Nodes and backups have places of their own.
class SnapshotServer {
 public:
  SnapshotServer(Env& env, Bus& bus, Groups& groups, const Store& store, Machines& machines, Checkpoints& checkpoints);

  // Closes the snapshots that their readers have abandoned.
  void tick();

 private:
  struct Reader {
    NodeId node;  // None for a backup.
    std::uint64_t backup = 0;
    GroupId group;
    auto operator<=>(const Reader&) const = default;
  };
  struct Request {
    OpenSnapshot asked;
    Done<OpenSnapshot::Reply> done;
  };
  struct Loan {
    Reader reader;
    std::shared_ptr<Replica> replica;
    Offer offer;
    Bytes holding;  // For which it was made.
    Instant used_at;
    bool read = false;
  };

  void open(NodeId from, OpenSnapshot request, Done<OpenSnapshot::Reply> done);
  bool has_place_for(const Reader& reader) const;
  void prepare(const Reader& reader, Replica& replica);
  void answer(const Reader& reader, const Result<std::uint64_t>& handle);
  OpenSnapshot::Reply describe(std::uint64_t handle) const;
  void read(ReadSnapshot request, Done<Bytes> done);
  void close(CloseSnapshot request);

  Env& env_;
  Groups& groups_;
  const Store& store_;
  Machines& machines_;
  Checkpoints& checkpoints_;
  CopyTails tails_;
  std::map<std::uint64_t, Loan> loans_;
  std::map<Reader, Request> preparing_;  // With each reader's latest request.
  Instant next_read_at_;
  prometheus::Counter& sent_bytes_;
};

}  // namespace th::replica
