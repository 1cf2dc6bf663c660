#pragma once

#include <deque>

#include "shard/run/order_run.h"

namespace prometheus {
class Counter;
}

namespace th {

// Asks a host for the jobs that it has run lately.
struct AskRecentJobs {
  static constexpr MessageKind kKind{304, Lane::bulk};
  using Reply = std::vector<Bytes>;
};

// Before a planned change of leaders, a host runs the latest jobs without keys again, over the partitions that it is
// about to lead, and throws the results away. Table copies, their partials, small slices and pages all belong to a
// whole set of partitions. Dry runs make all that by the usual ways, so the first real orders cost what later ones do.
//
// They run one at a time with rests in between, and go on until the change, so that nothing they made goes stale.
// No failure here matters. Loop thread only.
class DryRuns {
 public:
  // Runs an encoded Job over those partitions, and gives the workers' time.
  using Runner = Fn<void(const Bytes& job, const std::vector<PartitionId>& partitions, Fn<void(Duration)> done)>;
  DryRuns(Env& env, Bus& bus, Runner runner);

  // Of a real order that has no keys and a `row` stage.
  void note(const Bytes& job);
  // Forgets the jobs so far, which would bring back the habits that a purge has ended.
  void forget();
  // Call it several times a second with all that this host is about to lead. It asks `teacher` for jobs if it has none
  // of its own. Returns whether the change should wait for it.
  bool prepare(std::vector<PartitionId> partitions, NodeId teacher);

 private:
  std::vector<Bytes> recent_jobs() const;
  void begin_pass();
  void run_next();

  Env& env_;
  Bus& bus_;
  Runner runner_;
  std::deque<std::pair<Instant, Bytes>> noted_;
  std::vector<PartitionId> partitions_;
  NodeId teacher_;
  Instant wanted_until_;
  Instant deaf_until_;
  std::vector<Bytes> pass_;  // What is left of it, to be run from the back.
  bool running_ = false;
  bool warm_ = false;  // A whole pass has ended for these partitions.
  Timer rest_;
  prometheus::Counter& runs_;
};

}  // namespace th
