#include "cluster/routing/router.h"

#include <ranges>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kDoubtLasts = 500ms;
constexpr Duration kAskInterval = 150ms;
constexpr Duration kVouchLasts = kAskInterval * 3 / 2;  // A follower that misses a round is replaced.
constexpr Duration kWatchLasts = 1s;
constexpr Duration kAnnounceGap = 3ms;
// Hundreds of hand-overs between busy one-core hosts take about this long.
constexpr Duration kLongestChange = 250ms;
constexpr Duration kLongestWaitForFellows = 60ms;  // The third in line stands 20 ms late, and needs two syncs.
constexpr Duration kBetweenWaitsForFellows = 1s;

}  // namespace

Router::Router(cluster::Context context)
    : context_(context), ask_timer_(context.env.loop), announce_timer_(context.env.loop) {
  context.catalog.on_change([this] { follow_catalog(); });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint hint) { on_local_change(group, hint); });
  context.bus.on<cluster::WhoLeads>([this](NodeId from, const cluster::WhoLeads& question) { answer(from, question); });
  context.bus.on<cluster::Leaders>([this](NodeId from, const cluster::Leaders& leaders) {
    note_answer({from});
    for (const auto& [group, hint] : leaders.hints) {
      learn(group, hint);
      note_vouch(hint.leader, from);
    }
  });
}

void Router::follow_catalog() {
  const Catalog& catalog = *context_.catalog;
  guesses_.resize(catalog.placement.size());
  preferred_.resize(catalog.placement.size());
  catalog_version_ = catalog.version;
  coordinators_.clear();
  hosts_keep_sets_ = false;
  std::map<NodeId, std::uint32_t> shares;
  for (GroupId group; group.value < guesses_.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    if (kind_of(group) == GroupKind::results) coordinators_.insert(placed.begin(), placed.end());
    if (kind_of(group) == GroupKind::partition) {
      note_planned_change(group);
      hosts_keep_sets_ |= ++shares[placed.front()] >= context_.env.limits.recent_rows_from_partitions;
    }
    LeaderHint& guess = guesses_[group.value];
    if (contains(placed, guess.leader) || contains(catalog.holders(group), guess.leader)) continue;
    guess.leader = placed.front();
    learn(group, context_.replicas.hint(group));
    changed();
  }
}

void Router::note_planned_change(GroupId group) {
  const NodeId next = context_.catalog->placement[group.value].front();
  const NodeId last = std::exchange(preferred_[group.value], next);
  if (!last || last == next || last != leader(group) || context_.catalog->moving.contains(group)) return;
  if (!leaders_are_changing()) {
    changing_.clear();
    changing_until_ = context_.env.loop.now() + kLongestChange;
  }
  changing_.insert(group);
}

void Router::learn(GroupId group, LeaderHint hint) {
  if (group.value >= guesses_.size() || !hint.leader) return;
  LeaderHint& guess = guesses_[group.value];
  if (hint.term < guess.term || (hint.term == guess.term && hint.leader == guess.leader)) return;
  const LeaderHint last = std::exchange(guess, hint);
  if (changing_.erase(group) == 0 && last.term && last.leader != hint.leader) expect_fellows(group, last.leader);
  changed();
}

// A host's partitions leave it and come back together, but the news of each comes by itself.
void Router::expect_fellows(GroupId group, NodeId last_leader) {
  const NodeId home = preferred_[group.value];
  const bool has_left = last_leader == home;
  if (!hosts_keep_sets_ || !home || (!has_left && leader(group) != home)) return;
  const Instant now = context_.env.loop.now();
  if (now >= changing_until_) {
    if (now < changing_until_ + kBetweenWaitsForFellows) return;
    changing_.clear();
    changing_until_ = now + kLongestWaitForFellows;
  }
  for (GroupId other(kFirstPartitionGroup); other.value < preferred_.size(); other = other.next()) {
    if (preferred_[other.value] == home && (leader(other) == home) == has_left) changing_.insert(other);
  }
}

Way Router::way(GroupId group) {
  const auto silence = silent_.find(leader(group));
  if (silence == silent_.end() || !silence->second.via) return {leader(group)};
  doubt(group);
  return {silence->first, silence->second.via};
}

bool Router::has_detours() const {
  return std::ranges::any_of(silent_, [](const auto& silent) { return static_cast<bool>(silent.second.via); });
}

std::span<const NodeId> Router::preferred_leaders(const Catalog& catalog) const {
  return catalog.version == catalog_version_ ? preferred_ : std::span<const NodeId>();
}

void Router::watch(const std::shared_ptr<Asked>& asked, Task on_new_way) {
  auto look = [this, asked, on_new_way = std::move(on_new_way)]() mutable {
    if (way(asked->group) != asked->way) {
      context_.bus.abandon(asked->ticket);
      return on_new_way();
    }
    doubt(asked->group);
    watch(asked, std::move(on_new_way));
  };
  asked->timer = context_.env.loop.start_timer(context_.env.limits.doubt_host_after, std::move(look));
}

void Router::note_answer(Way way) {
  const auto silence = silent_.extract(way.first_hop());
  if (silence && silence.mapped().via) changed();
}

bool Router::was_vouched_for(NodeId leader) const {
  const auto found = silent_.find(leader);
  return found != silent_.end() && found->second.via &&
         context_.env.loop.now() - found->second.vouched_at < kAskInterval / 2;
}

void Router::note_vouch(NodeId leader, NodeId follower) {
  const auto found = silent_.find(leader);
  if (found == silent_.end() || follower == context_.env.self) return;
  Silence& silence = found->second;
  const Instant now = context_.env.loop.now();
  if (now - silence.since < context_.env.limits.doubt_host_after) return;
  if (follower != silence.via) {
    if (silence.via && now - silence.vouched_at < kVouchLasts) return;
    TH_PROBE("router.detour");
    silence.via = follower;
    changed();
  }
  silence.vouched_at = now;
}

void Router::guess_detour(NodeId leader) {
  const auto is_silent = [this](NodeId node) {
    const auto found = silent_.find(node);
    return found != silent_.end() &&
           context_.env.loop.now() - found->second.since >= context_.env.limits.doubt_host_after;
  };
  if (!is_silent(leader)) return;
  Silence& silence = silent_.at(leader);
  const auto will_do = [&](NodeId node) {
    const auto found = context_.catalog->nodes.find(node);
    return node != context_.env.self && !is_silent(node) && found != context_.catalog->nodes.end() &&
           found->second.up();
  };
  if (will_do(silence.via)) return;
  const auto nodes = context_.catalog->nodes | std::views::keys;
  const auto other = std::ranges::find_if(nodes, will_do);
  const NodeId via = other != nodes.end() ? *other : NodeId();
  if (std::exchange(silence.via, via) != via) changed();
}

void Router::changed() {
  if (std::exchange(change_pending_, true)) return;
  context_.env.loop.at_end_of_turn([this] {
    change_pending_ = false;
    for (Task& listener : listeners_) listener();
  });
}

void Router::doubt(GroupId group) {
  if (group.value >= guesses_.size()) return;
  if (!doubted_until_.insert_or_assign(group, context_.env.loop.now() + kDoubtLasts).second) return;
  if (newly_doubted_.empty()) context_.env.loop.at_end_of_turn([this] { ask(std::exchange(newly_doubted_, {})); });
  newly_doubted_.push_back(group);
  if (!ask_timer_.pending()) ask_timer_.start(kAskInterval, [this] { ask_again(); });
}

void Router::ask(const std::vector<GroupId>& groups) {
  std::map<NodeId, cluster::WhoLeads> questions;
  for (const GroupId group : groups) {
    if (leader(group) != context_.env.self) silent_.try_emplace(leader(group), context_.env.loop.now());
    const auto holders = context_.catalog->holders(group);
    for (const NodeId node : holders) questions[node].known.emplace_back(group, guesses_[group.value].term);
    const auto is_an_end = [&](NodeId node) { return node == leader(group) || node == context_.env.self; };
    if (leader(group) != context_.env.self && std::ranges::all_of(holders, is_an_end)) guess_detour(leader(group));
  }
  for (const auto& [node, question] : questions) context_.bus.send(node, question);
}

void Router::ask_again() {
  std::erase_if(doubted_until_, [now = context_.env.loop.now()](const auto& doubt) { return doubt.second <= now; });
  std::vector<GroupId> groups;
  std::map<NodeId, Silence> still_silent;
  for (const auto& [group, until] : doubted_until_) {
    groups.push_back(group);
    still_silent.insert(silent_.extract(leader(group)));
  }
  silent_ = std::move(still_silent);
  if (groups.empty()) return;
  ask(groups);
  ask_timer_.start(kAskInterval, [this] { ask_again(); });
}

void Router::answer(NodeId from, const cluster::WhoLeads& question) {
  watching_until_[from] = context_.env.loop.now() + kWatchLasts;
  cluster::Leaders news;
  for (const auto& [group, term] : question.known) {
    const LeaderHint local = context_.replicas.hint(group);
    if (local.leader && local.term == term) {
      // The asker may not hear that leader, or may have paired this term with a guess from the placement.
      news.hints.emplace_back(group, local);
    } else if (hint(group).term > term) {
      news.hints.emplace_back(group, hint(group));
    }
  }
  if (!news.hints.empty()) context_.bus.send(from, news);
}

void Router::on_local_change(GroupId group, LeaderHint hint) {
  learn(group, hint);
  if (hint.leader != context_.env.self) return;
  won_.hints.emplace_back(group, hint);
  if (!announce_timer_.pending()) announce_timer_.start(0ms, [this] { announce(); });
}

void Router::announce() {
  if (won_.hints.empty()) return;
  std::erase_if(watching_until_, [now = context_.env.loop.now()](const auto& watch) { return watch.second <= now; });
  std::set<NodeId> listeners = coordinators_;
  for (const auto& [node, until] : watching_until_) listeners.insert(node);
  listeners.erase(context_.env.self);
  for (const NodeId node : listeners) context_.bus.send(node, won_);
  won_.hints.clear();
  announce_timer_.start(kAnnounceGap, [this] { announce(); });
}

}  // namespace th
