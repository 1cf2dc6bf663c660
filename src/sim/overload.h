#pragma once

// Offers calls at a rate to one-core hosts behind relays, in a world where work takes CPU.

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace th::sim {

enum class Bottleneck : std::uint8_t { scans, relays, gateways };

struct LoadShape {
  std::uint64_t seed = 1;
  std::uint32_t hosts = 12;
  Bottleneck bottleneck = Bottleneck::scans;
  std::uint32_t gateways = 3;
  // As the fleet of the main job: four partitions a host, no relays, and hosts that lend their leaders.
  bool is_fleet = false;
  // If not zero, a fleet runs on SharedMachines, and a subrequest takes this much CPU.
  Duration subrequest{};
  Duration cold_partition{};  // See SharedMachines.
};

enum class LoadFault : std::uint8_t {
  none,
  host_killed,
  host_paused,
  hand_over,        // Of one partition, to a follower.
  rolling_restart,  // Each host in turn is stopped on request, and the next once it is ready again.
  host_erratic,     // Its scans get a third of their time in every other second.
  theft,            // See sim/theft.h.
  // The same with the long tail of 300 hosts, their waves' gap and their network. Orders cost a quarter, so that calls
  // are slow though nothing is full.
  long_tail,
  clumped_theft,   // Half of the spells strike within two ids of another.
  theft_and_zone,  // One zone's hosts are killed first.
  gateway_paused,
  relay_link_cut,    // Between one gateway and one host.
  gateway_link_cut,  // Between two gateways.
  // One connection stands for over a second, as TCP does after a few losses in a row. The pair's other lanes go on.
  relay_connection_stalled,
  gateway_connection_stalled,
};

// Other calls on the route of the measured ones. They are not counted.
struct Neighbour {
  double rate = 0;
  bool dear = false;  // Each takes every host a quarter of a second, in two pieces.
  bool other_principal = false;
};

// Calls come at `calm` for a while, then in the phases, then at `calm` again. The fault and the neighbour begin with
// the phases. Rates are calls a second.
struct Load {
  struct Phase {
    double rate = 0;
    Duration length;
  };

  double calm = 0;
  std::vector<Phase> phases;
  bool retries = false;  // Of every refusal, at once and through another gateway.
  bool hedges = false;   // A silent call is repeated through another gateway after 400 and 800 ms.
  LoadFault fault = LoadFault::none;
  Neighbour neighbour;
  Duration uncounted{};  // At the start of the phases.
};

struct LoadOutcome {
  std::vector<unsigned> on_time;  // By the second of the phases in which they were due.
  unsigned offered = 0;
  unsigned attempts = 0;
  std::map<std::string, unsigned> misses;  // By reason.
  Duration median{};                       // Of answers.
  Duration p99{};
  Duration refusal_p99{};  // Of each call's first.
  Duration write_p99{};
  Duration recovery{};     // From the end of the phases to the last call that missed.
  unsigned elections = 0;  // And hand-overs.
  unsigned slow = 0;       // Calls that were on time, but took over half of their deadline.

  unsigned missed() const;
  double mean_on_time() const;
};

Result<LoadOutcome> offer(const LoadShape& shape, const Load& load);
// The highest rate with 99.9% on time, within 5%.
double find_goodput(const LoadShape& shape);
std::vector<std::pair<std::string, Load>> load_cases(double goodput);
std::vector<std::pair<std::string, Load>> fleet_cases(double goodput);
std::string describe(const LoadOutcome& outcome, double goodput);

}  // namespace th::sim
