#pragma once

#include "base/limits.h"
#include "partition/partition.h"
#include "shard/run/spare_time.h"
#include "shard/sums/keeper_ahead.h"
#include "shard/sums/keeper_room.h"
#include "shard/sums/menu_copy.h"
#include "shard/sums/shelf.h"

namespace th::sums {

// Work that no call has caused. It shares the workers as one flow of the last principal.
inline constexpr FlowId kKeeperFlow{UINT64_MAX - 2};

// Has the sums of the menu made in every replica of this node, leader or follower, brought up to date and removed. It
// works in steps of some milliseconds, so a call never waits for more than one. Sums only save time, so no failure here
// matters but that of a purge. Loop thread only.
class Keeper {
 public:
  struct Parts {
    Env& env;
    Replicas& replicas;
    Cluster& cluster;
    Artifacts& artifacts;
    Scheduler& scheduler;
    Shelf& shelf;
    Demand& demand;
    MenuCopy& menus;
    Ahead& ahead;
  };

  // Blocks while it lists the stored sums.
  explicit Keeper(Parts parts);

  // Whether the replica has made or opened the sums of all families. A few new blocks may lack them.
  bool is_warm(PartitionId partition) const;
  // Whether the led replicas are warm for all that this node has wanted on the menu, and whose artifact it had loaded
  // by then.
  bool is_ready(Instant loaded_by) const;
  // Call it again and again with the partitions that this node is about to lead. Returns whether to wait.
  bool prepare_to_lead(std::span<const PartitionId> partitions);
  // Succeeds once no file holds the menu, or sums of a block that the replicas have dropped by now. Those of its
  // successor are made first, unless that fails or takes long.
  void purge(Done<> done);

  // Null unless the node has a sound replica.
  std::shared_ptr<const PartitionVersion> version_of(PartitionId partition) const;

 private:
  using Name = Shelf::Name;

  enum class Pace : std::uint8_t {
    spare,      // In the time that calls leave, one step at a time.
    expensive,  // It may take long, and spares expensive calls their scans. So it shares their threads.
    awaited,    // On any idle worker. Without one it takes a step every now and then.
    lacked,     // Calls scan for want of it, so it gets a principal's share of the workers.
    rushed,     // Many calls do. Some steps then run ahead of calls too, which so keep about a third of the cores.
  };

  // One table of one replica.
  struct Kept {
    std::optional<Instant> caught_up_at;
    bool has_begun = false;  // See may_begin().
    bool is_due = true;
    bool is_running = false;
    bool owes_purge = false;
    Instant next_check;  // It is due then anyway. After a failure it is not before.
    bool has_failed = false;
    bool is_cut = false;                       // It has blocks to refine.
    bool is_slow = false;                      // See TableSums::Progress. Its steps then hold no worker.
    std::optional<std::uint64_t> made_for;     // The signature of the families that it has last finished, or failed to.
    std::weak_ptr<const rows::Layout> layout;  // That it did so for,
    std::vector<std::uint64_t> blocks;         // and the checksums of its blocks, ascending.
    std::uint64_t seen_blocks = 0;             // The Layout::blocks_hash for which the next is known.
    bool is_behind = false;                    // More than a few blocks have come since, as with a copy or a load.
    Room room;
    std::uint64_t turn = 0;  // Of its last step.

    bool is_warm_for(const Families::OfTable& families) const { return made_for == families.signature && !is_behind; }
    void note_made(const Families::OfTable& families, const rows::TableVersion& table);
    void note_blocks(const rows::Layout& now, std::uint32_t block_rows);
  };

  struct Step;

  void tick();
  void look_at_the_disk();
  void drop_all();
  void compose();
  void look();
  void dispatch();
  void start(Name name, Pace pace);
  void submit(std::shared_ptr<Step> step, Instant goes_on_until);
  void rest_after(Duration took);
  void finish(const Step& step);
  void purge_sums(Done<> done);
  void end_purges();

  unsigned& running(Pace pace) { return running_[std::to_underlying(pace)]; }
  unsigned on_workers() { return running(Pace::awaited) + running(Pace::lacked); }
  bool is_on() const { return env_.limits.partial_cache_bytes > 0; }
  bool is_composed() const;
  bool is_made(TableId table) const;
  bool is_calm() const;
  bool is_rushing() const;
  bool leads(PartitionId partition) const { return replicas_.leads(group_of(partition)); }
  std::vector<PartitionId> held_partitions() const;
  const Families::OfTable* families_of(TableId table) const;
  bool may_begin(PartitionId partition, Kept& kept) const;
  bool may_start(Name name, const Kept& kept) const;
  Pace pace_of(Name name, const Kept& kept) const;

  Env& env_;
  Replicas& replicas_;
  Cluster& cluster_;
  Artifacts& artifacts_;
  Scheduler& scheduler_;
  Shelf& shelf_;
  Demand& demand_;
  MenuCopy& menus_;
  Ahead& ahead_;
  SpareTime spare_{env_, scheduler_};

  std::shared_ptr<const Families> families_;  // Null until the artifacts of the last run's menu are loaded.
  bool composing_ = false;
  Instant composed_at_;  // When their artifacts were looked up.
  Instant changed_at_;
  bool has_settled_ = false;  // Until then, a table without families may only be missing from an old menu.

  std::map<Name, Kept> kept_;
  std::map<PartitionId, Instant> coming_;  // Since when.
  Instant stepped_at_;
  Duration seen_busy_{};
  Instant calls_seen_at_ = Instant::min();
  Instant followers_rest_until_;
  std::uint64_t last_turn_ = 0;
  std::array<unsigned, std::to_underlying(Pace::rushed) + 1> running_{};  // Steps, by their pace.

  std::vector<Done<>> purges_;
  Instant purge_hurries_from_;
  unsigned purging_ = 0;  // Steps under way.
  Result<> purge_outcome_;

  const Instant started_ = env_.loop.now();
  bool is_idle_ = false;  // The next tick is a slow one.
  Timer next_tick_;
  Timer next_dispatch_;
  Timer next_look_at_the_disk_{env_.loop};
  prometheus::Counter& steps_;
  prometheus::Counter& failures_;
  prometheus::Gauge& cold_gauge_;
  prometheus::Gauge& files_gauge_;
};

}  // namespace th::sums
