#include "cluster/placement/reclaimer.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "cluster/placement/mover.h"

namespace th::cluster {
namespace {

constexpr Duration kWarmAhead = 5s;
constexpr Duration kLongestWaitForAll = 2s;  // Several of a follower's turns at applying.
constexpr int kMostPatience = 8;

}  // namespace

Reclaimer::Reclaimer(Context context, Warmer& warmer, bool was_stopped)
    : context_(context),
      warmer_(warmer),
      started_at_(context.env.loop.now()),
      next_at_(started_at_ + (was_stopped ? 0us : context.env.limits.steady_after)) {
  if (!was_stopped) back_by_ = started_at_;
  context.catalog.on_change([this] {
    away_.clear();
    std::erase_if(lent_, [this](GroupId group) { return !context_.catalog->prefers(group, context_.env.self); });
    for (GroupId group; group.value < context_.catalog->placement.size(); group = group.next()) {
      if (!lent_.contains(group)) recall(group);
    }
    // Waiting for the next tick would spread the nodes' hand-overs over its length.
    if (!coming_.empty()) reclaim_if_due();
    for (const auto& [from, reclaim] : std::exchange(asked_, {})) hand_over(from, reclaim);
  });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint hint) { on_leader_change(group, hint); });
  context.bus.on<Reclaim>([this](NodeId from, const Reclaim& reclaim) { hand_over(from, asked_[from] = reclaim); });
}

void Reclaimer::lend(GroupId group) {
  away_.erase(group);
  if (context_.catalog->prefers(group, context_.env.self)) lent_.insert(group);
}

void Reclaimer::recall(GroupId group) {
  lent_.erase(group);
  if (context_.catalog->prefers(group, context_.env.self) && !context_.replicas.leads(group)) away_.insert(group);
}

void Reclaimer::hand_over(NodeId to, const Reclaim& reclaim) {
  for (const GroupId group : reclaim.groups) {
    // If the asker has led the group since this node started, the two did not start together.
    if (reclaim.newly_started && (!newly_started() || been_home_.contains(group))) continue;
    if (!context_.catalog->prefers(group, to) || !context_.replicas.leads(group)) continue;
    // The asker may have handed it over because it cannot reach them.
    if (running_learners(*context_.catalog, *context_.replicas.status(group)).empty())
      context_.replicas.transfer(group, to);
  }
}

bool Reclaimer::is_back() {
  const Instant now = context_.env.loop.now();
  if (!back_by_) back_by_ = now + context_.env.limits.steady_after;
  if (away_.empty()) back_by_ = now;
  return now >= *back_by_;
}

bool Reclaimer::newly_started() const {
  return context_.env.loop.now() < started_at_ + context_.env.limits.steady_after;
}

// The links of a node that was cut off come back one by one, and the cut may return.
bool Reclaimer::is_cut_off() const {
  const auto is_led = [this](GroupId group) { return bool(context_.replicas.hint(group).leader); };
  return !away_.empty() && !newly_started() && std::ranges::none_of(context_.replicas.groups(), is_led);
}

void Reclaimer::on_leader_change(GroupId group, LeaderHint hint) {
  if (newly_started() && context_.catalog->prefers(group, hint.leader)) been_home_.insert(group);
  if (!context_.catalog->prefers(group, context_.env.self)) return;
  // If it reaches no majority, each hand-over only deposes the leader. That is a mishap too.
  const auto reclaimed = hint.leader ? reclaimed_in_.extract(group) : decltype(reclaimed_in_)::node_type();
  const bool has_lost_election = reclaimed && hint.term > reclaimed.mapped();
  if (hint.leader == context_.env.self) {
    away_.erase(group);
    lent_.erase(group);
  } else if (!lent_.contains(group) && (away_.insert(group).second || has_lost_election) && willing_) {
    stumble();
  }
}

void Reclaimer::stumble() {
  const Instant now = context_.env.loop.now();
  const Duration steady_after = context_.env.limits.steady_after;
  // A longer wait spares a failover only if the next mishap falls within it. So it is of no use for a node that has led
  // for longer than the longest wait, and would only keep the stand-ins overloaded.
  if (!stumbled_at_ || now - *stumbled_at_ > (patience_ + kMostPatience) * steady_after) {
    patience_ = 1;
  } else if (now - *stumbled_at_ >= steady_after) {  // Sooner than that, it is the same mishap.
    TH_PROBE("cluster.reclaim_backed_off");
    patience_ = std::min(patience_ * 2, kMostPatience);
  }
  stumbled_at_ = now;
  next_at_ = now + patience_ * steady_after;
}

void Reclaimer::tick(bool willing) {
  const Instant now = context_.env.loop.now();
  willing_ = willing;
  if (is_cut_off()) {
    next_at_ = std::max(next_at_, now + context_.env.limits.steady_after);
    roll_call_.restart();
  } else {
    roll_call_.tick();
  }
  asked_.clear();
  if (!willing) next_at_ = std::max(next_at_, now + context_.env.limits.steady_after / 5);
  reclaim_if_due();
}

bool Reclaimer::prepare(const std::map<NodeId, std::vector<GroupId>>& to_lead) {
  coming_.clear();
  going_.clear();
  for (const auto& [node, groups] : to_lead) {
    if (node == context_.env.self) coming_ = groups;
    for (const GroupId group : groups) {
      if (context_.catalog->prefers(group, context_.env.self)) going_.insert(group);
    }
  }
  warm();
  return (!coming_.empty() || !going_.empty()) && (warmer_.working() || preparing_);
}

void Reclaimer::warm() {
  if (!willing_ || context_.env.loop.now() + kWarmAhead < next_at_) return;
  std::set<GroupId> groups = away_;
  groups.insert(coming_.begin(), coming_.end());
  warmer_.warm(groups, away_.empty() && !coming_.empty() ? Warmer::Pace::gentle : Warmer::Pace::quick);
  const auto is_partition = [](GroupId group) { return kind_of(group) == GroupKind::partition; };
  std::vector<PartitionId> partitions;
  if (std::ranges::any_of(groups, is_partition) || !going_.empty()) {
    for (const GroupId group : context_.replicas.groups()) {
      if (!is_partition(group) || group.value >= context_.catalog->placement.size() || going_.contains(group)) continue;
      if (!groups.contains(group) && !context_.catalog->prefers(group, context_.env.self)) continue;
      // One that has caught up stays in, though it may fall behind for a moment.
      if (contains(prepared_, partition_of(group)) || context_.replicas.status(group)->caught_up)
        partitions.push_back(partition_of(group));
    }
  }
  prepared_ = std::move(partitions);
  preparing_ = preparer_ && preparer_(prepared_);
}

// All result groups share one store, so the calls of one would wait behind the loading of another.
bool Reclaimer::is_copying_results() const {
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
    const std::optional<GroupStatus> status = context_.replicas.status(result_group(ordinal));
    if (status && status->needs_copy && status->hint.leader && !status->leading && !status->set_aside) return true;
  }
  return false;
}

bool Reclaimer::is_steady() const {
  return willing_ && context_.env.loop.now() >= next_at_ && has_its_links() && !warmer_.busy();
}

std::set<GroupId> Reclaimer::held_up() const { return preparing_ && is_steady() ? away_ : std::set<GroupId>(); }

void Reclaimer::reclaim_unprepared(GroupId group) {
  const std::optional<GroupStatus> status = context_.replicas.status(group);
  if (!is_steady() || !away_.contains(group) || !status || !status->caught_up || status->has_backlog) return;
  reclaimed_in_[group] = status->hint.term;
  context_.bus.send(status->hint.leader, Reclaim{.groups = {group}});
}

// Some caches of a host belong to the exact set of partitions that it leads, so those come together if they can.
void Reclaimer::reclaim_if_due() {
  warm();
  const Instant now = context_.env.loop.now();
  const bool is_due = is_steady() && !preparing_;
  if (!is_due && !(willing_ && newly_started())) return;
  std::vector<GroupStatus> wanted;
  bool lacks_a_partition = false;
  for (const GroupId group : away_) {
    std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status || status->leading || !contains(status->members.voters, context_.replicas.self())) continue;
    // A new leader serves nothing until it has applied its backlog, which after a restart can take seconds.
    if (!status->caught_up || status->has_backlog) {
      lacks_a_partition |= kind_of(group) == GroupKind::partition;
    } else if (kind_of(group) != GroupKind::results || !is_copying_results()) {
      wanted.push_back(*std::move(status));
    }
  }
  if (!lacks_a_partition || !is_due) held_back_since_.reset();
  if (lacks_a_partition && is_due && !held_back_since_) held_back_since_ = now;
  if (held_back_since_ && now < *held_back_since_ + kLongestWaitForAll) return;
  std::map<NodeId, Reclaim> requests;
  for (const GroupStatus& status : wanted) {
    requests[status.hint.leader].groups.push_back(status.group);
    reclaimed_in_[status.group] = status.hint.term;
  }
  for (auto& [leader, request] : requests) {
    request.newly_started = !is_due;
    context_.bus.send(leader, request);
  }
}

}  // namespace th::cluster
