#pragma once

#include "base/limits.h"
#include "catalog/commands.h"
#include "cluster/placement/load_model.h"

namespace th::cluster {

// One look at whether other leaders would be better. It may take a tenth of a second, and so belongs on a pool.
struct LeaderReview {
  std::shared_ptr<const Catalog> catalog;
  Loads loads;
  bool measured = false;
  double least_load = 0;               // A busiest host below this is in no need.
  double extra_gain = 0;               // To be shown, as earlier reviews have moved leaders lately.
  std::vector<NodeId> able;            // Those that answer and keep up.
  std::map<PartitionId, NodeId> held;  // These stay with these leaders.

  // Empty unless the busiest host would gain clearly, or a heavy partition would get a standby.
  Moves run() const;
};

// Decides, window by window, when the catalog's leader looks for better leaders, and what it goes by: the calls' work
// once there has been enough of it, and until then the rows stored. It does no IO.
class LeaderPlanner {
 public:
  explicit LeaderPlanner(const Limits& limits) : limits_(&limits) {}

  // Takes a window's samples.
  std::optional<LeaderReview> observe(const std::shared_ptr<const Catalog>& catalog, const Samples& samples,
                                      const std::vector<NodeId>& slow, Instant now);
  // A review's moves were adopted.
  void moved(Instant now);

  // For a plan that moves replicas. Empty while partitions cannot be told apart.
  std::optional<Loads> loads() const;
  const std::vector<std::uint64_t>& stored_bytes() const { return stored_bytes_; }

 private:
  bool note_sizes(const Catalog& catalog, const Samples& samples);
  void note_cold(const Samples& samples);
  bool measured() const;

  const Limits* limits_;
  LoadModel model_;
  std::vector<std::uint64_t> stored_rows_;  // By PartitionId, as are the next two.
  std::vector<std::uint64_t> stored_bytes_;
  std::vector<NodeId> leaders_;
  std::vector<NodeId> able_;
  Instant moved_at_;
  unsigned calm_windows_ = 0;                                        // Since a leader or an able node last changed.
  std::map<std::pair<PartitionId, NodeId>, unsigned> cold_windows_;  // Of each cold replica, in a row.
  unsigned windows_with_cold_leaders_ = 0;                           // In a row.
  unsigned windows_learnt_ = 0;
  unsigned next_review_at_ = 0;  // Of `windows_learnt_`.
  bool rows_changed_ = false;    // Since the last guess.
};

}  // namespace th::cluster
