#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/contains.h"
#include "base/hash.h"
#include "base/ids.h"

namespace th {

struct GroupReport {
  LeaderHint hint;               // No leader if none is known.
  std::vector<NodeId> replicas;  // The voters, as the leader has them or else the replica that knows most.
  std::vector<NodeId> lagging;   // Silent, far behind, or still learning.
  std::vector<NodeId> awaited;   // Voters that a replica in doubt has not heard from.
  std::uint64_t rows = 0;
  std::uint64_t size_bytes = 0;
  NodeId preferred;          // Who should lead.
  bool counted = false;      // Some replica gave the rows and size. Without a leader they may lack the latest writes.
  std::uint64_t run_us = 0;  // All the time that functions have run over it on its leader's node.
  // The voters that could stand in for any other now: running on their disks, undamaged, and up to date.
  std::vector<NodeId> sound;
  std::vector<NodeId> damaged;     // Voters that cannot read their files.
  std::vector<NodeId> replaced;    // Voters whose nodes now run on other disks.
  std::vector<NodeId> set_aside;   // Nodes whose replica a leader has contradicted.
  std::vector<NodeId> unseeded;    // Nodes whose replica is in doubt until they have seen another node's catalog.
  bool stalled = false;            // The leader has entries that it has not been able to commit or apply for seconds.
  std::vector<NodeId> undeclared;  // Nodes that one declare-lost must name before the group goes on without a majority.
  std::vector<NodeId> unvouched;   // Nodes whose replica waits for the operator's word. See Voucher.

  bool serving() const { return hint.leader && !stalled && !contains(damaged, hint.leader); }
};

// What a node lacks of the artifacts that the catalog lists. Only the catalog's replicas and draining nodes look.
struct Stock {
  bool checked = true;  // False while it has yet to look for some.
  std::vector<Digest> missing;
};

// How the latest calls of one route ended, of those that entered through one node.
struct RecentCalls {
  std::uint32_t count = 0;
  std::map<std::string, std::uint32_t> failures;  // By reason: those that ended with a status of 500 or more.
};

// From the node that keeps the archive.
struct ArchiveReport {
  std::int64_t lag_us = 0;               // At least this, unless it is following.
  bool following = false;                // It has a whole base, and this node has added to its logs.
  std::optional<std::int64_t> from_us;   // The first time that it can be restored to, if it has not lost them all.
  std::optional<std::int64_t> until_us;  // The last that it has reached.
  std::string trouble;                   // What holds it up. May be empty.
  bool encrypted = false;                // Known along with those times.
  Epoch epoch;                           // Through which it is whole, or zero.
  std::string loss;                      // What went missing from it within the last day. May be empty.
  Since<2, std::map<NodeId, std::string>> unfit;  // Why other nodes that may have to keep it could not.
  Since<3, bool> is_undated;                      // Its latest point, as the clocks leave the time in doubt.
  Since<3, bool> is_paused;                       // See archive::Adoption.
};

// A source that `tallyhost follow` reads, from the node that leads the partition of its record.
struct FeedReport {
  std::string table;
  std::string source;
  std::int64_t lag_us = 0;
  bool copying = false;
  std::uint64_t rejected = 0;
};

struct NodeReport {
  NodeId id;
  bool reachable = false;
  bool ready = false;
  std::uint64_t free_bytes = 0;
  bool slow = false;    // It lags behind the others, and so avoids leading.
  bool joined = false;  // The catalog knows its present disk.
  std::int64_t wall_us = 0;
  std::map<std::string, RecentCalls> calls;  // By service and route.
  bool in_touch = false;                     // It reaches most of the cluster, and its copy of the catalog is recent.
  Stock stock;
  std::vector<Digest> unloadable;                  // The native code of live versions that it has failed to load.
  std::optional<std::int64_t> certificate_ends_s;  // Since the Unix epoch.
  std::vector<NodeId> unreached;                   // Running nodes to which it cannot connect.
  bool doubts_results = false;                     // A file of its result store could not be read.
  std::uint64_t reserve_bytes = 0;                 // Its disk_reserve_bytes.
  std::vector<NodeId> of_other_wire_version;       // As it found when it last dialled them.
  bool looping = false;                            // See Restarts.
  std::optional<ArchiveReport> archive;
  std::vector<FeedReport> feeds;
  bool cold = false;                  // It has a replica that it could not lead at the usual cost yet.
  Since<4, std::uint64_t> pooled_us;  // All the time that functions have run over several partitions at once.
};

struct ClusterReport {
  std::vector<NodeReport> nodes;    // Every node of the catalog.
  std::vector<GroupReport> groups;  // By GroupId.
};

}  // namespace th
