#pragma once

#include <map>

#include "sim/testbed.h"

namespace th::sim {

// What work costs on a fleet of shared virtual machines, as it was measured on 300. The same work takes 0.73 to 1.6
// times the CPU of the median machine. A message costs what it does with a tunnel. A partition costs half as much again
// away from its preferred leader, and a host pays once for each change of the partitions that it leads.
//
// It charges the simulator's subrequests for as long as it lives, so there is one at a time.
class SharedMachines {
 public:
  // `subrequest` is the CPU of one over four partitions, on the median machine. A host also pays `cold_partition` for
  // each that it takes from another, as it does if their files exceed its memory.
  SharedMachines(Testbed& bed, const std::vector<NodeId>& hosts, Duration subrequest, Duration cold_partition,
                 std::uint64_t seed);
  SharedMachines(const SharedMachines&) = delete;
  ~SharedMachines();

 private:
  struct Machine {
    double slowness = 1;
    std::optional<std::vector<GroupId>> led;
    Duration owed{};   // For the last change of those.
    double price = 1;  // Of the mean partition that it leads.
    Duration priced_at{};
  };

  void update_price(NodeId host, Machine& machine);
  void charge(NodeId host, std::size_t partitions);

  static inline SharedMachines* current = nullptr;

  Testbed& bed_;
  const Duration subrequest_;
  const Duration cold_partition_;
  std::map<NodeId, Machine> machines_;
};

}  // namespace th::sim
