#pragma once

#include "base/metrics.h"
#include "cluster/placement/load_meter.h"
#include "cluster/placement/loans.h"
#include "cluster/placement/reclaimer.h"
#include "cluster/placement/strain.h"

namespace th::cluster {

// Gets calls around this host while it is slow or full, within a second. Every call waits for its last host, and only
// leaders answer. So while cheap orders wait here, the host asks its followers how much room they have, and lends them
// leaders step by step. It recalls those slowly, once it would do as well as the borrower. The catalog knows nothing of
// this, and no promise depends on it. journal/lending.md has the figures. Loop thread only.
class Lender {
 public:
  // `could_lead` says whether this node would serve the partition at about the usual cost, and `was_warm` whether it
  // has done so for all of them since they came.
  Lender(Context context, LoadMeter& meter, Reclaimer& reclaimer, Fn<bool(GroupId)> could_lead, Fn<bool()> was_warm);

 private:
  void on_leader_change(GroupId group, LeaderHint hint);
  bool may_lend() const;
  void look(Instant due);
  void count_homes();
  void weigh();
  double weight_of(GroupId group) const;
  double led_weight() const;
  Duration tolerated_wait() const;
  std::int64_t inherited() const;
  Room room_for(const std::vector<GroupId>& groups);
  void ask(const std::map<NodeId, AskRoom>& questions, Fn<void(std::map<NodeId, Room>)> done);
  void seek_borrowers();
  void lend(const std::map<GroupId, NodeId>& loans);
  void note_loan(GroupId group);
  void offer_to_take_back();
  void take_back(const std::map<NodeId, Room>& borrowers);
  void relieve_stand_ins();

  Context context_;
  LoadMeter& meter_;
  Reclaimer& reclaimer_;
  Fn<bool(GroupId)> could_lead_;
  Fn<bool()> was_warm_;
  Strain strain_;
  std::map<GroupId, Instant> led_;       // Partitions, and since when.
  std::map<NodeId, std::size_t> homes_;  // How many partitions the catalog gives to each.
  std::map<GroupId, double> weights_;    // Those that were measured here.
  Instant looked_at_;
  LoadMeter::Times times_;  // As of then.
  Instant weighed_at_;
  bool asking_ = false;
  Instant next_loan_at_;
  Instant lent_at_;
  Instant settled_at_;
  Instant cached_at_;
  Instant next_offer_at_;
  Instant next_recall_at_;  // While calls go on.
  std::optional<Instant> recalled_at_;
  int patience_ = 1;  // Times the least length of a loan.
  prometheus::Counter& loans_;
  prometheus::Gauge& wait_gauge_;
  prometheus::Gauge& busy_gauge_;
  Timer timer_;
};

}  // namespace th::cluster
