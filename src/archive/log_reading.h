#pragma once

// Reads the logs of many groups up to one epoch, from their leaders. Loop thread only.
//
// A leader first moves its clock past the epoch and passes a fence, and then gives what is committed. An earlier entry
// may still commit afterwards, but then only nodes that are past the epoch learn of it, so nothing in the cut rests on
// it.

#include "archive/format.h"
#include "cluster/cluster.h"

namespace th::archive {

// What the archive needs of its node.
struct Context {
  Env& env;
  Bus& bus;
  Replicas& replicas;
  Cluster& cluster;
};

struct Reading {
  std::vector<Result<LogPage>> pages;  // One for each cursor. Code::expired if the log has been cut there.
  std::vector<Point> clocks;           // Of the leaders that answered.
  std::int64_t took_us = 0;

  // For an epoch of this node's during the reading. Some leader must have answered.
  Point point_at(Epoch epoch) const;
};

void read_logs(Context context, const std::vector<LogCursor>& cursors, Epoch through, Fn<void(Reading)> done);

// For a backup: a point that follows all that any group has committed so far.
void find_present(Context context, Done<Point> done);

// Every node calls it once.
void serve_logs(Context context);

}  // namespace th::archive
