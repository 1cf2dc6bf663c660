#pragma once

#include <map>

#include "base/result.h"
#include "base/types.h"

namespace th::sim {

enum class ZoneFault : std::uint8_t { killed, without_power, cut_off };

// A third of the hosts, and the gateways among them, fail at once. A cut never parts the client from a gateway.
struct ZoneTrial {
  std::uint64_t seed = 1;
  std::uint32_t hosts = 60;
  std::uint32_t lost_gateways = 1;  // One or two, of four.
  ZoneFault fault = ZoneFault::cut_off;
  unsigned calls_per_s = 100;
  bool forces_relays = true;  // By default, so few hosts are asked directly.
  bool is_fleet = false;      // Without relays, and with the waves of 300 hosts.
  Duration cut_lasts = 6s;
  Duration spread{};  // A cut and its end take up to this long to reach each node's links.
};

struct ZoneLoss {
  // Of the calls that were first sent in one second.
  struct Second {
    unsigned missed = 0;
    // Of those first sent to a gateway outside the zone. A miss counts as the deadline.
    Duration median{};
    Duration slowest{};
  };

  Duration until_led{};  // From the fault until every group has a leader that has applied an entry of its own.
  std::map<std::int64_t, Second> seconds;  // Counted from the fault.
};

// Machines and network are like small virtual ones. Calls are wide and run beside writes. The client is the
// benchmark's: it repeats a broken or silent call through another gateway, and counts a refusal as a miss.
Result<ZoneLoss> measure_zone_loss(const ZoneTrial& trial);

}  // namespace th::sim
