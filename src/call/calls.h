#pragma once

#include "call/call.h"
#include "cluster/cluster.h"

namespace th {

// Where calls enter, on any node: takes each to its coordinator, across failovers. Loop thread only.
class Calls {
 public:
  Calls(Env& env, Bus& bus, Cluster& cluster);

  // Calls `done` by the deadline. The caller has checked that the principal may call the service.
  void call(CallRequest request, Fn<void(CallOutcome)> done);
  // The caller checks that the reader may see it.
  void read(const CallId& id, Done<StoredResult> done);
};

}  // namespace th
