#include "sim/theft.h"

namespace th::sim {
namespace {

constexpr std::size_t kHostsForASpell = 20;
constexpr Duration kLongestStopInASpell = 120ms;

}  // namespace

Theft::Theft(Testbed& bed, std::vector<NodeId> hosts, Duration until, fake::Random& spell_dice, fake::Random& stop_dice,
             double clumped)
    : bed_(bed),
      hosts_(std::move(hosts)),
      until_(until),
      spell_dice_(spell_dice),
      stop_dice_(stop_dice),
      clumped_(clumped) {
  for (std::size_t spell = 0; spell * kHostsForASpell < hosts_.size(); ++spell)
    bed_.world().after(spell_dice_.between(0s, 5s), [this] { begin_spell(); });
  for (const NodeId host : hosts_) stop_soon(host);
}

NodeId Theft::pick_victim() {
  if (spells_.empty() || clumped_ == 0 || !spell_dice_.chance(clumped_)) return spell_dice_.pick(hosts_);
  const auto near =
      static_cast<std::size_t>(std::ranges::find(hosts_, spell_dice_.pick(spells_).first) - hosts_.begin());
  return hosts_[(near + hosts_.size() - 2 + spell_dice_.below(5)) % hosts_.size()];
}

void Theft::begin_spell() {
  if (has_ended()) return;
  const NodeId host = pick_victim();
  if (spells_.contains(host)) return bed_.world().after(1ms, [this] { begin_spell(); });
  const double share = static_cast<double>(spell_dice_.between(50, 80)) / 100;
  const bool stops = ++begun_ % 2 == 0;
  spells_[host] = stops ? Stops{share, kLongestStopInASpell} : kUsual;
  if (!stops) bed_.host(host).set_cpu_share(1 - share);
  bed_.world().after(std::min(spell_dice_.between(10s, 30s), until_ - bed_.world().elapsed()), [this, host] {
    spells_.erase(host);
    bed_.host(host).set_cpu_share(1);
    begin_spell();
  });
}

void Theft::stop_soon(NodeId host) {
  const Stops stops = spells_.contains(host) ? spells_[host] : kUsual;
  const auto longest_run = std::chrono::duration_cast<Duration>(stops.longest * (1 - stops.share) / stops.share);
  bed_.world().after(stop_dice_.between(1ms, longest_run), [this, host, stops] {
    if (has_ended()) return;
    stop(host, stop_dice_.between(1ms, stops.longest), [this, host] { stop_soon(host); });
  });
}

void Theft::add_long_stops() {
  if (has_ended()) return;
  stop(stop_dice_.pick(hosts_), stop_dice_.between(100ms, 300ms), [] {});
  bed_.world().after(stop_dice_.between(0ms, 600ms), [this] { add_long_stops(); });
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
