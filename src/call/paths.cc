#include "call/paths.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace th {
namespace {

std::vector<NodeId> hosts_by_zone(const Catalog& catalog) {
  std::vector<NodeId> hosts;
  for (const auto& [id, node] : catalog.nodes) {
    // An absent node may be cut off from the catalog's leader alone, and still lead its partitions.
    const bool may_lead = expected_up(node.state) || node.state == NodeState::absent;
    if (node.profile.role == NodeRole::data && may_lead) hosts.push_back(id);
  }
  std::ranges::sort(hosts, {},
                    [&](NodeId id) { return std::pair(std::string_view(catalog.find(id)->profile.zone), id); });
  return hosts;
}

// Sorts each host's run of positions by whom it stands in for. Returns where that changes within a run, ascending.
std::vector<std::uint32_t> set_stand_ins_apart(std::span<const Paths::Wanted> wanted,
                                               std::span<const std::uint32_t> ranks,
                                               std::span<const std::uint32_t> starts, std::span<std::uint32_t> sorted) {
  std::map<std::uint32_t, std::map<NodeId, std::vector<std::uint32_t>>> legacies;  // By the stand-in's rank.
  std::vector<bool> is_inherited;                                                  // By position.
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    if (!wanted[i].in_place_of) continue;
    const std::uint32_t position = legacies[ranks[i]][wanted[i].in_place_of].emplace_back(wanted[i].position);
    if (position >= is_inherited.size()) is_inherited.resize(2 * (std::size_t{position} + 1));
    is_inherited[position] = true;
  }
  const auto is_of_another = [&](std::uint32_t position) {
    return position < is_inherited.size() && is_inherited[position];
  };
  std::vector<std::uint32_t> cuts;
  for (const auto& [rank, by_leader] : legacies) {
    const std::span run = sorted.first(starts[rank + 1]).subspan(starts[rank]);
    auto next = std::ranges::remove_if(run, is_of_another).begin();
    for (const auto& [leader, positions] : by_leader) {
      if (next != run.begin()) cuts.push_back(starts[rank] + static_cast<std::uint32_t>(next - run.begin()));
      next = std::ranges::copy(positions, next).out;
    }
  }
  return cuts;
}

}  // namespace

void Paths::follow(const Catalog& catalog) {
  if (std::vector<NodeId> members = hosts_by_zone(catalog); members != members_) cut_cells(std::move(members));
  present_ = 0;
  for (Host& host : std::span(hosts_).first(members_.size())) {
    host.absent = catalog.find(host.id)->state == NodeState::absent;
    present_ += host.absent ? 0 : 1;
  }
  std::set<NodeId> coordinators;
  for (std::uint32_t group = 0; group < catalog.placement.size(); ++group) {
    if (kind_of(GroupId(group)) == GroupKind::results && !catalog.placement[group].empty())
      coordinators.insert(catalog.placement[group].front());
  }
  coordinators_ = std::ssize(coordinators);
}

void Paths::cut_cells(std::vector<NodeId> members) {
  members_ = std::move(members);
  hosts_.clear();
  ranks_.clear();
  last_hosts_.clear();
  const auto count = static_cast<std::uint32_t>(members_.size());
  // A cell of three or more has a relay that is neither end of a cut link.
  cells_.assign(std::max(1U, std::min(count / 3, static_cast<std::uint32_t>(std::sqrt(count)))), {});
  for (std::uint32_t i = 0; i < cells_.size() && count > 0; ++i) {
    const auto edge = [&](std::size_t cell) { return static_cast<std::uint32_t>(cell * count / cells_.size()); };
    Cell& cell = cells_[i] = {edge(i), edge(i + 1)};
    cell.relay = cell.begin + seed_ % (cell.end - cell.begin);
    for (std::uint32_t rank = cell.begin; rank < cell.end; ++rank) hosts_[rank_of(members_[rank])].cell = &cell;
  }
}

std::uint32_t Paths::rank_of(NodeId node) {
  const auto [entry, added] = ranks_.try_emplace(node, static_cast<std::uint32_t>(hosts_.size()));
  if (added) hosts_.push_back({node});
  return entry->second;
}

std::uint32_t Paths::rank_of(NodeId host, PartitionId led) {
  if (led.value >= last_hosts_.size()) last_hosts_.resize(std::size_t{led.value} + 1);
  Ranked& last = last_hosts_[led.value];
  if (last.host != host || !host) last = {host, rank_of(host)};
  return last.rank;
}

// For as long as a broken connection takes to be replaced, so that it is not tried again.
void Paths::shun(NodeId node, Instant now) {
  hosts_[rank_of(node)].shunned_until = now + limits_.peer_silence + limits_.suspect_after;
}

bool Paths::is_shunned(NodeId node, Instant now) const {
  const auto found = ranks_.find(node);
  return found != ranks_.end() && now < hosts_[found->second].shunned_until;
}

// None if no member will do. A host that leads is preferred, since the dead lose their partitions long before they
// count as absent, and a cell may hold a dozen of them in a row. Who leads is judged as of the last split, as a
// wave may leave long after that.
NodeId Paths::relay_of(Cell& cell, Instant now) {
  const auto usable = [&](const Host& host) { return host.id != self_ && !host.absent && now >= host.shunned_until; };
  const Host& current = hosts_[cell.relay];
  if (cell.turn == turn_ && usable(current) && split_at_ < current.leads_until) return current.id;
  const std::uint32_t size = cell.end - cell.begin;
  for (const bool must_lead : {true, false}) {
    for (std::uint32_t step = 1; step <= size; ++step) {
      const std::uint32_t rank = cell.begin + (cell.relay - cell.begin + step) % size;
      if (!usable(hosts_[rank]) || (must_lead && split_at_ >= hosts_[rank].leads_until)) continue;
      cell.relay = rank;
      cell.turn = turn_;
      return hosts_[rank].id;
    }
  }
  return {};
}

std::vector<std::pair<NodeId, std::span<const NodeId>>> Paths::tour(std::int64_t reached, Instant now) {
  std::vector<std::pair<NodeId, std::span<const NodeId>>> stops;
  if (members_.size() < limits_.relay_from_hosts || 3 * reached < 2 * present_) return stops;
  for (Cell& cell : cells_) {
    const NodeId relay = relay_of(cell, now);
    if (relay) stops.emplace_back(relay, std::span(members_).subspan(cell.begin, cell.end - cell.begin));
  }
  return stops;
}

// A poll costs a host that has no order two messages, and a round costs one that has some at least as many. While a
// zone is away or has yet to lead again, a wave reaches at most two hosts in three, and those have the most to do.
std::vector<NodeId> Paths::direct_tour(std::int64_t reached) const {
  std::vector<NodeId> stops;
  if (2 * reached < present_) return stops;
  for (const Host& host : std::span(hosts_).first(members_.size())) {
    if (!host.absent) stops.push_back(host.id);
  }
  return stops;
}

Paths::Split Paths::split(const Targets& targets, std::span<const Wanted> wanted, Prefer prefer, Instant now) {
  split_at_ = now;
  // A counting sort by rank, which brings each host's partitions together, and each cell's hosts.
  std::vector<std::uint32_t> ranks(wanted.size());
  std::ranges::transform(wanted, ranks.begin(),
                         [&](const Wanted& one) { return rank_of(one.host, targets.partitions[one.position]); });
  std::vector<std::uint32_t> starts(hosts_.size() + 1);
  Split split;
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    if (starts[ranks[i]]++ > 0) continue;
    ++split.hosts;
    Host& host = hosts_[ranks[i]];
    host.leads_until = now + limits_.heartbeat_interval;
    // The router keeps trying the direct link, so no call has to.
    host.via = now < host.shunned_until ? wanted[i].via : NodeId{};
    if (host.via) shun(host.id, now);
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<std::uint32_t>& sorted = split.positions;
  sorted.resize(wanted.size());
  for (std::size_t i = wanted.size(); i-- > 0;) sorted[--starts[ranks[i]]] = wanted[i].position;
  const std::vector<std::uint32_t> cuts = set_stand_ins_apart(wanted, ranks, starts, sorted);
  split.hosts += static_cast<std::uint32_t>(cuts.size());
  // Calls `take` with the end of each of a host's runs in `sorted`.
  const auto for_each_run = [&](std::uint32_t rank, auto take) {
    for (auto cut = std::ranges::upper_bound(cuts, starts[rank]); cut != cuts.end() && *cut < starts[rank + 1]; ++cut)
      take(*cut);
    if (starts[rank] < starts[rank + 1]) take(starts[rank + 1]);
  };

  // With fewer hosts than cells, relays would add a hop and save no message.
  const bool wide =
      prefer == Prefer::relays && members_.size() >= limits_.relay_from_hosts && split.hosts > cells_.size();
  split.shares.reserve(wide ? cells_.size() : split.hosts);
  for (std::uint32_t rank = 0, end = 0; rank < hosts_.size(); rank = end) {
    const Host& host = hosts_[rank];
    end = rank + 1;
    if (starts[rank] == starts[end]) continue;
    const bool shunned = now < host.shunned_until;
    NodeId relay = host.cell != nullptr && (wide || shunned) ? relay_of(*host.cell, now) : NodeId{};
    split.lacks_a_relay |= wide && host.cell != nullptr && !relay;
    const bool for_its_cell = relay && wide;
    if (for_its_cell) end = host.cell->end;
    if (!for_its_cell && host.via && !is_shunned(host.via, now)) relay = host.via;
    if (!relay) {
      std::uint32_t first = starts[rank];
      for_each_run(rank,
                   [&](std::uint32_t last) { split.shares.emplace_back(host.id, std::exchange(first, last), last); });
      continue;
    }
    Share& share = split.shares.emplace_back(relay, starts[rank], starts[end]);
    share.is_detour = !for_its_cell;
    share.legs.reserve(end - rank);
    for (std::uint32_t leg = rank; leg < end; ++leg)
      for_each_run(leg, [&](std::uint32_t last) { share.legs.push_back({hosts_[leg].id, last - starts[rank]}); });
  }
  return split;
}

}  // namespace th
