#include "cluster/placement/leader_planner.h"

#include <algorithm>
#include <numeric>

#include "base/contains.h"
#include "base/log.h"
#include "catalog/placement.h"

namespace th::cluster {
namespace {

// The cost of an empty partition, in the mean one's rows. With stored sums a wide call costs the same for any number of
// rows. Lists, writes and new filters, which go by the rows, were a quarter of a true host's work.
constexpr double kGuessedRunCost = 3;
constexpr double kLeastGain = 0.03;
constexpr std::uint64_t kPartWorthAReview = 50;  // Of a partition's rows.
// A busy host took nine minutes for the sums of the year that it follows. After a quarter of an hour, waiting is of no
// use.
constexpr unsigned kMostWindowsToWarm = 225;

bool are_alike(std::uint64_t rows, std::uint64_t earlier_rows) {
  return std::max(rows, earlier_rows) - std::min(rows, earlier_rows) <= earlier_rows / kPartWorthAReview;
}

}  // namespace

Loads guess_loads(const std::vector<std::uint64_t>& stored_rows) {
  const double mean =
      std::reduce(stored_rows.begin(), stored_rows.end(), 0.0) / static_cast<double>(stored_rows.size());
  Loads loads{.rows{stored_rows.begin(), stored_rows.end()}};
  // A giant also bounds every scan and every cold start, so it gets more room than its steady cost needs.
  for (const double rows : loads.rows) loads.weights.push_back(rows + std::max(kGuessedRunCost * mean, rows));
  return loads;
}

Moves LeaderReview::run() const {
  Placement partitions(catalog->placement.begin() + kFirstPartitionGroup, catalog->placement.end());
  std::vector<NodeId> leaders = partition_leaders(*catalog, catalog->placement);
  std::erase_if(leaders, [&](NodeId id) { return !std::ranges::binary_search(able, id); });
  const auto [fair, before, after, adds_a_standby] = level_leaders(partitions, leaders, loads);
  if (after >= (1 - kLeastGain) * before && !adds_a_standby) return {};
  Moves moves;
  for (PartitionId id; id.value < partitions.size(); id = id.next()) {
    const std::vector<NodeId>& members = partitions[id.value];
    if (members != catalog->placement[group_of(id).value]) moves[group_of(id)] = members;
  }
  log::info("{} other leaders would take the busiest host from {:.2f} to {:.2f} times a fair share", moves.size(),
            before / fair, after / fair);
  return moves;
}

// Returns whether all were told.
bool LeaderPlanner::note_sizes(const Catalog& catalog, const Samples& samples) {
  stored_rows_.resize(catalog.partitions);
  stored_bytes_.resize(catalog.partitions);
  std::set<PartitionId> told;
  for (const auto& [node, host] : samples) {
    for (const auto& [id, led] : host.led) {
      if (id.value >= catalog.partitions) continue;
      told.insert(id);
      stored_rows_[id.value] = led.stored_rows;
      stored_bytes_[id.value] = led.stored_bytes;
    }
  }
  return told.size() == catalog.partitions;
}

void LeaderPlanner::note_cold(const Samples& samples) {
  auto before = std::exchange(cold_windows_, {});
  for (const auto& [node, host] : samples) {
    for (const PartitionId id : host.cold) cold_windows_[{id, node}] = before[{id, node}] + 1;
  }
}

std::optional<LeaderReview> LeaderPlanner::observe(const std::shared_ptr<const Catalog>& catalog,
                                                   const Samples& samples, const std::vector<NodeId>& slow) {
  const bool knows_all = note_sizes(*catalog, samples);
  note_cold(samples);
  std::vector<NodeId> able;
  for (const auto& [node, host] : samples) {
    if (!contains(slow, node)) able.push_back(node);
  }
  if (std::exchange(able_, able) != able || !knows_all || !catalog->moving.empty()) return std::nullopt;
  std::optional<Loads> known = std::ranges::equal(stored_rows_, reviewed_rows_, are_alike) ? std::nullopt : loads();
  if (!known) return std::nullopt;

  LeaderReview review{catalog, *std::move(known), std::move(able)};
  for (const auto& [replica, windows] : cold_windows_) {
    if (windows <= kMostWindowsToWarm) review.loads.cold.insert(replica);
  }
  if (review.loads.cold.empty()) reviewed_rows_ = stored_rows_;
  return review;
}

std::optional<Loads> LeaderPlanner::loads() const {
  const std::uint64_t rows = std::reduce(stored_rows_.begin(), stored_rows_.end());
  if (rows == 0 || rows < limits_->balance_from_rows * stored_rows_.size()) return std::nullopt;
  return guess_loads(stored_rows_);
}

}  // namespace th::cluster
