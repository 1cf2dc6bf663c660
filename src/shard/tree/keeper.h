#pragma once

#include "deploy/artifacts.h"
#include "shard/tree/slicer.h"

namespace th::slices {

// Keeps the trees of the standing families made and on disk, in every replica of this node, so that no failover or
// restart finds them missing. It hurries before the node leads a partition, and before a deploy or a swap. Slices only
// save time, so no failure here matters but that of a purge. Loop thread only.
class Keeper {
 public:
  // Blocks while it reads the recipes of the last run.
  Keeper(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Slicer& slicer);

  // Whether the replica has made or loaded the slices of all the families that this node knows to be standing.
  bool is_warm(PartitionId partition) const;

  // Call it again and again with the partitions that this node is about to lead. Returns whether to wait.
  bool prepare_to_lead(std::span<const PartitionId> partitions);
  // Another node leads each of these, and a third is to take it over. While memory is short, their slices are kept on
  // the disk alone, and brought up to date every ten minutes. They ascend.
  void set_distant(std::vector<PartitionId> partitions) { distant_ = std::move(partitions); }
  // The table or stage has been dropped, so its families take no more room from others.
  void forget_table(TableId table);
  // These two answer PrepareSwap and ForgetSlices.
  bool prepare_swap(const PrepareSwap& swap);
  void forget(Done<bool> done);

 private:
  struct Preparation {
    Instant began;
    bool done = false;
  };

  void prepare_successor(const Digest& live, const Digest& next, Artifacts::Prepared done);

  std::vector<PartitionId> held_partitions() const;
  std::vector<PartitionId> led_partitions() const;
  bool leads(PartitionId partition) const;
  bool leads_any() const;
  std::vector<Recipe> recipes() const;
  void build(std::vector<Recipe> recipes, std::vector<PartitionId> partitions, Builder::Pace pace, Task done);
  void warm(const std::vector<PartitionId>& partitions, Builder::Pace pace, Task done);
  void ask_for_recipes(PartitionId partition, Task done);
  bool is_distant(PartitionId partition) const;
  bool rests_on_disk(PartitionId partition) const;
  void hurry(PartitionId partition);
  void save(PartitionId partition, Task done);
  bool lacks_artifact(const Recipe& recipe) const;
  void start_round();
  void continue_round(std::vector<PartitionId> partitions);
  bool save_recipes();  // Returns whether there are any.
  void end_round();
  void write(Bytes recipes, Done<> done);

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  Artifacts& artifacts_;
  Slicer& slicer_;
  Shelf& shelf_;

  std::vector<Recipe> inherited_;  // From the last run or a peer, until their families are standing here.
  std::map<PartitionId, std::shared_ptr<Preparation>> coming_;
  std::map<TableId, std::shared_ptr<Preparation>> stages_;
  std::map<PartitionId, std::uint64_t> warm_for_;  // The last Families::edition() that each was built for.
  std::vector<PartitionId> distant_;
  std::map<PartitionId, Instant> unloaded_until_;
  std::set<PartitionId> hurried_;
  const Instant started_;
  Bytes saved_;
  bool saving_ = false;
  std::vector<Done<bool>> forgetting_;  // They wait for that.
  Instant learns_from_ = Instant::min();
  bool may_have_files_ = true;
  bool awaits_artifacts_ = false;  // Some inherited recipe lacked its artifact when this round began.
  Timer next_round_;
  prometheus::Counter& rounds_;
  prometheus::Gauge& cold_gauge_;
  prometheus::Gauge& files_gauge_;
};

}  // namespace th::slices
