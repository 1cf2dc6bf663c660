#pragma once

#include <map>

#include "sim/testbed.h"

namespace th::sim {

// Takes the hosts' time as other tenants did on a fleet of 300 virtual machines: a little of each, and half or more of
// one in twenty, in spells that move on. In one spell the host is stopped again and again, and in the next it only runs
// more slowly. The hosts must have cores.
class Theft {
 public:
  // It ends at that time of the world, and must live until then.
  // The share `clumped` of the spells strike within two ids of another.
  Theft(Testbed& bed, std::vector<NodeId> hosts, Duration until, fake::Random& spell_dice, fake::Random& stop_dice,
        double clumped);

  // Among hundreds of hosts, some one is also stopped for 100 to 300 ms a few times a second.
  void add_long_stops();

 private:
  struct Stops {
    double share = 0;  // Of the time.
    Duration longest;
  };
  static constexpr Stops kUsual{0.07, 20ms};

  NodeId pick_victim();
  void begin_spell();
  void stop_soon(NodeId host);
  void stop(NodeId host, Duration time, Task then);
  bool has_ended() const { return bed_.world().elapsed() >= until_; }

  Testbed& bed_;
  const std::vector<NodeId> hosts_;
  const Duration until_;
  fake::Random& spell_dice_;
  fake::Random& stop_dice_;
  const double clumped_;
  std::map<NodeId, Stops> spells_;
  std::map<NodeId, unsigned> stops_;  // Under way.
  unsigned begun_ = 0;
};

}  // namespace th::sim
