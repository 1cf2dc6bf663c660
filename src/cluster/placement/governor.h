#pragma once

#include "catalog/commands.h"
#include "cluster/membership/lease.h"
#include "cluster/membership/liveness.h"
#include "cluster/membership/sweeper.h"
#include "cluster/membership/timekeeper.h"
#include "cluster/placement/leader_notice.h"
#include "cluster/placement/leader_planner.h"
#include "cluster/placement/steward.h"

namespace th::cluster {

// The work of the catalog's leader, in rounds: sweep the nodes, then commit what follows from their answers. It keeps
// nothing that its successor needs. Loop thread only.
class Governor {
 public:
  Governor(Context context, Sweeper& sweeper, const Steward& steward, const Lease& lease);

  // Whether this node leads a group that may just have been rescued, and has yet to look for later copies of the
  // catalog. A change that came first would make reconcile() drop what only those copies have.
  bool may_lack_changes() const;
  // See Liveness::confirms_time().
  std::optional<bool> confirms_time(std::int64_t time_us, std::int64_t since_us) const;

 private:
  bool may_lack_revocations() const;
  void wake();
  void start_round();
  bool overtake(const Catalog& copy);
  bool look_into_strangers(const std::vector<Beat>& beats);
  void sweep();
  void swept(const Catalog& before, const std::vector<Beat>& beats, bool with_samples);
  void weigh(const std::vector<Beat>& beats);
  std::uint64_t total_stored_bytes() const;
  void plan();
  void advance();
  Govern decide(const Catalog& before, const std::vector<Beat>& beats);
  std::vector<std::uint64_t> abandoned_intents();
  std::vector<TableId> lapsed_stages();
  void commit(const CatalogCommand& command);
  void end_round();
  bool plan_due();

  Context context_;
  Sweeper& sweeper_;
  const Steward& steward_;
  const Lease& lease_;
  Liveness liveness_;
  Timekeeper timekeeper_;
  std::uint64_t round_ = 0;
  Duration last_sweep_{};
  LeaderPlanner leader_planner_;
  LeaderNotice notice_;
  std::map<std::uint64_t, Instant> intents_seen_;
  std::map<std::pair<TableId, std::uint64_t>, Instant> renewals_seen_;  // Each stage's latest, by its number.
  Instant sample_at_;
  Term term_;
  Term vetted_term_;   // The last in which a sweep found no later copy.
  Term settled_term_;  // The last in which a sweep found no tokens to end.
  std::vector<std::uint64_t> settled_notes_;
  std::size_t failed_looks_ = 0;     // Into the copies of strangers, in a row.
  bool has_unlogged_doubt_ = false;  // About the time. A successor may be the one to archive that stretch.
  bool in_round_ = false;
  bool woken_ = false;
  Timer timer_;

  Bytes roster_;                     // What a plan depends on.
  std::uint64_t planned_bytes_ = 0;  // Of all partitions, at the last plan.
  Instant plan_at_;
  bool planning_ = false;
  std::uint64_t plan_serial_ = 0;
  std::deque<Placement> stages_;  // The first is under way, or reached. None without a plan for the present roster.
  Instant stage_lasts_until_;
  Instant governed_at_;
};

}  // namespace th::cluster
