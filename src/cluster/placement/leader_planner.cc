#include "cluster/placement/leader_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "base/contains.h"
#include "base/log.h"
#include "catalog/placement.h"

namespace th::cluster {
namespace {

// Measurements are noisy, so they must show more than counts of rows. And with calls running, a hand-over has a price.
// Twelve equal processes differed by about a tenth. At a price of 1.5, a dead node's stand-ins were relieved too
// little.
struct Caution {
  Leveling leveling;
  double least_gain;
};
constexpr Caution kGuessed{{}, 0.03};
constexpr Caution kMeasured{{.of_busiest = 1, .price = 1}, 0.08};
// Where none has more than this many fair shares, a gain takes moves on most hosts, and each of those makes its caches
// again. On twelve hosts that took 4 GB, to gain 9% (journal/many-partitions.md).
constexpr double kNearlyFair = 1.17;

// These come from the made-up clusters of leader_planner_test.cc, whose speeds wander as those of virtual machines do.
// See journal/balance.md.
constexpr unsigned kLeastWindows = 3;  // The fewest that have a median.
constexpr unsigned kMostColdWindows =
    75;  // Cold caches say nothing of the load to come, unless they stay so for 5 min.
// A busy host took nine minutes for the sums of the year that it follows. Longer than this, waiting is of no use.
constexpr unsigned kMostWindowsToWarm = 3 * kMostColdWindows;
// After a move, the next must gain this much more, or the leaders would chase the machines' wandering. Made-up hosts
// did that with 0.18. Among 52 virtual machines, a move for 35% only cost calls, and one for 46% was needed.
constexpr double kExtraGain = 0.3;
constexpr Duration kRecent = 30min;  // Six times what the model averages over, so that its errors have changed.

}  // namespace

Moves LeaderReview::run() const {
  Placement partitions(catalog->placement.begin() + kFirstPartitionGroup, catalog->placement.end());
  for (const auto& [partition, leader] : held) partitions[partition.value] = {leader};
  std::vector<NodeId> leaders = partition_leaders(*catalog, catalog->placement);
  std::erase_if(leaders, [&](NodeId id) { return !std::ranges::binary_search(able, id); });
  const Caution& caution = measured ? kMeasured : kGuessed;
  const auto [fair, before, after, adds_a_standby] = level_leaders(partitions, leaders, loads, caution.leveling);
  const bool is_level = measured && held.empty() && before < kNearlyFair * fair;
  const bool gains = !is_level && after < (1 - caution.least_gain - extra_gain) * before;
  if (before < least_load || !(gains || (adds_a_standby && extra_gain == 0 && held.empty()))) return {};
  Moves moves;
  for (PartitionId id; id.value < partitions.size(); id = id.next()) {
    const std::vector<NodeId>& members = partitions[id.value];
    if (!held.contains(id) && members != catalog->placement[group_of(id).value]) moves[group_of(id)] = members;
  }
  log::info("{} other leaders would take the busiest host from {:.2f} to {:.2f} times a fair share of {}", moves.size(),
            before / fair, after / fair, measured ? fmt::format("{:.0f}% busy", 100 * fair) : "the rows");
  return moves;
}

// Returns whether any leader has changed.
bool LeaderPlanner::note_sizes(const Catalog& catalog, const Samples& samples) {
  const bool first = stored_rows_.empty();
  stored_rows_.resize(catalog.partitions);
  stored_bytes_.resize(catalog.partitions);
  std::vector<NodeId> leaders(catalog.partitions);
  for (const auto& [node, host] : samples) {
    for (const auto& [id, led] : host.led) {
      if (id.value >= leaders.size()) continue;
      leaders[id.value] = node;
      stored_bytes_[id.value] = led.stored_bytes;
      // The leaders that a predecessor chose stand until there is news.
      if (std::exchange(stored_rows_[id.value], led.stored_rows) != led.stored_rows && !first) rows_changed_ = true;
    }
  }
  return std::exchange(leaders_, leaders) != leaders;
}

void LeaderPlanner::note_cold(const Samples& samples) {
  auto before = std::exchange(cold_windows_, {});
  for (const auto& [node, host] : samples) {
    for (const PartitionId id : host.cold) cold_windows_[{id, node}] = before[{id, node}] + 1;
  }
}

std::optional<LeaderReview> LeaderPlanner::observe(const std::shared_ptr<const Catalog>& catalog,
                                                   const Samples& samples, const std::vector<NodeId>& slow,
                                                   Instant now) {
  // A window with a change of leaders has only part of their work, and that on cold caches.
  const bool leaders_changed = note_sizes(*catalog, samples);
  note_cold(samples);
  std::vector<NodeId> able;
  for (const auto& [node, host] : samples) {
    if (!contains(slow, node)) able.push_back(node);
  }
  const bool nodes_changed = std::exchange(able_, able) != able;
  calm_windows_ = leaders_changed || nodes_changed || !catalog->moving.empty() ? 0 : calm_windows_ + 1;
  if (calm_windows_ == 0) return std::nullopt;
  const double least_load = static_cast<double>(limits_->balance_above_percent) / 100;
  const auto leads = [&](const auto& replica) { return samples.at(replica.second).led.contains(replica.first); };
  windows_with_cold_leaders_ =
      std::ranges::any_of(cold_windows_ | std::views::keys, leads) ? windows_with_cold_leaders_ + 1 : 0;
  const bool is_telling = windows_with_cold_leaders_ == 0 || windows_with_cold_leaders_ > kMostColdWindows;
  const bool learnt = is_telling && model_.observe(samples, catalog->partitions, least_load);
  windows_learnt_ += learnt ? 1 : 0;
  if (measured() ? !learnt || windows_learnt_ < next_review_at_ : learnt || !rows_changed_) return std::nullopt;
  std::optional<Loads> known = measured() ? model_.loads() : loads();
  if (!known) return std::nullopt;

  const double extra_gain = moved_at_ != Instant() && now < moved_at_ + kRecent ? kExtraGain : 0;
  LeaderReview review{catalog, *std::move(known), measured(), measured() ? least_load : 0, extra_gain};
  for (PartitionId id; id.value < leaders_.size(); id = id.next()) {
    const NodeId preferred = catalog->placement[group_of(id).value].front();
    if (leaders_[id.value] == preferred) continue;
    if (calm_windows_ <= LoadModel::kWindowsInMedian) return std::nullopt;
    review.held[id] = leaders_[id.value];
    std::erase(able, preferred);  // It looks idle, but has its own partitions coming.
  }
  for (const auto& [replica, windows] : cold_windows_) {
    if (windows <= kMostWindowsToWarm) review.loads.cold.insert(replica);
  }
  review.able = std::move(able);
  rows_changed_ &= !review.loads.cold.empty();
  return review;
}

void LeaderPlanner::moved(Instant now) {
  if (!measured()) {
    TH_PROBE("cluster.leaders_moved_by_rows");
    return;
  }
  TH_PROBE("cluster.leaders_moved_by_load");
  moved_at_ = now;
  next_review_at_ = windows_learnt_ + LoadModel::kWindowsToBelieve;
}

bool LeaderPlanner::measured() const { return windows_learnt_ >= kLeastWindows; }

std::optional<Loads> LeaderPlanner::loads() const {
  if (measured()) {
    Loads loads = model_.loads();
    // Differences between hosts count only once they have proved large enough to act on.
    if (moved_at_ == Instant()) loads.hosts.clear();
    return loads;
  }
  const std::uint64_t rows = std::reduce(stored_rows_.begin(), stored_rows_.end());
  if (rows == 0 || rows < limits_->balance_from_rows * stored_rows_.size()) return std::nullopt;
  return guess_loads(stored_rows_);
}

}  // namespace th::cluster
