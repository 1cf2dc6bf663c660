#include "catalog/leader_balancer.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "base/contains.h"

namespace th {
namespace {

using Nodes = std::vector<NodeId>;
using Hefts = std::vector<double>;

// Of hand-overs. Each link can reach several more hosts, so this only bounds the search's depth.
constexpr unsigned kLongestChain = 32;
// Whoever takes over stays this far below the load that was relieved. So every step gains, and the search ends.
constexpr double kLeastStep = 0.005;
// A host this near to a fair share is left alone: it is one partition for one that leads 33.
constexpr double kNearEnough = 0.03;
// So is one with this much of the load of a host that cannot be relieved, since every hand-over costs a cold cache.
constexpr double kOfTheBusiest = 0.5;
// Of a fair share. One very heavy partition sets a high goal, and takers that were filled up to it would have no room
// left.
constexpr double kRoomyTaker = 1.3;
// One host in this many may stand by. It is worth this much more on the busiest host, and thrice that once it is there.
constexpr std::size_t kHostsPerStandby = 5;
constexpr double kStandbyWorth = 0.15;

// Each partition's weight, in shares of a host. Empty if hosts have too few partitions for any to stand out.
// Kept sums make a large partition cheap while all is well. But a new filter, a deploy or a failover costs by the rows,
// so those count too, where enough hosts are left for the others.
Hefts hefts_of(const Nodes& leaders, const Loads& loads) {
  if (loads.weights.size() <= 2 * leaders.size()) return {};
  Hefts hefts(loads.weights.size());
  const auto raise_to = [&](const std::vector<double>& amounts) {
    const double total = std::reduce(amounts.begin(), amounts.end());
    for (std::size_t at = 0; at < amounts.size() && total > 0; ++at)
      hefts[at] = std::max(hefts[at], amounts[at] * static_cast<double>(leaders.size()) / total);
  };
  raise_to(loads.weights);
  if (leaders.size() >= kHostsPerStandby) raise_to(loads.rows);
  return hefts;
}

class Leveler {
 public:
  Leveler(std::span<std::vector<NodeId>> partitions, const std::vector<NodeId>& leaders, const Loads& loads,
          const Hefts& hefts)
      : partitions_(partitions), weights_(loads.weights), candidates_(partitions.size()), leader_(partitions.size()) {
    std::map<NodeId, Host*> by_id;
    hosts_.reserve(leaders.size());
    for (const NodeId id : leaders) by_id[id] = &hosts_.emplace_back(id);
    for (std::size_t partition = 0; partition < partitions.size(); ++partition) {
      if (!by_id.contains(partitions[partition].front())) continue;
      for (const NodeId member : partitions[partition]) {
        if (member != partitions[partition].front() && loads.is_cold(partition, member)) continue;
        if (const auto host = by_id.find(member); host != by_id.end()) candidates_[partition].push_back(host->second);
      }
      assign(partition, *candidates_[partition].front());
    }
    for (std::size_t partition = 0; partition < hefts.size(); ++partition) {
      Host* const host = leader_[partition];
      if (hefts[partition] <= 1 || host == nullptr) continue;
      heavy_.push_back(partition);
      // Its hand-over is the dearest of all.
      if (host->led.size() == 1 && host->load() < most()) candidates_[partition] = {host};
    }
  }

  Leveled run() {
    if (hosts_.empty()) return {};
    Leveled leveled{.fair = fair_load(), .most_before = most()};
    fair_ = leveled.fair;
    descend(std::max((1 + kNearEnough) * leveled.fair, kOfTheBusiest * heaviest_alone()));
    for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
      std::vector<NodeId>& members = partitions_[partition];
      if (leader_[partition]) std::iter_swap(members.begin(), std::ranges::find(members, leader_[partition]->id));
    }
    leveled.most_after = most();
    return leveled;
  }

 private:
  struct Host {
    NodeId id;
    std::set<std::pair<double, std::size_t>> led;  // Weight and partition.
    double weight = 0;
    bool stuck = false;
    std::uint64_t seen_in = 0;  // A search.

    double load() const { return led.empty() ? 0 : weight; }
  };

  double most() const { return std::ranges::max_element(hosts_, {}, &Host::load)->load(); }

  // A heavy partition bounds the cluster, and no later hand-over can relieve it. So its host keeps what room it has.
  bool takes_more(const Host& host) const {
    return std::ranges::none_of(heavy_, [&](std::size_t partition) { return leader_[partition] == &host; });
  }

  double fair_load() const {
    double total = 0;
    for (const Host& host : hosts_) total += host.weight;
    return total / static_cast<double>(hosts_.size());
  }

  // No choice of leaders gets below this.
  double heaviest_alone() const {
    double heaviest = 0;
    for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
      if (!candidates_[partition].empty()) heaviest = std::max(heaviest, weights_[partition]);
    }
    return heaviest;
  }

  void assign(std::size_t partition, Host& to) {
    const double weight = weights_[partition];
    if (Host* from = std::exchange(leader_[partition], &to)) {
      from->led.erase({weight, partition});
      from->weight -= weight;
    }
    to.led.emplace(weight, partition);
    to.weight += weight;
  }

  void hand_over(std::size_t partition, Host& to) {
    trail_.emplace_back(partition, leader_[partition]);
    assign(partition, to);
  }

  void undo_to(std::size_t length) {
    for (; trail_.size() > length; trail_.pop_back()) assign(trail_.back().first, *trail_.back().second);
  }

  void descend(double goal) {
    // Relieving the others may make room for a host that was stuck.
    for (std::vector<Host*> before; before != leader_;) {
      before = leader_;
      make_pass(goal);
    }
  }

  void make_pass(double goal) {
    goal_ = goal;
    for (Host& host : hosts_) host.stuck = false;
    for (;;) {
      Host& busiest = *std::ranges::max_element(hosts_, {}, [](const Host& one) { return one.stuck ? 0 : one.load(); });
      if (busiest.stuck || busiest.load() <= goal_) return;
      if (relieve(busiest)) continue;
      busiest.stuck = true;
      goal_ = std::max(goal_, kOfTheBusiest * busiest.load());
    }
  }

  // Prefers to leave the takers near a fair share or at the goal, and then the shortest chain.
  bool relieve(Host& host) {
    const double highest = host.load() * (1 - kLeastStep);
    const double lowest = std::min(goal_, highest);
    for (const double limit : {std::min(lowest, kRoomyTaker * fair_), lowest, (lowest + highest) / 2, highest}) {
      for (unsigned links = 1; links <= kLongestChain; links *= 2) {
        trail_.clear();
        host.seen_in = ++search_;
        if (shed_one(host, limit, links)) return true;
      }
    }
    return trade(host);
  }

  // Gives a partition for a lighter one, which no chain does. It takes two hand-overs, so both must end clearly lower.
  bool trade(Host& host) {
    const double limit = (1 - kNearEnough) * host.load();
    for (const auto [weight, partition] : host.led) {
      for (Host* taker : candidates_[partition]) {
        if (taker == &host || !takes_more(*taker)) continue;
        for (const auto [lighter, other] : taker->led) {
          const double most = std::max(host.weight - weight + lighter, taker->weight + weight - lighter);
          if (most > limit || !contains(candidates_[other], &host)) continue;
          assign(partition, *taker);
          assign(other, host);
          return true;
        }
      }
    }
    return false;
  }

  // Takes a partition off the host, and leaves every host that gains one within `limit`.
  bool shed_one(Host& host, double limit, unsigned links) {  // NOLINT(misc-no-recursion): `links` bounds it.
    if (shed_directly(host, limit)) return true;
    if (links == 1) return false;
    for (const auto& [weight, partition] : std::vector(host.led.begin(), host.led.end())) {
      for (Host* taker : candidates_[partition]) {
        if (weight == 0 || taker->seen_in == search_ || weight > limit || !takes_more(*taker)) continue;
        taker->seen_in = search_;
        const std::size_t before = trail_.size();
        hand_over(partition, *taker);
        while (taker->load() > limit && shed_one(*taker, limit, links - 1)) {
        }
        if (taker->load() <= limit) return true;
        undo_to(before);
      }
    }
    return false;
  }

  // Sheds an ordinary partition, or a lighter one if that is enough. Taking the heaviest would need fewer hand-overs,
  // but would gather them on a few hosts, where an error in their weights adds up.
  bool shed_directly(Host& host, double limit) {
    const double excess = host.load() - limit;
    const double enough = std::min(excess, host.weight / static_cast<double>(host.led.size()));
    std::optional<std::pair<double, double>> best_cost;
    std::pair<std::size_t, Host*> best;
    for (const auto& [weight, partition] : host.led) {
      for (Host* taker : candidates_[partition]) {
        if (!takes_more(*taker)) continue;
        const std::pair cost(std::abs(weight - enough), taker->weight + weight);
        if (weight == 0 || taker == &host || cost.second > limit || (best_cost && cost >= *best_cost)) continue;
        best_cost = cost;
        best = {partition, taker};
      }
    }
    if (best_cost) hand_over(best.first, *best.second);
    return best_cost.has_value();
  }

  std::span<std::vector<NodeId>> partitions_;
  const std::vector<double>& weights_;
  std::vector<Host> hosts_;
  std::vector<std::vector<Host*>> candidates_;  // By partition, as is the next.
  std::vector<Host*> leader_;
  std::vector<std::pair<std::size_t, Host*>> trail_;  // The present search's hand-overs, with who gave.
  std::uint64_t search_ = 0;
  double fair_ = 0;
  double goal_ = 0;
  std::vector<std::size_t> heavy_;
};

std::map<NodeId, double> led_weights(std::span<const Nodes> partitions, const Loads& loads) {
  std::map<NodeId, double> led;
  for (std::size_t at = 0; at < partitions.size(); ++at) led[partitions[at].front()] += loads.weights[at];
  return led;
}

// A follower for each partition that outweighs a host's share, the heaviest first. Those that lead least have to change
// least. `leveled` has the leaders that would be best without any.
Nodes choose_standbys(std::span<const Nodes> partitions, std::span<const Nodes> leveled, const Nodes& leaders,
                      const Loads& loads, const Hefts& hefts) {
  std::multimap<double, std::size_t, std::greater<>> heavy;
  std::map<NodeId, double> led = led_weights(partitions, loads);
  const auto stands_by = [&](NodeId id) { return !led.contains(id) && contains(leaders, id); };
  Nodes taken;
  for (std::size_t at = 0; at < hefts.size(); ++at) {
    const bool has_one =
        led[partitions[at].front()] == loads.weights[at] && std::ranges::any_of(partitions[at], stands_by);
    if (hefts[at] <= (has_one ? 0.5 : 1)) continue;
    heavy.emplace(hefts[at], at);
    taken.push_back(leveled[at].front());
  }
  std::erase_if(taken, [&](NodeId id) { return !led.contains(id); });
  Nodes standbys;
  for (const auto& [weight, at] : heavy) {
    Nodes free = partitions[at];
    std::erase_if(free, [&](NodeId id) { return contains(taken, id) || !contains(leaders, id); });
    if (free.empty() || standbys.size() == leaders.size() / kHostsPerStandby) continue;
    taken.push_back(standbys.emplace_back(std::ranges::min(free, {}, [&](NodeId id) { return led[id]; })));
  }
  return standbys;
}

// Gives what the standbys lead to the least loaded of the `takers`. Returns whether all of it could go.
bool clear_standbys(std::span<Nodes> partitions, const Nodes& standbys, Nodes takers, const Loads& loads,
                    const Hefts& hefts) {
  std::map<NodeId, double> led = led_weights(partitions, loads);
  for (std::size_t at = 0; at < hefts.size(); ++at) {
    if (hefts[at] > 1) std::erase(takers, partitions[at].front());
  }
  for (std::size_t at = 0; at < partitions.size(); ++at) {
    Nodes& members = partitions[at];
    if (!contains(standbys, members.front())) continue;
    const auto is_unfit = [&](NodeId id) { return !contains(takers, id) || loads.is_cold(at, id); };
    const auto taker =
        std::ranges::min_element(members, {}, [&](NodeId id) { return std::pair(is_unfit(id), led[id]); });
    if (is_unfit(*taker)) return false;
    led[*taker] += loads.weights[at];
    std::iter_swap(members.begin(), taker);
  }
  return true;
}

}  // namespace

Leveled level_leaders(std::span<std::vector<NodeId>> partitions, const std::vector<NodeId>& leaders,
                      const Loads& loads) {
  const std::vector<Nodes> before(partitions.begin(), partitions.end());
  const Hefts hefts = hefts_of(leaders, loads);
  Leveled leveled = Leveler(partitions, leaders, loads, hefts).run();
  if (leaders.empty()) return leveled;
  for (Nodes standbys = choose_standbys(before, partitions, leaders, loads, hefts); !standbys.empty();
       standbys.resize(standbys.size() / 2)) {
    Nodes others = leaders;
    std::erase_if(others, [&](NodeId id) { return contains(standbys, id); });
    std::vector<Nodes> trial = before;
    if (!clear_standbys(trial, standbys, others, loads, hefts)) continue;
    const bool is_new = led_weights(before, loads).contains(standbys.front());
    const double most = Leveler(trial, others, loads, hefts).run().most_after;
    if (most > (1 + (is_new ? 1 : 3) * kStandbyWorth) * leveled.most_after) continue;
    std::ranges::move(trial, partitions.begin());
    leveled.most_after = most;
    leveled.adds_a_standby = is_new;
    break;
  }
  return leveled;
}

}  // namespace th
