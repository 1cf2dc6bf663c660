#pragma once

#include "base/limits.h"
#include "catalog/commands.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {

// What the catalog's leader concludes from its sweeps: who is away, who is slow, and what time it is. It does no IO.
class Liveness {
 public:
  explicit Liveness(const Limits& limits) : limits_(limits) {}

  void observe(const Catalog& catalog, const std::vector<Beat>& beats, Instant now);
  // For a new term, with the nodes that the last leader held to be slow.
  void start_over(const std::vector<NodeId>& slow);

  // Adds the states, silences and rooms that should change.
  void govern(Govern& govern, const Catalog& catalog, Instant now) const;
  std::vector<NodeId> slow() const;
  // Those that the last sweep did not hear.
  std::vector<NodeId> missed() const;
  // The latest time that the clocks of more than half of the nodes have reached. A silent node's has reached
  // none, and a dead one does not count.
  std::optional<std::int64_t> wall_us() const { return wall_us_; }
  // What a right clock showed, if most are right. It is known whenever wall_us() is, which is only a lower bound.
  std::optional<std::int64_t> agreed_us() const { return agreed_us_; }

 private:
  struct Record {
    unsigned missed = 0;  // Sweeps in a row.
    Instant silent_since;
    unsigned lag_score = 0;
    bool slow = false;
    bool heard = false;    // In this term.
    bool looping = false;  // By its latest beat.
    NodeRoom room = NodeRoom::ample;
    unsigned sweeps_with_room = 0;  // In a row, with that much.
  };

  void judge_time(const Catalog& catalog, const std::vector<Beat>& beats);
  void judge_lag(const std::vector<Beat>& beats);

  const Limits& limits_;
  std::map<NodeId, Record> records_;
  std::optional<std::int64_t> wall_us_;
  std::optional<std::int64_t> agreed_us_;
};

}  // namespace th::cluster
