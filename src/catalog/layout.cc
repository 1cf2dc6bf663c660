#include "catalog/layout.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "base/contains.h"

namespace th {
namespace {

using Nodes = std::vector<NodeId>;
using Groups = std::span<Nodes>;

// Among fewer, all nodes are near each other, and a ring's fences take fewer messages.
constexpr std::size_t kFewestToSpread = 20;
// Where a triple's members are, in sevenths of the ring. Their differences are 1 to 6, each once.
constexpr std::array<std::size_t, 3> kSevenths{0, 1, 3};

// Orders nodes so that each zone's are evenly spaced.
Nodes ring_of(const Catalog& catalog, const Nodes& nodes) {
  std::map<std::string_view, Nodes> zones;
  for (const NodeId id : nodes) zones[catalog.nodes.at(id).profile.zone].push_back(id);
  std::multimap<double, NodeId> by_angle;
  for (const auto& [zone, members] : zones) {
    for (std::size_t i = 0; i < members.size(); ++i) {
      by_angle.emplace((static_cast<double>(i) + 0.5) / static_cast<double>(members.size()), members[i]);
    }
  }
  Nodes ring;
  for (const auto& [angle, id] : by_angle) ring.push_back(id);
  return ring;
}

// Steps of the golden ratio leave nodes that were near each other furthest apart.
Nodes scattered(const Nodes& nodes) {
  std::multimap<double, NodeId> by_angle;
  for (std::size_t i = 0; i < nodes.size(); ++i)
    by_angle.emplace(std::fmod(static_cast<double>(i) * std::numbers::phi, 1), nodes[i]);
  Nodes order;
  for (const auto& [angle, id] : by_angle) order.push_back(id);
  return order;
}

// Every lap gives each node one leadership. The last may be short, and its leaders are evenly spaced.
std::size_t leaders_place(std::size_t group, std::size_t groups, std::size_t nodes) {
  return group % nodes * nodes / std::min(nodes, groups - group / nodes * nodes);
}

// Every lap shifts the window around a leader so that another peer is next in line. Most of a leader's windows hold
// the nodes just after it that make a majority, so the same few peers can confirm its fences. Every fourth lies behind
// it instead, so that each of its peers can take over a part.
void deal_around(const Nodes& ring, std::size_t replicas, Groups groups) {
  const std::size_t size = ring.size();
  const std::size_t width = std::min(replicas, size);
  const std::size_t witnesses = width / 2;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::size_t lap = index / size;
    const std::size_t leader = leaders_place(index, groups.size(), size);
    const std::size_t behind = lap % 4 == 3 ? width - 1 : lap % (width - witnesses);
    Nodes& members = groups[index] = {ring[leader]};
    for (std::size_t step = behind; step > 0; --step) members.push_back(ring[(leader + size - step) % size]);
    for (std::size_t step = width - 1 - behind; step > 0; --step) members.push_back(ring[(leader + step) % size]);
    if (lap % 3 == 2) std::reverse(members.begin() + 1, members.end());
  }
}

// As many triples as nodes, such that each node is once the first of one, once the second and once the third. A member
// is the next node from its place in the ring that has not had that turn, and that the zones allow.
std::vector<Nodes> triples_across(const Catalog& catalog, const Nodes& ring) {
  const std::size_t size = ring.size();
  const auto most_in_zone = static_cast<std::ptrdiff_t>(catalog.zone_share(ring, kSevenths.size()));
  const auto zone_of = [&](NodeId id) -> const std::string& { return catalog.nodes.at(id).profile.zone; };
  std::vector<Nodes> triples(size);
  for (const std::size_t sevenths : kSevenths) {
    std::vector<std::size_t> turns(size);
    for (std::size_t first = 0; first < size; ++first) {
      Nodes& triple = triples[first];
      std::optional<std::size_t> best;
      for (std::size_t step = 0; step < size && (!best || turns[*best] > 0); ++step) {
        const std::size_t place = (first + sevenths * size / 7 + step) % size;
        const NodeId id = ring[place];
        if (contains(triple, id) || std::ranges::count(triple, zone_of(id), zone_of) >= most_in_zone) continue;
        if (!best || turns[place] < turns[*best]) best = place;
      }
      ++turns[best.value()];
      triple.push_back(ring[*best]);
    }
  }
  return triples;
}

// Every lap gives each triple one group, and its members lead in turn.
void deal_to(const std::vector<Nodes>& triples, Groups groups) {
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::size_t lap = index / triples.size();
    Nodes& members = groups[index] = triples[leaders_place(index, groups.size(), triples.size())];
    std::ranges::rotate(members, members.begin() + static_cast<std::ptrdiff_t>(lap % members.size()));
    if (lap / members.size() % 2 == 1) std::swap(members[1], members[2]);
  }
}

}  // namespace

void lay_out_in_a_ring(const Catalog& catalog, const Nodes& nodes, Groups groups) {
  deal_around(ring_of(catalog, nodes), catalog.replicas, groups);
}

void lay_out_partitions(const Catalog& catalog, const Nodes& nodes, Groups groups) {
  if (nodes.size() < kFewestToSpread) return lay_out_in_a_ring(catalog, nodes, groups);
  // Five replicas have eight peers in a ring already, and would have twenty.
  if (catalog.replicas != kSevenths.size()) return lay_out_in_a_ring(catalog, scattered(nodes), groups);
  deal_to(triples_across(catalog, ring_of(catalog, nodes)), groups);
}

}  // namespace th
