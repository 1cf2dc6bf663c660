#pragma once

#include <functional>

#include "cluster/placement/heat_keeper.h"
#include "cluster/placement/lender.h"
#include "cluster/placement/mover.h"
#include "cluster/placement/reclaimer.h"

namespace th::cluster {

// This node's own part in the catalog's plans: it answers sweeps, decides whether the node should lead, and runs the
// Mover, Reclaimer and Lender. Loop thread only.
class Steward {
 public:
  Steward(Context context, Refresher& refresher, LoadMeter& meter, bool was_stopped);

  Beat hear(const News& news);
  // Null unless the catalog's leader was heard lately, and so the copy of the catalog is recent.
  const Bulletin* bulletin() const;

  // Whether groups may have gone on after a declaration of loss that the catalog has yet to record.
  bool is_ahead_of_losses() const { return !declared_lost_.empty(); }

  bool slow() const;
  // Whether the rows that calls read before a restart are loaded, and it could lead any of its replicas.
  bool warm() { return !heat_keeper_.rewarm() && !cold_ && !reclaimer_.preparing(); }
  // Whether it is a voter that has caught up in every group that is placed here, but for those that are moving.
  bool holds_its_groups() const;
  // Whether no moving group lacks the replica that it had here. A group that is moving away is not copied back to a new
  // disk, so it is whole again only once it has arrived.
  bool is_missed_nowhere() const;
  // Whether this node has had all that it needs to serve. It stays true, so that an election does not take the node out
  // of a load balancer.
  bool has_caught_up();
  bool is_back() { return reclaimer_.is_back(); }
  void set_loading(bool loading) { loading_ = loading; }
  void set_stocked(bool stocked) { stocked_ = stocked; }
  Stock stock() const { return stock_ ? stock_() : Stock(); }
  void on_stocktaking(std::function<Stock()> take) { stock_ = std::move(take); }
  bool leaving() const { return leaving_; }
  void set_warm(bool warm);
  void on_coming_partitions(Reclaimer::Preparer preparer) { reclaimer_.set_preparer(std::move(preparer)); }
  void on_warmth(Fn<bool(PartitionId)> is_warm) { caches_.push_back({std::move(is_warm)}); }
  // Whether some replica here has not been warm since it came, or since the node started. One that a new kind of call
  // leaves cold does not count, as its leader is no warmer.
  bool cold() const { return cold_; }
  void step_aside(Task done);

 private:
  bool is_warm(GroupId partition);
  HostSample take_sample();
  void tick();
  void probe_log();
  void follow_rebuild();
  void update_willing();
  void update_cold();
  void update_lost();
  void compare_clocks(const Bulletin& bulletin, std::int64_t wall_us);
  std::int64_t clock_error_us(const Bulletin& bulletin, std::int64_t wall_us) const;
  void check_strays();
  std::size_t leaderships_to_hand_over() const;
  void await_handover(std::size_t fewest, Instant deadline, Task done);

  Context context_;
  LoadMeter& meter_;
  Mover mover_;
  Warmer warmer_;
  HeatKeeper heat_keeper_;
  Reclaimer reclaimer_;
  Lender lender_;
  std::function<Stock()> stock_;
  std::optional<Bulletin> bulletin_;
  Instant bulletin_at_;
  std::int64_t shown_us_ = 0;                // The time of day in the beat that answered it.
  std::optional<Duration> agreed_lead_;      // Of the last agreed time of day over the monotonic clock.
  std::map<Member, Instant> declared_lost_;  // Heard of, and not yet in the catalog.
  std::set<Member> doubted_;  // Declared while a replica here was in doubt. A repeated command must learn that too.
  // What each open request declares lost, and when it last said so.
  std::map<std::vector<Member>, Instant> declarations_;

  // A node that starts on an empty disk leads nothing while it is copying the groups that it had before.
  enum class Disk : std::uint8_t { empty, rebuilding, whole };
  Disk disk_ = context_.replicas.groups().empty() ? Disk::empty : Disk::whole;
  // Each need only have been warm once, as they are seldom all so at one moment.
  struct Cache {
    Fn<bool(PartitionId)> is_warm;
    std::map<GroupId, Instant> cold_until;  // At the latest.
  };
  std::vector<Cache> caches_;
  bool cold_ = false;
  bool warm_ = true;
  bool loading_ = false;
  bool stocked_ = true;
  std::optional<Instant> warm_by_;  // One wait for all kinds of warming, since calls can starve each of them.
  bool caught_up_ = false;
  bool leaving_ = false;
  bool willing_ = true;

  // Moving averages.
  Duration loop_lag_{0};
  Duration log_lag_{0};
  Duration work_a_tick_{0};
  Duration worked_;
  bool probing_ = false;
  Timer timer_;
};

}  // namespace th::cluster
