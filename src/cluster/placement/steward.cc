#include "cluster/placement/steward.h"

#include <algorithm>
#include <ranges>

#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "cluster/routing/drift.h"
#include "cluster/routing/notes.h"
#include "partition/partition.h"

namespace th::cluster {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kBulletinSlack = 2s;  // A sweep can take this long.
constexpr Duration kDeclarationLasts = 1min;
constexpr Duration kOpenDeclarationLasts = 1s;  // Changer repeats it while the request is open.
constexpr Duration kHandoverStall = 500ms;
constexpr Duration kHandoverPoll = 10ms;
// One pause is a failure, for elections to deal with. Only lag that goes on makes a node slow.
constexpr Duration kLongestSample = 250ms;

void add_sample(Duration& average, Duration sample) { average += (std::min(sample, kLongestSample) - average) / 8; }

template <class Test>
bool all_placed_here(const Context& context, Test holds) {
  const Catalog& catalog = *context.catalog;
  for (GroupId group; group.value < catalog.placement.size(); group = group.next()) {
    if (!contains(catalog.placement[group.value], context.env.self) || catalog.moving.contains(group)) continue;
    const std::optional<GroupStatus> status = context.replicas.status(group);
    if (!status || !holds(*status)) return false;
  }
  return true;
}

std::vector<Member> forgotten_disks(const Context& context) {
  std::set<Member> disks;
  for (const GroupId group : context.replicas.groups()) {
    for (const Member member : context.replicas.status(group)->members.all()) {
      if (!context.catalog->remembers(member)) disks.insert(member);
    }
  }
  return {disks.begin(), disks.end()};
}

NodeRoom room_of(const Replicas& replicas) {
  if (replicas.has_room(GroupKind::partition)) return NodeRoom::ample;
  return replicas.has_room(GroupKind::results) ? NodeRoom::no_rows : NodeRoom::no_results;
}

void publish(const Catalog& catalog, Metrics& metrics) {
  metrics.gauge("catalog_version", "The version of this node's copy of the catalog.")
      .Set(static_cast<double>(catalog.version));
  metrics.gauge("moving_groups", "Groups whose replicas are moving between nodes.")
      .Set(static_cast<double>(catalog.moving.size()));
  const auto is_away = [&](NodeId id) { return catalog.find(id) == nullptr || !expected_up(catalog.find(id)->state); };
  const auto is_abandoned = [&](const auto& nodes) { return std::ranges::all_of(nodes, is_away); };
  metrics.gauge("groups_without_a_node", "Groups whose replicas are all on absent or dead nodes.")
      .Set(static_cast<double>(std::ranges::count_if(catalog.placement, is_abandoned)));
  for (const NodeState state : {NodeState::active, NodeState::absent, NodeState::draining, NodeState::dead}) {
    const auto count = std::ranges::count(catalog.nodes, state, [](const auto& node) { return node.second.state; });
    metrics
        .gauge("nodes", "The cluster's nodes, by their state in the catalog.",
               {{"state", std::string(to_string(state))}})
        .Set(static_cast<double>(count));
  }
}

constexpr const char* kDoubtedPath = "cluster/doubted";

bool is_in_doubt(const GroupStatus& status) { return !status.awaited.empty() || status.awaits_seeds; }

bool doubts_any_group(const Replicas& replicas) {
  return std::ranges::any_of(replicas.groups(), [&](GroupId group) {
    const auto status = replicas.status(group);
    return status && is_in_doubt(*status);
  });
}

}  // namespace

Steward::Steward(Context context, Refresher& refresher, LoadMeter& meter, bool was_stopped)
    : context_(context),
      meter_(meter),
      mover_(context, refresher),
      warmer_(context),
      heat_keeper_(context, warmer_),
      reclaimer_(context, warmer_, was_stopped),
      lender_(
          context, meter, reclaimer_, [this](GroupId group) { return willing_ && is_warm(group); },
          [this] { return !cold_; }),
      worked_(meter.worked()),
      timer_(context.env.loop) {
  for (const Member disk : read_note<std::vector<Member>>(context.env.disk, kDoubtedPath)) doubted_.insert(disk);
  context.catalog.on_change([this] {
    update_lost();
    publish(*context_.catalog, context_.env.metrics);
  });
  timer_.start(0ms, [this] { tick(); });
}

// The entries that this node dates choose what a restore to a time holds, so a wrong clock here yields to the others.
void Steward::compare_clocks(const Bulletin& bulletin, std::int64_t wall_us) {
  const std::int64_t shown_us = std::exchange(shown_us_, wall_us);
  const bool was_counted = bulletin_ && bulletin_->leader.term == bulletin.leader.term &&
                           bulletin_->round + 1 == bulletin.round && !contains(bulletin.missed, context_.env.self);
  if (!was_counted || !bulletin.wall_us) return;
  const std::int64_t agreed_us = bulletin.agreed_us->value_or(*bulletin.wall_us);
  if (!*bulletin.clocks_differ) agreed_lead_ = Duration(agreed_us) - bulletin_at_.time_since_epoch();
  const bool is_wrong = bulletin.tells_apart(shown_us, agreed_us);
  EpochClock& clock = context_.bus.epochs();
  is_wrong ? clock.follow_time(agreed_us, bulletin_at_) : clock.follow_own_time();
}

std::int64_t Steward::clock_error_us(const Bulletin& bulletin, std::int64_t wall_us) const {
  if (!agreed_lead_) return Beat::kNoTimeHeard;
  const std::int64_t agreed_us = (context_.env.loop.now().time_since_epoch() + *agreed_lead_).count();
  return bulletin.tells_apart(wall_us, agreed_us) ? std::abs(wall_us - agreed_us) : 0;
}

Beat Steward::hear(const News& news) {
  Loop& loop = context_.env.loop;
  for (const Member& member : news.lost) declared_lost_[member] = loop.now();
  if (!news.lost.empty()) declarations_[news.lost] = loop.now();
  // Before the word ends the wait for the lost disks.
  const auto keeper = news.lost.empty() ? std::nullopt : context_.replicas.status(kCatalogGroup);
  if (!news.lost.empty() && doubts_any_group(context_.replicas)) {
    const std::size_t known = doubted_.size();
    doubted_.insert(news.lost.begin(), news.lost.end());
    if (doubted_.size() > known)
      write_note(context_.env.disk, kDoubtedPath, std::vector(doubted_.begin(), doubted_.end()));
  }
  update_lost();
  Beat beat{.member = context_.replicas.self(),
            .version = context_.catalog->version,
            .wall_us = loop.wall_us(),
            .lag_us = (loop_lag_ + log_lag_).count(),
            .slack_percent = static_cast<std::uint32_t>(100 * std::max(kTick - work_a_tick_, 0us) / kTick),
            .hash = context_.catalog->stamp().hash,
            .room = room_of(context_.replicas),
            .token_lease_us = context_.env.limits.token_lease.count()};
  if (!news.lost.empty()) beat.forgotten = forgotten_disks(context_);
  beat.doubts_catalog.set(context_.env.level, keeper && is_in_doubt(*keeper));
  beat.doubted_groups.set(context_.env.level,
                          std::ranges::any_of(news.lost, [this](Member disk) { return doubted_.contains(disk); }));
  const bool is_current = news.bulletin && context_.catalog->includes(news.stamp);
  if (is_current) compare_clocks(*news.bulletin, beat.wall_us);
  if (news.bulletin) beat.clock_error_us.set(context_.env.level, clock_error_us(*news.bulletin, beat.wall_us));
  if (!is_current) {
    beat.stock.checked = false;
    return beat;
  }

  bulletin_ = news.bulletin;
  bulletin_at_ = loop.now();
  mover_.report(beat);
  beat.stock = stock();
  check_strays();
  beat.warming = reclaimer_.prepare(bulletin_->to_lead);
  if (bulletin_->wants_samples) beat.sample = take_sample();
  return beat;
}

bool Steward::is_warm(GroupId partition) {
  return kind_of(partition) == GroupKind::partition &&
         std::ranges::all_of(caches_, [partition](Cache& cache) { return cache.is_warm(partition_of(partition)); });
}

HostSample Steward::take_sample() {
  HostSample sample;
  for (const GroupId group : context_.replicas.groups()) {
    if (kind_of(group) != GroupKind::partition) continue;
    if (!is_warm(group)) sample.cold.push_back(partition_of(group));
    // One that is still opening its files would seem empty.
    const auto machine = context_.replicas.leads(group) ? context_.replicas.machine(group) : nullptr;
    if (!machine) continue;
    PartitionSample& led = sample.led[partition_of(group)];
    if (const auto partition = std::dynamic_pointer_cast<Partition>(machine)) {
      const auto version = partition->version();
      led = {.stored_rows = version->stored_rows(), .stored_bytes = version->stored_bytes()};
    }
  }
  return sample;
}

const Bulletin* Steward::bulletin() const {
  const Duration lasts = 2 * context_.env.limits.sweep_interval + kBulletinSlack;
  return bulletin_ && context_.env.loop.now() - bulletin_at_ < lasts ? &*bulletin_ : nullptr;
}

bool Steward::slow() const { return bulletin() != nullptr && contains(bulletin()->slow, context_.env.self); }

bool Steward::holds_its_groups() const {
  return all_placed_here(context_, [this](const GroupStatus& status) {
    return status.caught_up && contains(status.members.voters, context_.replicas.self());
  });
}

bool Steward::is_missed_nowhere() const {
  return std::ranges::all_of(context_.catalog->moving, [this](const auto& move) {
    if (!contains(move.second, context_.env.self)) return true;
    const std::optional<GroupStatus> status = context_.replicas.status(move.first);
    return status && status->caught_up && contains(status->members.voters, context_.replicas.self());
  });
}

bool Steward::has_caught_up() {
  if (caught_up_ || !holds_its_groups() || !is_missed_nowhere() || loading_ || !stocked_) return caught_up_;
  const Instant now = context_.env.loop.now();
  if (!warm_by_) warm_by_ = now + context_.env.limits.sums_patience;
  return caught_up_ = warm() || now >= *warm_by_;
}

void Steward::follow_rebuild() {
  const Member self = context_.replicas.self();
  if (disk_ == Disk::empty && context_.catalog->names(self)) {
    const auto votes = [&](const GroupStatus& status) { return contains(status.members.voters, self); };
    disk_ = all_placed_here(context_, votes) ? Disk::whole : Disk::rebuilding;
  }
  if (disk_ == Disk::rebuilding && has_caught_up()) disk_ = Disk::whole;
}

void Steward::tick() {
  follow_rebuild();
  update_lost();
  update_willing();
  heat_keeper_.rewarm();
  reclaimer_.tick(willing_);
  update_cold();
  if (bulletin() != nullptr) mover_.tick();
  probe_log();
  const Duration worked = meter_.worked();
  add_sample(work_a_tick_, worked - std::exchange(worked_, worked));
  timer_.start(kTick, [this, due = context_.env.loop.now() + kTick] {
    add_sample(loop_lag_, context_.env.loop.now() - due);
    tick();
  });
}

// An empty task on the log's thread waits as long as a write would.
void Steward::probe_log() {
  if (std::exchange(probing_, true)) return add_sample(log_lag_, kLongestSample);
  Loop& loop = context_.env.loop;
  offload(
      context_.env, Pool::log, [&loop] { return loop.now(); },
      [this, posted = loop.now()](Instant ran) {
        probing_ = false;
        add_sample(log_lag_, ran - posted);
      });
}

void Steward::set_warm(bool warm) {
  warm_ = warm;
  update_willing();
}

void Steward::update_willing() {
  const bool willing = warm_ && !leaving_ && !slow() && disk_ != Disk::rebuilding;
  if (std::exchange(willing_, willing) == willing) return;
  if (slow()) log::warn("this node lags behind the others, and hands over its leaderships");
  context_.replicas.set_willing_to_lead(willing);
}

void Steward::update_cold() {
  const Catalog& catalog = *context_.catalog;
  const Instant now = context_.env.loop.now();
  std::vector<GroupId> settled = context_.replicas.groups();
  std::erase_if(settled, [&](GroupId group) {
    return kind_of(group) != GroupKind::partition || group.value >= catalog.placement.size() ||
           !contains(catalog.placement[group.value], context_.env.self) || catalog.moving.contains(group);
  });
  cold_ = false;
  for (auto& [is_warm, cold_until] : caches_) {
    std::erase_if(cold_until, [this](const auto& each) { return !context_.replicas.machine(each.first); });
    for (const GroupId group : settled) {
      Instant& until = cold_until.try_emplace(group, now + context_.env.limits.sums_patience).first->second;
      if (now < until && context_.replicas.status(group)->caught_up && is_warm(partition_of(group))) until = now;
      cold_ |= now < until;
    }
  }
  context_.replicas.set_cold(cold_);
}

void Steward::update_lost() {
  const std::vector<Member>& lost = context_.catalog->lost;
  std::erase_if(declared_lost_, [&](const auto& declared) {
    return contains(lost, declared.first) || context_.env.loop.now() - declared.second > kDeclarationLasts;
  });
  std::vector<Member> unrecorded;
  for (const auto& [member, at] : declared_lost_) unrecorded.push_back(member);
  context_.replicas.set_lost(lost, unrecorded);

  // Two requests never add up to a rescue: one of them may be a mistake that its sender takes to have failed.
  std::erase_if(declarations_,
                [&](const auto& open) { return context_.env.loop.now() - open.second > kOpenDeclarationLasts; });
  const auto widest = std::ranges::max_element(declarations_, {}, [](const auto& open) { return open.first.size(); });
  context_.replicas.set_given_up(context_.catalog->lost, context_.catalog->declarations,
                                 widest != declarations_.end() ? widest->first : std::vector<Member>());
}

// An old disk can bring back a replica whose fellows have all left the cluster since, so that none can say it has
// moved.
void Steward::check_strays() {
  const Catalog& catalog = *context_.catalog;
  for (const GroupId group : context_.replicas.groups()) {
    if (group.value < catalog.placement.size() && !contains(catalog.placement[group.value], context_.env.self))
      context_.replicas.ask_if_removed(group, catalog.voters(group));
  }
}

void Steward::step_aside(Task done) {
  leaving_ = true;
  update_willing();
  await_handover(SIZE_MAX, {}, std::move(done));
}

std::size_t Steward::leaderships_to_hand_over() const {
  return std::ranges::count_if(context_.replicas.groups(), [&](GroupId group) {
    if (!context_.replicas.leads(group)) return false;
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    return status && std::ranges::any_of(status->members.voters, [&](const Member& voter) {
             return voter.node != context_.env.self && !contains(status->lagging, voter.node);
           });
  });
}

// Gives up once the count stops falling, as when the other nodes are leaving too.
void Steward::await_handover(std::size_t fewest, Instant deadline, Task done) {
  context_.env.loop.start_timer(kHandoverPoll, [this, fewest, deadline, done = std::move(done)]() mutable {
    const std::size_t left = leaderships_to_hand_over();
    const Instant now = context_.env.loop.now();
    if (left < fewest) deadline = now + kHandoverStall;
    if (left == 0 || now >= deadline) return done();
    await_handover(std::min(left, fewest), deadline, std::move(done));
  });
}

}  // namespace th::cluster
