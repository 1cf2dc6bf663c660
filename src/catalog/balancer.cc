#include "catalog/balancer.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/check.h"

namespace th {
namespace {

// A node sheds bytes once it is a fifth and this much above the mean.
constexpr std::uint64_t kSizeSlackBytes = 256_MiB;

std::uint64_t distance(std::uint64_t a, std::uint64_t b) { return a > b ? a - b : b - a; }

}  // namespace

Balancer::Balancer(const Catalog& catalog, const std::vector<NodeId>& holders, std::span<std::vector<NodeId>> groups,
                   GroupKind kind, std::size_t width, std::span<const std::uint64_t> size_bytes)
    : groups_(groups),
      size_bytes_(size_bytes),
      width_(std::min(width, holders.size())),
      most_in_zone_(catalog.zone_share(holders, width)) {
  if (const std::uint64_t total_bytes = std::reduce(size_bytes.begin(), size_bytes.end()); total_bytes > 0) {
    mean_group_bytes_ = total_bytes / size_bytes.size() + 1;
    giant_bytes_ = total_bytes * width_ / std::max<std::size_t>(holders.size(), 1) / 3;
  }
  std::map<std::string_view, std::size_t> zones;
  for (const NodeId id : holders) {
    const NodeInfo& node = catalog.nodes.at(id);
    holders_[id] = {
        .id = id, .zone = zones.emplace(node.profile.zone, zones.size()).first->second, .full = !node.has_room(kind)};
  }
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (const NodeId id : std::exchange(groups_[group], {})) {
      const auto holder = holders_.find(id);
      if (holder != holders_.end() && groups_[group].size() < width_ && fits(group, holder->second)) {
        add(group, holder->second);
      }
    }
  }
}

std::size_t Balancer::count_of(std::size_t group) const {
  const bool is_giant = size_of(group) > std::max({giant_bytes_, mean_group_bytes_, kSizeSlackBytes});
  return is_giant ? size_of(group) / mean_group_bytes_ : 1;
}

bool Balancer::fits(std::size_t group, const Holder& to, NodeId from) const {
  std::size_t in_zone = 0;
  for (const NodeId member : groups_[group]) {
    if (member == to.id) return false;
    if (member != from && holders_.at(member).zone == to.zone) ++in_zone;
  }
  return in_zone < most_in_zone_;
}

std::size_t Balancer::new_peers(std::size_t group, const Holder& to, NodeId from) const {
  return std::ranges::count_if(groups_[group],
                               [&](NodeId member) { return member != from && !to.peers.contains(member); });
}

std::size_t Balancer::kept_peers(std::size_t group, const Holder& from) const {
  return std::ranges::count_if(groups_[group],
                               [&](NodeId member) { return member != from.id && from.peers.at(member) > 1; });
}

void Balancer::add(std::size_t group, Holder& to) {
  for (const NodeId member : groups_[group]) {
    ++to.peers[member];
    ++holders_.at(member).peers[to.id];
  }
  groups_[group].push_back(to.id);
  to.groups.insert(group);
  to.count += count_of(group);
  to.size_bytes += size_of(group);
}

void Balancer::remove(std::size_t group, Holder& from) {
  std::erase(groups_[group], from.id);
  from.groups.erase(group);
  from.count -= count_of(group);
  from.size_bytes -= size_of(group);
  for (const NodeId member : groups_[group]) {
    if (--from.peers[member] == 0) from.peers.erase(member);
    auto& theirs = holders_.at(member).peers;
    if (--theirs[from.id] == 0) theirs.erase(from.id);
  }
}

void Balancer::move(std::size_t group, Holder& from, Holder& to) {
  std::vector<NodeId>& members = groups_[group];
  const auto place = std::ranges::find(members, from.id) - members.begin();
  remove(group, from);
  add(group, to);
  std::rotate(members.begin() + place, members.end() - 1, members.end());
}

void Balancer::balance_replicas() {
  std::vector<std::size_t> largest_first(groups_.size());
  std::iota(largest_first.begin(), largest_first.end(), 0);
  std::ranges::sort(largest_first, {}, [&](std::size_t group) { return std::pair(~size_of(group), group); });
  for (const std::size_t group : largest_first) fill(group);
  even_counts();
  for (std::size_t swaps = 0; swaps < groups_.size() && swap_for_size();) ++swaps;
}

void Balancer::fill(std::size_t group) {
  const auto cost = [&](const Holder& to) {
    return std::tuple(to.full, to.count, new_peers(group, to), to.size_bytes);
  };
  while (groups_[group].size() < width_) {
    Holder* best = nullptr;
    for (auto& [id, holder] : holders_) {
      if (best != nullptr && !best->full && holder.count > best->count) continue;
      if (fits(group, holder) && (best == nullptr || cost(holder) < cost(*best))) best = &holder;
    }
    TH_CHECK(best != nullptr);  // most_in_zone_ leaves room for width_ replicas.
    add(group, *best);
  }
}

// Each move lowers the sum of the squared counts, so this ends.
void Balancer::even_counts() {
  std::vector<Holder*> fullest_first;
  for (auto& [id, holder] : holders_) fullest_first.push_back(&holder);
  std::set<NodeId> stuck;  // Zones keep these from taking any more.
  for (bool moved = true; moved;) {
    std::ranges::sort(fullest_first, {}, [](const Holder* one) { return std::pair(~one->count, one->id); });
    moved = false;
    for (auto to = fullest_first.rbegin(); to != fullest_first.rend() && !moved; ++to) {
      if ((*to)->full || stuck.contains((*to)->id)) continue;
      moved = take_one(**to, fullest_first);
      if (!moved) stuck.insert((*to)->id);
    }
  }
}

bool Balancer::take_one(Holder& to, const std::vector<Holder*>& fullest_first) {
  Holder* best_from = nullptr;
  std::size_t best_group = 0;
  std::pair<std::size_t, std::uint64_t> best_cost;  // Peers gained and kept, then the miss of a fair size.
  for (Holder* from : fullest_first) {
    const std::size_t count = from->count;
    if (count < to.count + 2 || (best_from != nullptr && count < best_from->count)) break;
    const std::uint64_t fair_bytes = (std::max(from->size_bytes, to.size_bytes) - to.size_bytes) / (count - to.count);
    for (const std::size_t group : from->groups) {
      if (count_of(group) > 1) continue;
      const std::pair cost(new_peers(group, to, from->id) + kept_peers(group, *from),
                           distance(size_of(group), fair_bytes));
      if ((best_from == nullptr || cost < best_cost) && fits(group, to, from->id)) {
        std::tie(best_from, best_group, best_cost) = std::tuple(from, group, cost);
      }
    }
  }
  if (best_from != nullptr) move(best_group, *best_from, to);
  return best_from != nullptr;
}

// Trades a large group of the heaviest node for a small one of the lightest node that it can trade with.
bool Balancer::swap_for_size() {
  std::vector<Holder*> lightest_first;
  std::uint64_t total_bytes = 0;
  for (auto& [id, holder] : holders_) {
    lightest_first.push_back(&holder);
    total_bytes += holder.size_bytes;
  }
  if (total_bytes == 0) return false;
  std::ranges::sort(lightest_first, {}, [](const Holder* one) { return std::pair(one->size_bytes, one->id); });
  Holder& heavy = *lightest_first.back();
  if (heavy.size_bytes <= total_bytes / holders_.size() * 6 / 5 + kSizeSlackBytes) return false;

  for (Holder* light : lightest_first) {
    if (light->full || heavy.full) continue;
    const std::uint64_t gap = heavy.size_bytes - light->size_bytes;
    std::uint64_t best_miss = gap / 2 - gap / 100;  // A trade must be worth its two moves.
    std::optional<std::pair<std::size_t, std::size_t>> best;
    for (const std::size_t large : heavy.groups) {
      if (size_of(large) > giant_bytes_ || !fits(large, *light, heavy.id)) continue;
      for (const std::size_t small : light->groups) {
        const std::uint64_t miss = distance(size_of(large), size_of(small) + gap / 2);
        if (miss >= best_miss || !fits(small, heavy, light->id)) continue;
        best_miss = miss;
        best = {large, small};
      }
    }
    if (!best) continue;
    move(best->first, heavy, *light);
    move(best->second, *light, heavy);
    return true;
  }
  return false;
}

void Balancer::make_leader(Led& led, std::size_t group, NodeId leader) {
  std::vector<NodeId>& members = groups_[group];
  if (const auto old = led.find(members.front()); old != led.end()) old->second.erase(group);
  std::iter_swap(members.begin(), std::ranges::find(members, leader));
  led[leader].insert(group);
}

void Balancer::prefer_leaders(const std::vector<NodeId>& leaders) {
  const std::set<NodeId> preferred(leaders.begin(), leaders.end());
  for (std::vector<NodeId>& members : groups_) {
    const auto first = std::ranges::find_if(members, [&](NodeId member) { return preferred.contains(member); });
    if (first != members.end()) std::iter_swap(members.begin(), first);
  }
}

void Balancer::balance_leaders(const std::vector<NodeId>& leaders) {
  prefer_leaders(leaders);
  Led led;
  for (const NodeId id : leaders) led[id];
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (const auto first = led.find(groups_[group].front()); first != led.end()) first->second.insert(group);
  }
  std::vector<NodeId> busiest_first = leaders;
  do {
    std::ranges::sort(busiest_first, {}, [&](NodeId id) { return std::pair(~led[id].size(), id); });
  } while (std::ranges::any_of(busiest_first, [&](NodeId id) {
    return led[id].size() >= led[busiest_first.back()].size() + 2 && pass_leadership_on(led, id);
  }));
}

// Finds the shortest chain of hand-overs that takes one leadership from `from` to a node with at least two fewer.
bool Balancer::pass_leadership_on(Led& led, NodeId from) {
  std::map<NodeId, std::size_t> reached_by{{from, 0}};
  for (std::deque<NodeId> queue{from}; !queue.empty(); queue.pop_front()) {
    for (const std::size_t group : led[queue.front()]) {
      for (const NodeId member : groups_[group]) {
        if (!led.contains(member) || !reached_by.emplace(member, group).second) continue;
        queue.push_back(member);
        if (led[member].size() + 2 > led[from].size()) continue;
        for (NodeId taker = member; taker != from;) {
          const NodeId giver = groups_[reached_by[taker]].front();
          make_leader(led, reached_by[taker], taker);
          taker = giver;
        }
        return true;
      }
    }
  }
  return false;
}

}  // namespace th
