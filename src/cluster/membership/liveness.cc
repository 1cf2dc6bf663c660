#include "cluster/membership/liveness.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/contains.h"

namespace th::cluster {
namespace {

// Time alone is not enough, as the leader itself may have been paused.
constexpr unsigned kLeastMissedSweeps = 3;
constexpr unsigned kSweepsToBelieveRoom = 3;  // A disk near its reserve goes back and forth.
// A change of leader loses at most one step of a node's silence, and each step is a new catalog for every node.
constexpr int kSilenceSteps = 20;
constexpr Duration kLongestSilenceStep = 5s;

// A lagging beat raises a node's score and a good one lowers it by one. The node is slow from the top of the scale
// until it is back at zero: after about 4 bad sweeps, for at least 30 good ones.
constexpr unsigned kLagPenalty = 8;
constexpr unsigned kSlowScore = 30;
constexpr std::int64_t kTimesTheMedian = 8;
constexpr std::size_t kNodesPerSlowNode = 10;
constexpr std::uint32_t kLeastSlackPercent = 10;

constexpr Duration kMostSkew = 500ms;  // A restore is exact to within a second.

std::int64_t lower_median(const std::vector<Beat>& beats, std::int64_t Beat::* field) {
  std::vector<std::int64_t> values;
  for (const Beat& beat : beats) values.push_back(beat.*field);
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// If at most w clocks are wrong, the time lies between the (w+1)th earliest and the (w+1)th latest. Silent nodes may
// leave a choice there: of three, two answer and disagree. Then the clock counts that has kept to the last agreed time.
const Beat& likeliest_clock(std::span<const Beat* const> by_time, std::size_t nodes) {
  const std::size_t most_wrong = (nodes - 1) / 2;
  // At each end.
  const std::size_t outliers = by_time.size() > most_wrong ? std::min(most_wrong, by_time.size() - 1 - most_wrong) : 0;
  const auto error_us = [](const Beat* beat) { return *beat->clock_error_us; };
  return *std::ranges::min(by_time.subspan(outliers, by_time.size() - 2 * outliers), {}, error_us);
}

bool lie_apart_by(const Beat& one, const Beat& other, std::int64_t apart_us) {
  return std::abs(std::abs(one.wall_us - other.wall_us) - apart_us) <= kMostSkew.count() + one.trip_us + other.trip_us;
}

// Whether some nodes have carried on the last time on which most clocks agreed, and all of them arrive at this clock's.
bool is_carried_on(const Beat& clock, std::vector<const Beat*> beats) {
  std::erase_if(beats, [](const Beat* beat) { return *beat->clock_error_us == Beat::kNoTimeHeard; });
  return !beats.empty() && std::ranges::all_of(beats, [&](const Beat* beat) {
    return lie_apart_by(*beat, clock, *beat->clock_error_us);
  });
}

}  // namespace

void Liveness::observe(const Catalog& catalog, const std::vector<Beat>& beats, Instant now, Duration age) {
  std::set<NodeId> heard;
  for (const Beat& beat : beats) {
    if (catalog.names(beat.member) && !contains(catalog.lost, beat.member)) heard.insert(beat.member.node);
  }
  std::size_t expected = 0;
  for (const auto& [id, node] : catalog.nodes) {
    expected += expected_up(node.state) ? 1 : 0;
    Record& record = records_[id];
    // Earlier leaders have counted a part, unless the catalog has yet to hear that the node answered since.
    if (record.missed == 0) record.silent_since = now - Duration(record.heard ? 0 : node.silent_us);
    record.heard = record.heard || heard.contains(id);
    record.missed = heard.contains(id) ? 0 : record.missed + 1;
  }
  for (const Beat& beat : beats) {
    if (!heard.contains(beat.member.node)) continue;
    Record& record = records_[beat.member.node];
    record.looping = beat.looping;
    record.sweeps_with_room = std::exchange(record.room, beat.room) == beat.room ? record.sweeps_with_room + 1 : 1;
  }
  Dating dating{judge_time(catalog, beats), now - age};
  // Answers wait for their disks, so even this node's can be missing. Silence alone casts no doubt on the time.
  if (beats.empty()) return;
  if (!dating.known_us && dating_ && dating_->known_us) {
    const Beat carried{.wall_us = *dating_->known_us + (dating.at - dating_->at).count()};
    const auto agrees = [&](const Beat& beat) { return lie_apart_by(beat, carried, 0); };
    if (std::ranges::all_of(beats, agrees)) dating.known_us = carried.wall_us;
  }
  if (dating_ && dating.known_us)
    dating.known_since_us = dating_->known_us ? dating_->known_since_us : *dating.known_us;
  dating.begins_doubt = !dating.known_us && (!dating_ || dating_->known_us);
  dating_ = dating;
  if (beats.size() * 2 <= expected) return;
  // A busy gateway lags far more than a host does, and taking its calls away would only sink the other gateways.
  std::map<NodeRole, std::vector<Beat>> by_role;
  for (const Beat& beat : beats) {
    const NodeInfo* node = catalog.find(beat.member.node);
    by_role[node != nullptr ? node->profile.role : NodeRole::data].push_back(beat);
  }
  for (const auto& [role, alike] : by_role) judge_lag(alike);
}

std::optional<std::int64_t> Liveness::judge_time(const Catalog& catalog, const std::vector<Beat>& beats) {
  std::map<NodeId, const Beat*> heard;
  for (const Beat& beat : beats) heard[beat.member.node] = &beat;
  std::vector<NodeId> nodes = catalog.current_nodes();
  std::erase_if(nodes, [&](NodeId id) { return catalog.nodes.at(id).state == NodeState::dead; });
  std::vector<const Beat*> by_time;
  for (const NodeId id : nodes) {
    if (heard.contains(id)) by_time.push_back(heard[id]);
  }
  std::ranges::sort(by_time, {}, &Beat::wall_us);
  wall_us_ = agreed_us_ = std::nullopt;
  most_agree_ = false;
  if (by_time.empty()) return std::nullopt;
  const Beat& clock = likeliest_clock(by_time, nodes.size());
  if (by_time.size() > nodes.size() / 2) {
    wall_us_ = by_time[by_time.size() - 1 - nodes.size() / 2]->wall_us;
    agreed_us_ = clock.wall_us;
  }
  const auto agreeing = std::ranges::count_if(by_time, [&](const Beat* beat) { return lie_apart_by(*beat, clock, 0); });
  most_agree_ = agreeing > std::ssize(nodes) / 2;
  return most_agree_ || is_carried_on(clock, by_time) ? std::optional(clock.wall_us) : std::nullopt;
}

std::optional<bool> Liveness::confirms_time(std::int64_t time_us, std::int64_t since_us, Instant now) const {
  if (!dating_) return std::nullopt;
  if (!dating_->known_us || since_us < dating_->known_since_us) return false;
  return std::abs(*dating_->known_us + (now - dating_->at).count() - time_us) <= 2 * kMostSkew.count();
}

void Liveness::judge_lag(const std::vector<Beat>& beats) {
  // Judged apart, because a sweeper that stalls makes everyone's trip look long.
  const auto bar_for = [&](std::int64_t Beat::* field) {
    return std::max(limits_.slow_lag.count(), kTimesTheMedian * lower_median(beats, field));
  };
  const std::int64_t lag_bar_us = bar_for(&Beat::lag_us);
  // Where most nodes lag, a long trip only shows when the sweep happened to come.
  const std::int64_t trip_bar_us = std::max(bar_for(&Beat::trip_us), lag_bar_us);
  for (auto& [id, record] : records_) {
    if (record.missed >= kLeastMissedSweeps) record.slow = false;
  }
  std::size_t room = std::max<std::size_t>(1, beats.size() / kNodesPerSlowNode);
  room -= std::min(room, slow().size());
  for (const Beat& beat : beats) {
    Record& record = records_[beat.member.node];
    // A node that lags for its work would only pass that on, to a replica with colder caches.
    const bool is_full = beat.slack_percent < kLeastSlackPercent;
    if (!is_full && (beat.lag_us > lag_bar_us || beat.trip_us > trip_bar_us)) {
      record.lag_score = std::min(record.lag_score + kLagPenalty, kSlowScore);
    } else if (record.lag_score > 0) {
      --record.lag_score;
    }
    if (record.lag_score == 0) record.slow = false;
    if (record.lag_score == kSlowScore && !record.slow && room > 0) {
      record.slow = true;
      --room;
    }
  }
}

void Liveness::start_over(const std::vector<NodeId>& slow) {
  records_.clear();
  for (const NodeId id : slow) records_[id] = {.lag_score = kSlowScore, .slow = true};
  wall_us_ = agreed_us_ = std::nullopt;
  dating_.reset();
}

void Liveness::govern(Govern& govern, const Catalog& catalog, Instant now) const {
  const Duration step = std::min(limits_.replace_absent_after / kSilenceSteps, kLongestSilenceStep);
  // If most nodes keep restarting, the cause is not in their machines, and nobody could take their place.
  // A gateway can take the place of no data node.
  const auto holds_rows = [&](NodeId id) {
    return catalog.find(id) != nullptr && catalog.find(id)->profile.role == NodeRole::data;
  };
  const auto is_steady = [&](const auto& one) {
    return holds_rows(one.first) && one.second.missed == 0 && !one.second.looping;
  };
  const auto is_looping = [&](const auto& one) { return holds_rows(one.first) && one.second.looping; };
  const bool few_loop = std::ranges::count_if(records_, is_looping) < std::ranges::count_if(records_, is_steady);
  for (const auto& [id, record] : records_) {
    const NodeInfo* node = catalog.find(id);
    if (node == nullptr || node->state == NodeState::removed) continue;
    const Duration silence = record.missed >= kLeastMissedSweeps ? now - record.silent_since : Duration::min();
    const Duration recorded(node->silent_us);
    const bool counting =
        recorded == 0us || (node->state != NodeState::dead && recorded < limits_.replace_absent_after);
    if (record.missed == 0 && recorded != 0us) govern.silences_us[id] = 0;
    if (counting && silence > 0us && (recorded == 0us || silence >= recorded + step))
      govern.silences_us[id] = silence.count();
    if (record.sweeps_with_room >= kSweepsToBelieveRoom && record.room != node->room) govern.rooms[id] = record.room;
    if (node->state == NodeState::draining) continue;
    NodeState state = node->state;
    if (record.missed == 0 && !contains(catalog.lost, Member{id, node->incarnation})) state = NodeState::active;
    if (silence >= limits_.absent_after && state == NodeState::active) state = NodeState::absent;
    if (silence >= limits_.replace_absent_after || (record.looping && few_loop)) state = NodeState::dead;
    if (state != node->state) govern.states[id] = state;
  }
}

std::vector<NodeId> Liveness::missed() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, record] : records_) {
    if (record.missed > 0) nodes.push_back(id);
  }
  return nodes;
}

std::vector<NodeId> Liveness::slow() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, record] : records_) {
    if (record.slow) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace th::cluster
