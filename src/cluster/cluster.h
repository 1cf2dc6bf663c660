#pragma once

#include <functional>
#include <map>
#include <memory>

#include "catalog/changes.h"
#include "cluster/placement/load_meter.h"
#include "cluster/routing/options.h"
#include "cluster/routing/report.h"
#include "cluster/routing/router.h"
#include "replica/replicas.h"

namespace th {

// The state machine of kCatalogGroup.
std::shared_ptr<StateMachine> make_catalog_machine(Env& env, const std::string& folder);

// This node's membership of the cluster: forming and joining it, a copy of the catalog, and keeping replicas and
// leaders where the catalog wants them. Loop thread only, though a Catalog may be handed to any.
class Cluster {
 public:
  // Blocks while it reads the stored copy of the catalog. Never waits for another node.
  static Result<std::unique_ptr<Cluster>> open(Env& env, Bus& bus, Replicas& replicas, ClusterOptions options);
  ~Cluster();

  // Succeeds once every founder has stored the genesis. Repeating it, on any node, finishes a formation that was cut
  // short; with other settings it is Code::conflict.
  void form(const Formation& formation, Done<> done);

  // Never null.
  const std::shared_ptr<const Catalog>& catalog() const;
  void on_catalog(Task listener);
  // A standby has all that its primary had acknowledged by this time, if one goes by this copy of the catalog.
  std::int64_t standby_time_us() const;
  // That holds from this version of the catalog on.
  void note_standby_time(std::uint64_t version, std::int64_t time_us);
  // Brings the copy up to all that was committed before now, for a name or token that it lacks. Concurrent refreshes
  // share their work. Fails with a retryable error after `timeout`.
  void refresh(Duration timeout, Done<> done);
  // For a table that a partition has dropped, and that a fresh copy still lists: a rescue has made the catalog forget
  // a swap or a drop. The partitions soon remind it of a swap, so for a few sweeps this gives a retryable error.
  Result<> await_recall(TableId table);
  // Brings the copy up to a version that exists, from any node that has it.
  void catch_up(std::uint64_t version, Duration timeout, Done<> done);
  // Succeeds once the change is committed and has reached the reachable nodes, this one included, and names the others.
  // A change of a table is then in every partition's log. After one of a table or a service, no new call can use an
  // earlier catalog. After one that takes a right or token away, no node honours it. It applies at most once, also
  // among all changes under its key, and not after its deadline.
  void change(CatalogChange change, Done<Unheard> done, ChangeOrigin origin = {});
  // The operator's word that the data folder is this node's latest. See Voucher.
  void vouch();

  // Whether the copy is recent enough to honour its tokens.
  bool holds_lease() const;
  // For when the catalog has no leader: takes the newest copy that any node has, and says whether at least half
  // answered.
  void consult(Fn<void(bool)> done);
  // For a node that is dead or removed: takes the copy of a node that holds a lease now, and says whether it found one.
  void stand_in(Fn<void(bool)> done);

  // On the catalog's leader: whether `time_us` is known to be the time of day, and the clocks have left no doubt since
  // `since_us`. Nothing until it has compared them.
  std::optional<bool> confirms_time(std::int64_t time_us, std::int64_t since_us) const;

  Router& router();
  Proposer& proposer();
  LoadMeter& meter();

  // Whether this node has joined, has loaded the services that it can, and its replicas have caught up since it
  // started. False while one of them waits for a repair, and once the node is leaving.
  bool ready() const;
  // Whether this node has lost touch with most of the cluster. It knows within two seconds.
  bool cut_off() const;
  // Whether the live artifacts are loaded. A node avoids leading until they are. Starts as true.
  void set_warm(bool warm);
  // Whether it is still trying to load one, and has not given up. It does not become ready meanwhile.
  void set_loading(bool loading);
  // Whether this node has stored the artifacts that others count on it to keep. It does not become ready before.
  void set_stocked(bool stocked);
  // `take` is asked with every sweep and report. A draining node is not removed while it has what others lack.
  void on_stocktaking(std::function<Stock()> take);
  // `prepare` is told again and again of all that this node will lead after a coming change, and returns whether to
  // wait.
  void on_coming_partitions(Fn<bool(std::span<const PartitionId>)> prepare);
  // `is_warm` says whether this node could lead the partition now at the usual cost.
  void on_warmth(Fn<bool(PartitionId)> is_warm);
  // `fill_in` adds what higher modules know to this node's report.
  void on_inspection(Fn<void(NodeReport&)> fill_in);
  // Hands over every leadership before a stop, and calls `done` within a few seconds.
  void step_aside(Task done);

  // Asks the nodes how they are.
  void report(Fn<void(ClusterReport)> done);

 private:
  struct Parts;
  explicit Cluster(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
  std::int64_t standby_time_us_ = 0;
  std::map<TableId, Instant> missed_since_;
};

}  // namespace th
