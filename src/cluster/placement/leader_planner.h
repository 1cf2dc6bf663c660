#pragma once

#include "base/limits.h"
#include "catalog/commands.h"
#include "catalog/leader_balancer.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {

using Samples = std::map<NodeId, HostSample>;

// The work that partitions with these rows are expected to cause.
Loads guess_loads(const std::vector<std::uint64_t>& stored_rows);

// One look at whether other preferred leaders would be better. It may take a tenth of a second, and so belongs on a
// pool.
struct LeaderReview {
  std::shared_ptr<const Catalog> catalog;
  Loads loads;
  std::vector<NodeId> able;  // Those that answer and keep up.

  // Empty unless the busiest host would gain clearly, or a heavy partition would get a standby.
  Moves run() const;
};

// Decides, window by window, when the catalog's leader looks for better preferred leaders. It goes by the rows stored,
// which change slowly and are the same on any machine. What changes quickly is the Lender's. It does no IO.
class LeaderPlanner {
 public:
  explicit LeaderPlanner(const Limits& limits) : limits_(&limits) {}

  // Takes a window's samples.
  std::optional<LeaderReview> observe(const std::shared_ptr<const Catalog>& catalog, const Samples& samples,
                                      const std::vector<NodeId>& slow);

  // For a plan that moves replicas. Empty while partitions cannot be told apart.
  std::optional<Loads> loads() const;
  const std::vector<std::uint64_t>& stored_bytes() const { return stored_bytes_; }

 private:
  bool note_sizes(const Catalog& catalog, const Samples& samples);
  void note_cold(const Samples& samples);

  const Limits* limits_;
  std::vector<std::uint64_t> stored_rows_;  // By PartitionId, as are the next two.
  std::vector<std::uint64_t> stored_bytes_;
  std::vector<std::uint64_t> reviewed_rows_;
  std::vector<NodeId> able_;
  std::map<std::pair<PartitionId, NodeId>, unsigned> cold_windows_;  // Of each cold replica, in a row.
};

}  // namespace th::cluster
