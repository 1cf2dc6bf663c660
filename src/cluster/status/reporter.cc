#include "cluster/status/reporter.h"

#include "base/contains.h"
#include "base/limits.h"
#include "cluster/routing/ask_all.h"
#include "cluster/routing/detour.h"
#include "partition/partition.h"

namespace th::cluster {
namespace {

constexpr Duration kInspectTimeout = 1s;
constexpr Duration kDetourTimeout = 500ms;
constexpr Duration kSecondLook = 100ms;
constexpr Duration kDiskInterval = 2s;
constexpr Duration kProgressInterval = 1s;
constexpr unsigned kLooksUntilStalled = 5;  // Well above the two seconds after which a log counts as stuck.
constexpr unsigned kLooksUntilBehind = 2;   // An election or a burst of writes ends sooner.

Inspections answered(Replies<Inspect> replies) {
  Inspections inspections;
  for (auto& [node, reply] : replies) {
    if (reply) inspections[node] = *std::move(reply);
  }
  return inspections;
}

}  // namespace

Reporter::Reporter(Context context, const Joiner& joiner, Steward& steward, const LoadMeter& meter, const Lease& lease,
                   const Contact& contact, const Restarts& restarts)
    : context_(context),
      joiner_(joiner),
      steward_(steward),
      meter_(meter),
      lease_(lease),
      contact_(contact),
      restarts_(restarts),
      disk_timer_(context.env.loop),
      progress_timer_(context.env.loop) {
  detour::serve<Inspect>(context.bus, [this](NodeId, Inspect, Done<Inspection> reply) { reply(inspect()); });
  measure_disk();
  watch_progress();
}

void Reporter::measure_disk() {
  offload(
      context_.env, Pool::storage, [&disk = context_.env.disk] { return disk.free_bytes(); },
      [this](const Result<std::uint64_t>& free_bytes) {
        free_bytes_ = free_bytes.value_or(0);
        disk_timer_.start(kDiskInterval, [this] { measure_disk(); });
      });
}

void Reporter::watch_progress() {
  std::map<GroupId, Progress> before = std::exchange(progress_, {});
  awaits_repair_ = false;
  for (const GroupId group : context_.replicas.groups()) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status) continue;
    Progress& progress = progress_[group] = before[group];
    const bool has_work = status->applied < (status->leading ? status->logged : status->committed);
    const bool stands = std::exchange(progress.applied, status->applied) == status->applied;
    progress.looks_stalled = (has_work && stands) || !context_.replicas.machine(group) ? progress.looks_stalled + 1 : 0;
    if (progress.looks_since_caught_up) ++*progress.looks_since_caught_up;
    if (status->caught_up) progress.looks_since_caught_up = 0;
    awaits_repair_ =
        awaits_repair_ || (status->damaged && !status->given_up && !status->leading && status->hint.leader);
  }
  progress_timer_.start(kProgressInterval, [this] { watch_progress(); });
}

bool Reporter::ready() {
  const Catalog& catalog = *context_.catalog;
  const Member self = context_.replicas.self();
  if (!joiner_.joined() || steward_.leaving() || catalog.find(self.node)->state == NodeState::removed) return false;
  return steward_.has_caught_up() && steward_.is_back() && !awaits_repair_;
}

Inspection Reporter::inspect() {
  Inspection inspection{.node = {context_.env.self, true, ready(), free_bytes_, steward_.slow(), joiner_.joined()},
                        .incarnation = context_.replicas.self().incarnation};
  if (fill_in_) fill_in_(inspection.node);
  inspection.node.reserve_bytes = context_.env.limits.disk_reserve_bytes;
  inspection.node.cold = steward_.cold();
  inspection.node.pooled_us.set(context_.env.level, meter_.pooled_us());
  inspection.node.looping = restarts_.looping();
  inspection.node.wall_us = context_.env.loop.wall_us();
  inspection.node.in_touch = lease_.held() && !contact_.cut_off();
  if (context_.replicas.leads(kCatalogGroup) && steward_.bulletin() != nullptr)
    std::ranges::copy(steward_.bulletin()->detoured, std::back_inserter(inspection.node.unreached));
  inspection.node.stock = steward_.stock();
  for (const GroupId group : context_.replicas.groups()) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (!status) continue;
    inspection.groups[group] = inspect(*status);
    for (const Member silent : status->silent) {
      if (context_.catalog->names(silent) && !contains(inspection.node.unreached, silent.node))
        inspection.node.unreached.push_back(silent.node);
    }
  }
  return inspection;
}

ReplicaReport Reporter::inspect(const GroupStatus& status) {
  Progress& progress = progress_[status.group];
  if (status.caught_up) progress.looks_since_caught_up = 0;
  const std::shared_ptr<StateMachine> machine = context_.replicas.machine(status.group);
  ReplicaReport report{
      .hint = status.leading ? status.hint : LeaderHint{},
      .members = status.members,
      .committed = status.committed,
      .behind = status.behind,
      .awaited = status.awaited,
      .undeclared = status.undeclared,
      .damaged = status.damaged,
      .set_aside = status.set_aside,
      .awaits_seeds = status.awaits_seeds,
      .awaits_word = status.awaits_word,
      .current = machine && progress.looks_since_caught_up && *progress.looks_since_caught_up <= kLooksUntilBehind,
      .stalled = progress.looks_stalled >= kLooksUntilStalled && progress.applied == status.applied};
  if (const auto partition = std::dynamic_pointer_cast<Partition>(machine)) {
    const auto version = partition->version();
    report.rows = version->stored_rows();
    report.size_bytes = version->stored_bytes();
    report.counted = true;
    report.run_us = meter_.run_us(partition_of(status.group));
  }
  return report;
}

void Reporter::report(Fn<void(ClusterReport)> done) {
  waiting_.push_back(std::move(done));
  if (!std::exchange(asking_, true)) context_.env.loop.post([this] { ask_nodes(); });
}

void Reporter::ask_nodes() {
  served_ = std::exchange(waiting_, {});
  ask_all(
      context_.bus, context_.catalog->current_nodes(), Inspect{}, kInspectTimeout, [this](Replies<Inspect> replies) {
        std::vector<NodeId> silent;
        for (const auto& [node, reply] : replies) {
          if (!reply && expected_up(context_.catalog->nodes.at(node).state)) silent.push_back(node);
        }
        Inspections first = answered(std::move(replies));
        const ClusterReport report = survey(*context_.catalog, first);
        if (silent.empty() &&
            std::ranges::all_of(report.groups, [](const GroupReport& one) { return bool(one.hint.leader); }))
          return deliver(report);
        context_.env.loop.start_timer(
            kSecondLook, [this, first = std::move(first), silent]() mutable { ask_again(std::move(first), silent); });
      });
}

// A group that is being handed over has no leader for a moment, which is no cause for alarm. And a silent node may be
// cut off from this one alone, so it is now asked through a third as well.
void Reporter::ask_again(Inspections first, const std::vector<NodeId>& silent) {
  struct Look {
    Inspections first;
    Inspections second;
    Inspections relayed;
    std::size_t open = 0;
  };
  std::vector<NodeId> others = ids_of(first);
  std::erase(others, context_.env.self);
  std::vector<Way> ways{{context_.env.self}};
  for (const NodeId node : others) ways.push_back({node});
  for (const NodeId node : silent) {
    if (node == context_.env.self || others.empty()) continue;
    ways.push_back({node});
    ways.push_back({node, others[context_.env.loop.random() % others.size()]});
  }
  const auto look = std::make_shared<Look>(Look{.first = std::move(first), .open = ways.size()});
  for (const Way way : ways) {
    detour::ask(context_.bus, way, Inspect{}, contains(silent, way.to) ? kDetourTimeout : kInspectTimeout,
                [this, look, way](Result<Inspection> reply) {
                  if (reply) (way.via ? look->relayed : look->second)[way.to] = *std::move(reply);
                  if (--look->open == 0) conclude(look->first, std::move(look->second), std::move(look->relayed));
                });
  }
}

void Reporter::conclude(const Inspections& first, Inspections second, Inspections relayed) {
  for (auto& [node, inspection] : relayed) {
    if (second.try_emplace(node, std::move(inspection)).second && second.contains(context_.env.self))
      second.at(context_.env.self).node.unreached.push_back(node);
  }
  ClusterReport report = survey(*context_.catalog, second);
  const ClusterReport earlier = survey(*context_.catalog, first);
  for (std::size_t group = 0; group < earlier.groups.size(); ++group) {
    const bool still_there = second.contains(earlier.groups[group].hint.leader);
    if (still_there && !report.groups[group].hint.leader) report.groups[group] = earlier.groups[group];
  }
  deliver(report);
}

void Reporter::deliver(const ClusterReport& report) {
  for (auto& done : std::exchange(served_, {})) done(report);
  asking_ = !waiting_.empty();
  if (asking_) ask_nodes();
}

}  // namespace th::cluster
