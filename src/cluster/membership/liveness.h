#pragma once

#include "base/limits.h"
#include "catalog/commands.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {

// What the catalog's leader concludes from its sweeps: who is away, who is slow, and what time it is. It does no IO.
class Liveness {
 public:
  explicit Liveness(const Limits& limits) : limits_(limits) {}

  // The clocks were read `age` ago.
  void observe(const Catalog& catalog, const std::vector<Beat>& beats, Instant now, Duration age = {});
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
  // Whether the clocks of more than half of the nodes showed that time.
  bool most_agree() const { return most_agree_; }
  // Whether `time_us` is known to be the time of day, and no sweep since `since_us` has left that in doubt. Nothing
  // before the first sweep.
  std::optional<bool> confirms_time(std::int64_t time_us, std::int64_t since_us, Instant now) const;
  // Whether the last sweep was the first in a row to leave the time in doubt.
  bool begins_doubt() const { return dating_ && dating_->begins_doubt; }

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

  // What the last sweep that heard a clock has shown of the time of day.
  struct Dating {
    std::optional<std::int64_t> known_us;
    Instant at;
    std::int64_t known_since_us = INT64_MIN;
    bool begins_doubt = false;
  };

  // Returns the time of day, if that is known.
  std::optional<std::int64_t> judge_time(const Catalog& catalog, const std::vector<Beat>& beats);
  void judge_lag(const std::vector<Beat>& beats);

  const Limits& limits_;
  std::map<NodeId, Record> records_;
  std::optional<std::int64_t> wall_us_;
  std::optional<std::int64_t> agreed_us_;
  bool most_agree_ = false;
  std::optional<Dating> dating_;
};

}  // namespace th::cluster
