#include "cluster/placement/governor.h"
#include "cluster/membership/rescue_memory.h"

#include <numeric>

#include "base/check.h"
#include "base/log.h"
#include "catalog/placement.h"
#include "catalog/reconcile.h"
#include "catalog/stages.h"
#include "catalog/upgrade.h"
#include "cluster/membership/departures.h"
#include "cluster/routing/detour.h"

namespace th::cluster {
namespace {

constexpr Duration kFencePatience = 1s;
constexpr Duration kFetchTimeout = 2s;
constexpr Duration kLeastGap = 20ms;
constexpr Duration kMovingGap = 250ms;
constexpr Duration kReplanInterval = 10min;  // Sizes drift.
// A load doubles the sizes far sooner, and the replicas are cheapest to move while they are small.
constexpr std::uint64_t kGrowthWorthAPlan = 1_GiB;
constexpr Duration kStalledAfter = 2min;  // As are moves to a full disk.
constexpr int kSweepsBeforePlan = 2;      // Nodes tend to come and go in batches.
constexpr int kSweepsForNewLeaders = 4;   // To take over and fill their caches.

// Of a node's time. On one-core machines, what a node does not count (the log, flushes and the kernel) took the first,
// and each move of a small replica the second. See journal/balance.md.
constexpr int kUncountedPercent = 30;
constexpr int kPercentForAMove = 10;

std::size_t moves_for(std::uint32_t slack_percent) {
  return std::max((static_cast<int>(slack_percent) - kUncountedPercent) / kPercentForAMove, 1);
}

// A size of zero counts only if it has just been told.
bool knows_all_sizes(const Catalog& catalog, std::vector<std::uint64_t> size_bytes, const std::vector<Beat>& beats) {
  for (const Beat& beat : beats) {
    if (!beat.sample) continue;
    for (const auto& [id, led] : beat.sample->led) {
      if (id.value < size_bytes.size()) size_bytes[id.value] = 1;
    }
  }
  return catalog.tables.empty() || std::ranges::count(size_bytes, 0U) == 0;
}

Bytes roster_of(const Catalog& catalog) {
  Bytes roster;
  abi::Writer writer(roster);
  for (const auto& [id, node] : catalog.nodes) {
    writer.put(id);
    writer.put(node.state == NodeState::absent ? NodeState::active : node.state);
    writer.put(node.profile.zone);
    writer.put(node.profile.role);
    writer.put(node.room);
    writer.put(node.state == NodeState::draining && node.up());
  }
  return roster;
}

}  // namespace

Governor::Governor(Context context, Sweeper& sweeper, const Steward& steward, const Lease& lease)
    : context_(context),
      sweeper_(sweeper),
      steward_(steward),
      lease_(lease),
      liveness_(context.env.limits),
      timekeeper_(context),
      leader_planner_(context.env.limits),
      timer_(context.env.loop) {
  context.catalog.on_change([this] { wake(); });
  context.catalog.refuse_fences_while([this] { return may_lack_revocations(); });
  context.replicas.on_leader_change([this](GroupId group, LeaderHint /*hint*/) {
    if (group == kCatalogGroup) wake();
  });
}

bool Governor::may_lack_changes() const {
  const Replicas& replicas = context_.replicas;
  if (!replicas.leads(kCatalogGroup) || replicas.hint(kCatalogGroup).term == vetted_term_) return false;
  const std::shared_ptr<const Catalog> group = context_.catalog.replicated();
  if (!group || !group->cluster) return false;
  // Without a lost voter, the others may be on old disks.
  const std::vector<Member> voters = replicas.status(kCatalogGroup)->members.voters;
  return voters.size() < group->placement[kCatalogGroup.value].size() ||
         std::ranges::any_of(voters, [&](Member voter) { return replicas.is_lost(voter); });
}

std::optional<bool> Governor::confirms_time(std::int64_t time_us, std::int64_t since_us) const {
  if (context_.replicas.hint(kCatalogGroup).term != term_) return std::nullopt;
  return liveness_.confirms_time(time_us, since_us, context_.env.loop.now());
}

// Revocations wait for a node with a lease. Any other leader may owe its election to a declaration that ends tokens.
bool Governor::may_lack_revocations() const {
  return context_.replicas.hint(kCatalogGroup).term != settled_term_ && !lease_.recent();
}

void Governor::wake() {
  if (!context_.replicas.leads(kCatalogGroup) || std::exchange(woken_, true) || in_round_) return;
  timer_.start(kLeastGap, [this] { start_round(); });
}

void Governor::start_round() {
  woken_ = false;
  if (!context_.replicas.leads(kCatalogGroup) || !context_.catalog.formed()) return;
  in_round_ = true;
  context_.replicas.fence({kCatalogGroup}, kFencePatience, [this](const std::vector<Fenced>& fences) {
    if (!fences[0].passed) return end_round();
    if (std::exchange(term_, fences[0].hint.term) != term_) {
      liveness_.start_over(steward_.bulletin() != nullptr ? steward_.bulletin()->slow : std::vector<NodeId>());
      leader_planner_ = LeaderPlanner(context_.env.limits);
      notice_ = {};
      roster_.clear();
      intents_seen_.clear();
      renewals_seen_.clear();
      const auto group = context_.catalog.replicated();
      // Their askers have lost a leader, and will most likely never come back. One that does starts again.
      for (const auto& [id, intent] : group ? group->intents : context_.catalog->intents)
        intents_seen_[id] = Instant::min();
    }
    const bool founded = context_.catalog.absorb_local() > 0;
    woken_ = !founded;
    if (!founded) return commit(FoundCatalog{*context_.catalog});
    if (!overtake(*context_.catalog)) sweep();
  });
}

// If this node was deposed and the copy is simply newer, the command finds another version, and does nothing.
bool Governor::overtake(const Catalog& copy) {
  const std::shared_ptr<const Catalog> group = context_.catalog.replicated();
  if (!group || !overshadows(copy, *group)) return false;
  const auto may_run = [&](NodeId id) {
    return id != context_.env.self && !context_.replicas.is_lost({id, copy.nodes.at(id).incarnation});
  };
  // This replica is an old one, from before the cluster grew. The true group will have it set aside.
  if (is_early_fork(*group, copy) && std::ranges::any_of(copy.holders(kCatalogGroup), may_run)) {
    end_round();
    return true;
  }
  log::warn("a copy of the catalog has version {}, which the catalog's replicas lack; going past it", copy.version);
  commit(ReplaceCatalog{group->version, reconcile(*group, copy, context_.env.loop.random())});
  return true;
}

// Returns whether the round goes on with a look at some node's copy.
bool Governor::look_into_strangers(const std::vector<Beat>& beats) {
  const auto stranger = std::ranges::find_if(beats, [&](const Beat& beat) {
    return !context_.replicas.is_ousted(beat.member) && beat.version >= context_.catalog->version &&
           !context_.catalog->includes({beat.version, beat.hash});
  });
  if (stranger == beats.end()) return false;
  // Its beat may have come through a third node, so after a failure each of those is tried in turn.
  std::vector<Way> ways{{stranger->member.node}};
  for (const Beat& beat : beats) {
    if (&beat != &*stranger && beat.member.node != context_.env.self) ways.push_back({ways[0].to, beat.member.node});
  }
  const Way way = ways[failed_looks_ % ways.size()];
  detour::ask(context_.bus, way, FetchCatalog{}, kFetchTimeout, [this](const Result<Fetched>& fetched) {
    failed_looks_ = fetched ? 0 : failed_looks_ + 1;
    if (!fetched || !fetched->update.whole || !overtake(*fetched->update.whole)) end_round();
  });
  return true;
}

bool Governor::plan_due() {
  const Instant now = context_.env.loop.now();
  if (Bytes roster = roster_of(*context_.catalog); roster != roster_) {
    roster_ = std::move(roster);
    stages_.clear();
    ++plan_serial_;
    plan_at_ = now + kSweepsBeforePlan * context_.env.limits.sweep_interval;
  }
  return !planning_ && now >= plan_at_;
}

void Governor::sweep() {
  const bool wants_samples = plan_due() || context_.env.loop.now() >= sample_at_;
  // Only a round that follows on the last renews leases.
  if (may_lack_revocations()) ++round_;
  Bulletin bulletin{.leader = {context_.env.self, term_},
                    .slow = liveness_.slow(),
                    .wall_us = liveness_.wall_us(),
                    .wants_samples = wants_samples,
                    .to_lead = notice_.to_lead(),
                    .round = ++round_,
                    .missed = liveness_.missed(),
                    .detoured = sweeper_.detoured(),
                    .took_us = last_sweep_.count()};
  if (bulletin.wall_us && bulletin.tells_apart(*bulletin.wall_us, *liveness_.agreed_us()))
    bulletin.agreed_us.set(context_.env.level, liveness_.agreed_us());
  bulletin.clocks_differ.set(context_.env.level, bulletin.wall_us && !liveness_.most_agree());
  bulletin.settled_notes.set(context_.env.level, std::exchange(settled_notes_, {}));
  sweeper_.sweep({.bulletin = bulletin}, context_.catalog->current_nodes(),
                 [this, before = context_.catalog.shared(), wants_samples,
                  began = context_.env.loop.now()](const Sweeper::Beats& beats) {
                   last_sweep_ = context_.env.loop.now() - began;
                   swept(*before, beats, wants_samples);
                 });
}

void Governor::swept(const Catalog& before, const std::vector<Beat>& beats, bool with_samples) {
  context_.catalog.absorb_local();
  // The sweep may have been held up before the clocks were read, or may since have waited for a silent node.
  const auto own = std::ranges::find(beats, context_.replicas.self(), &Beat::member);
  const Duration age = own == beats.end() ? last_sweep_ : Duration(context_.env.loop.wall_us() - own->wall_us);
  liveness_.observe(*context_.catalog, beats, context_.env.loop.now(), std::clamp(age, Duration(), last_sweep_));
  if (liveness_.begins_doubt() && !context_.catalog->archive.empty()) has_unlogged_doubt_ = true;
  std::vector<std::uint64_t> notes;
  for (const Beat& beat : beats) {
    if (beat.rescue->id != 0) notes.push_back(beat.rescue->id);
  }
  if (notes.empty()) settled_term_ = term_;
  if (look_into_strangers(beats)) return;
  if (const Level oldest = context_.env.release.oldest; context_.catalog->level < oldest)
    return commit(raise_stopped_cluster(*context_.catalog, oldest, context_.env.loop.random()));
  // First, as a keeper drops its note once the tokens have ended.
  if (is_hold_due(context_, beats)) {
    Govern hold{.seen_version = context_.catalog->version};
    hold.holds_expiry.set(context_.env.level, true);
    return commit(hold);
  }
  if (const std::optional<EndTokens> ending = ending_due(context_, beats)) return commit(*ending);
  settled_term_ = term_;
  settled_notes_ = std::move(notes);
  const bool may_have_forgotten = may_lack_changes();
  vetted_term_ = term_;
  if (may_have_forgotten && context_.catalog->disowns_forgotten_tables)
    return commit(Govern{.seen_version = context_.catalog->version, .may_have_forgotten = true});
  if (with_samples) weigh(beats);
  if (with_samples && plan_due()) {
    // A plan that took some partitions to be empty would trade replicas, and the next would trade them back.
    const bool gives_up = context_.env.loop.now() >= plan_at_ + 2 * context_.env.limits.absent_after;
    if (gives_up || knows_all_sizes(*context_.catalog, leader_planner_.stored_bytes(), beats)) plan();
  }
  advance();
  Govern govern = decide(before, beats);
  notice_.hold_back(*context_.catalog, govern.placed, beats, context_.env.loop.now(),
                    context_.env.limits.sums_patience);
  govern.time_us = timekeeper_.next(liveness_.wall_us());
  if (context_.catalog->lineage.empty()) govern.lineage_seed = context_.env.loop.random() | 1U;
  lease_.govern(govern, beats);
  govern.abandoned = abandoned_intents();
  govern.lapsed_stages.set(context_.env.level, lapsed_stages());
  govern.doubts_time.set(context_.env.level, has_unlogged_doubt_);
  if (!govern.changes_anything()) return end_round();
  if (govern.concerns_nodes()) governed_at_ = context_.env.loop.now();
  for (const auto& [id, state] : govern.states) log::info("node {} is now {}", id, to_string(state));
  commit(govern);
}

void Governor::weigh(const std::vector<Beat>& beats) {
  const Instant now = context_.env.loop.now();
  sample_at_ = now + context_.env.limits.load_window - context_.env.limits.sweep_interval / 2;
  Samples samples;
  for (const Beat& beat : beats) {
    if (beat.sample && context_.catalog->names(beat.member)) samples[beat.member.node] = *beat.sample;
  }
  std::optional<LeaderReview> review = leader_planner_.observe(context_.catalog.shared(), samples, liveness_.slow());
  if (total_stored_bytes() > 2 * planned_bytes_ + kGrowthWorthAPlan) plan_at_ = std::min(plan_at_, now);
  if (!review || planning_ || plan_due()) return;
  if (stages_.size() != 1 || stages_.front() != context_.catalog->placement) return;
  planning_ = true;
  offload(
      context_.env, Pool::storage, [review = *std::move(review)] { return review.run(); },
      [this, serial = plan_serial_](const Moves& moves) {
        planning_ = false;
        if (serial != plan_serial_ || moves.empty()) return;
        for (const auto& [group, members] : moves) stages_.front()[group.value] = members;
        TH_PROBE("cluster.leaders_moved_by_rows");
        wake();
      });
}

std::uint64_t Governor::total_stored_bytes() const {
  const std::vector<std::uint64_t>& sizes = leader_planner_.stored_bytes();
  return std::reduce(sizes.begin(), sizes.end());
}

void Governor::plan() {
  planned_bytes_ = total_stored_bytes();
  PlanOptions options{context_.env.limits.coordinators, leader_planner_.stored_bytes(), leader_planner_.loads()};
  planning_ = true;
  stages_.clear();
  plan_at_ = context_.env.loop.now() + kReplanInterval;
  offload(
      context_.env, Pool::storage,
      [catalog = context_.catalog.shared(), options = std::move(options)] {
        return plan_stages(*catalog, plan_placement(*catalog, options), options.loads);
      },
      [this, serial = plan_serial_](std::deque<Placement> stages) {
        planning_ = false;
        if (serial == plan_serial_) stages_ = std::move(stages);
      });
}

// Groups that cannot move, for want of a quorum or of their destination, do not hold up the next stage.
void Governor::advance() {
  const Catalog& catalog = *context_.catalog;
  const Instant now = context_.env.loop.now();
  if (stages_.size() <= 1) return;
  if (!notice_.to_lead().empty()) stage_lasts_until_ = now + kSweepsForNewLeaders * context_.env.limits.sweep_interval;
  if (now < stage_lasts_until_) return;
  if (moves_under_way(catalog) && now < governed_at_ + kStalledAfter) return;
  if (!next_moves(catalog, stages_.front(), {}, context_.env.limits.moves_per_node).empty()) return;
  TH_PROBE("cluster.next_stage");
  stages_.pop_front();
}

Govern Governor::decide(const Catalog& before, const std::vector<Beat>& beats) {
  const Catalog& catalog = *context_.catalog;
  Govern govern{.seen_version = catalog.version};
  liveness_.govern(govern, catalog, context_.env.loop.now());
  Moves voters;
  for (const NodeId id : drained_nodes(catalog, before, beats)) govern.states[id] = NodeState::removed;
  for (const Beat& beat : beats) {
    if (beat.version < before.version) continue;
    for (const GroupId group : beat.settled) {
      // The catalog may have changed during the sweep. That matters only if it now wants other voters.
      if (before.moving.contains(group) && before.voters(group) == catalog.voters(group))
        govern.settled.push_back(group);
    }
    for (const auto& [group, present] : beat.voters) {
      if (before.voters(group) == catalog.voters(group)) voters[group] = present;
    }
  }
  for (const GroupId group : govern.settled) voters.erase(group);
  // No node is removed that a group is given back to, as `moving` still names it.
  if (govern.placed = moves_to_take_back(catalog, voters); !govern.placed.empty()) {
    TH_PROBE("cluster.move_taken_back");
    roster_.clear();  // The plan counted on those moves.
    stages_.clear();
    ++plan_serial_;
    return govern;
  }
  if (govern.states.empty() && !stages_.empty() && stages_.front() != catalog.placement) {
    std::map<NodeId, std::size_t> room;
    for (const Beat& beat : beats) room[beat.member.node] = moves_for(beat.slack_percent);
    govern.placed = next_moves(catalog, stages_.front(), govern.settled, context_.env.limits.moves_per_node, room);
  }
  return govern;
}

std::vector<std::uint64_t> Governor::abandoned_intents() {
  const Instant now = context_.env.loop.now();
  std::erase_if(intents_seen_, [&](const auto& seen) { return !context_.catalog->intents.contains(seen.first); });
  std::vector<std::uint64_t> abandoned;
  for (const auto& [id, intent] : context_.catalog->intents) {
    if (intents_seen_.try_emplace(id, now).first->second + context_.env.limits.catalog_change_deadline <= now)
      abandoned.push_back(id);
  }
  return abandoned;
}

std::vector<TableId> Governor::lapsed_stages() {
  const Instant now = context_.env.loop.now();
  auto earlier = std::exchange(renewals_seen_, {});
  std::vector<TableId> lapsed;
  for (const auto& [name, stage] : *context_.catalog->staged) {
    const std::pair renewal(stage.table.id, stage.renewals);
    const Instant seen = renewals_seen_[renewal] = earlier.try_emplace(renewal, now).first->second;
    if (seen + context_.env.limits.stage_lease <= now) lapsed.push_back(stage.table.id);
  }
  return lapsed;
}

void Governor::commit(const CatalogCommand& command) {
  const bool logs_doubt = doubts_time(command);
  context_.replicas.propose(kCatalogGroup, encode(command), [this, logs_doubt](const Result<Bytes>& outcome) {
    if (outcome && logs_doubt) has_unlogged_doubt_ = false;
    context_.catalog.absorb_local();
    end_round();
  });
}

void Governor::end_round() {
  in_round_ = false;
  Duration gap = context_.env.limits.sweep_interval;
  if (woken_) gap = kLeastGap;
  // Every round of moves is a new catalog for every node to store, so they come no faster than this.
  if (!context_.catalog->moving.empty() || !notice_.to_lead().empty())
    gap = std::min(context_.env.limits.sweep_interval, kMovingGap);
  timer_.start(gap, [this] { start_round(); });
}

}  // namespace th::cluster
