#include "sim/theft.h"

namespace th::sim {
namespace {

constexpr std::size_t kHostsForASpell = 20;
constexpr Duration kLongestStopInASpell = 120ms;

}  // namespace

Theft::Theft(Testbed& bed, std::vector<NodeId> hosts, Duration until)
    : bed_(bed), hosts_(std::move(hosts)), until_(until) {
  for (std::size_t spell = 0; spell * kHostsForASpell < hosts_.size(); ++spell)
    bed_.world().after(bed_.random().between(0s, 5s), [this] { begin_spell(); });
  for (const NodeId host : hosts_) stop_soon(host);
}

void Theft::begin_spell() {
  if (has_ended()) return;
  const NodeId host = bed_.random().pick(hosts_);
  if (spells_.contains(host)) return bed_.world().after(1ms, [this] { begin_spell(); });
  const double share = static_cast<double>(bed_.random().between(50, 80)) / 100;
  const bool stops = ++begun_ % 2 == 0;
  spells_[host] = stops ? Stops{share, kLongestStopInASpell} : kUsual;
  if (!stops) bed_.host(host).set_cpu_share(1 - share);
  bed_.world().after(std::min(bed_.random().between(10s, 30s), until_ - bed_.world().elapsed()), [this, host] {
    spells_.erase(host);
    bed_.host(host).set_cpu_share(1);
    begin_spell();
  });
}

void Theft::stop_soon(NodeId host) {
  const Stops stops = spells_.contains(host) ? spells_[host] : kUsual;
  const auto longest_run = std::chrono::duration_cast<Duration>(stops.longest * (1 - stops.share) / stops.share);
  bed_.world().after(bed_.random().between(1ms, longest_run), [this, host, stops] {
    if (has_ended()) return;
    stop(host, bed_.random().between(1ms, stops.longest), [this, host] { stop_soon(host); });
  });
}

void Theft::add_long_stops() {
  if (has_ended()) return;
  stop(bed_.random().pick(hosts_), bed_.random().between(100ms, 300ms), [] {});
  bed_.world().after(bed_.random().between(0ms, 600ms), [this] { add_long_stops(); });
}

void Theft::stop(NodeId host, Duration time, Task then) {
  ++stops_[host];
  bed_.host(host).pause();
  bed_.world().after(time, [this, host, then = std::move(then)]() mutable {
    if (--stops_[host] == 0) bed_.host(host).resume();
    then();
  });
}

}  // namespace th::sim
