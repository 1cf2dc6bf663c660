#pragma once

#include "base/metrics.h"
#include "cluster/cluster.h"
#include "shard/sums/menu_file.h"
#include "shard/sums/menu_planner.h"
#include "shard/sums/menu_protocol.h"

namespace th::sums {

// This node's copy of the menu. The catalog's leader decides, from the uses that the nodes report, and tells them of
// each new edition. Any node fetches an edition that is later than its own, the deciding node too. So a leader with an
// old copy or none goes on from the best one that any node has. Loop thread only, but for menu().
class MenuCopy {
 public:
  // Blocks while it reads the copy of the last run.
  MenuCopy(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Demand& demand);

  // Never null. Safe from any thread.
  std::shared_ptr<const Menu> menu() const;
  void on_change(Task listener) { listeners_.push_back(std::move(listener)); }

  // Asks for items that no call has wanted yet, as those of a coming deploy.
  void propose(std::vector<Use> wanted);
  // Whether the copy has been compared with the deciding node's, and takes account of all that this node has wanted.
  bool is_settled() const;

  bool decides() const;
  // On the node that decides. False if it is not taken.
  bool set_watched(Watched watched);
  // Whether the keys must be found in live rows again, in order to be stored.
  bool is_due_for_audit(const Watched& watched) const { return watched.audited <= file_.outdated(); }

  // Takes the filters' values and the keys off the disk. Each item returns there once it has been asked for again.
  void purge(Done<> done);

 private:
  bool is_on() const;
  void tick();
  void report_soon(Duration delay);
  void report();
  Result<Menu::Edition> take_report(ReportUses report);
  MenuPlanner& planner();
  void publish();
  void fetch(std::optional<NodeId> source);
  MenuContent content_for(const FetchMenu& request) const;
  void adopt(std::shared_ptr<const Menu> menu);
  void watch_partitions();
  void store();

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  Cluster& cluster_;
  Demand& demand_;
  MenuFile file_;
  mutable std::mutex mutex_;  // For the next, which only the loop changes.
  std::shared_ptr<const Menu> menu_;
  std::vector<Task> listeners_;
  std::optional<bool> has_partitions_;  // Without any it has no sums, and stores no menu.
  Timer next_watch_;

  std::optional<Menu::Edition> latest_;  // Of the deciding node, as last heard.
  bool fetching_ = false;

  std::vector<Use> unreported_;
  Epoch counted_since_;
  bool reports_listed_ = true;  // In the next report.
  bool reporting_ = false;
  bool report_due_ = false;
  Timer next_report_;
  Timer next_tick_;

  std::optional<MenuPlanner> planner_;  // While it decides.
  Timer next_announcement_;
  prometheus::Gauge& items_gauge_;
};

}  // namespace th::sums
