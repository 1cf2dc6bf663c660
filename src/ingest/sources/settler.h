#pragma once

#include "cluster/cluster.h"
#include "partition/commands.h"

namespace th {

// Tells all partitions which loads have ended, so that they may forget which of those rows they took. It gathers the
// loads of a `write_id_tick` into one entry. One that is lost only leaves a note of some 50 bytes. Loop thread only.
class Settler {
 public:
  Settler(Env& env, Cluster& cluster) : env_(env), cluster_(cluster), timer_(env.loop) {}

  // The record's position has moved.
  void note(TableId table, const SourceRecord& record);

 private:
  void send();

  Env& env_;
  Cluster& cluster_;
  std::vector<SettleSources::Source> ended_;
  Timer timer_;
};

}  // namespace th
