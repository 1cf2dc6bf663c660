#pragma once

#include "catalog/commands.h"
#include "cluster/cluster.h"

namespace th {

class PartitionVersion;

// A change of a table reaches each partition once, but after `declare-lost` a partition may go on from a replica that
// had missed it, and so may the catalog. So from then on, the partitions that this node leads are compared with the
// catalog, and whichever is behind is told. A forgotten swap is looked for in any case. Loop thread only.
//
// Neither a copy of the catalog nor a replica need be current for that. A PutTable that is not needed changes nothing,
// and whether a table is dropped is left to the catalog's group.
class TableKeeper {
 public:
  // Every partition group of `replicas` has a Partition as its machine.
  TableKeeper(Env& env, Replicas& replicas, Cluster& cluster);

 private:
  void sweep();
  // Tells the partition of the tables that it lacks, and notes those that it should not have.
  void compare(GroupId group);
  // Says whether the partition has made a swap that the catalog does not have.
  bool note_swaps(const PartitionVersion& stored);

  Env& env_;
  Replicas& replicas_;
  Cluster& cluster_;
  Timer timer_;
  std::map<TableId, RepeatDrop> strays_;
  std::map<TableId, RecallTable> recalls_;
  std::map<TableId, RecallSwap> swaps_;
};

}  // namespace th
