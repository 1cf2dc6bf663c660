#include "cluster/reporter.h"

#include "base/contains.h"
#include "partition/partition.h"

namespace th::cluster {
namespace {

constexpr Duration kInspectTimeout = 1s;
constexpr Duration kSecondLook = 100ms;
constexpr Duration kDiskInterval = 2s;

void add_new(std::vector<NodeId>& nodes, NodeId node) {
  if (!contains(nodes, node)) nodes.push_back(node);
}

GroupReport describe_led(const Catalog& catalog, const GroupStatus& status) {
  GroupReport report{.hint = status.hint, .lagging = status.behind};
  for (const Member& voter : status.members.voters) {
    add_new(report.replicas, voter.node);
    if (!catalog.names(voter)) add_new(report.lagging, voter.node);
  }
  for (const Member& learner : status.members.learners) add_new(report.lagging, learner.node);
  return report;
}

void count_rows(GroupReport& report, const PartitionVersion& version) {
  report.rows = version.stored_rows();
  report.size_bytes = version.stored_bytes();
  report.counted = true;
}

}  // namespace

Reporter::Reporter(Context context, const Joiner& joiner, Steward& steward, const LoadMeter& meter)
    : context_(context), joiner_(joiner), steward_(steward), meter_(meter), disk_timer_(context.env.loop) {
  context.bus.serve<Inspect>([this](NodeId, Inspect, Done<Inspection> reply) { reply(inspect()); });
  measure_disk();
}

void Reporter::measure_disk() {
  offload(
      context_.env, Pool::storage, [&disk = context_.env.disk] { return disk.free_bytes(); },
      [this](const Result<std::uint64_t>& free_bytes) {
        free_bytes_ = free_bytes.value_or(0);
        disk_timer_.start(kDiskInterval, [this] { measure_disk(); });
      });
}

bool Reporter::ready() {
  const Catalog& catalog = *context_.catalog;
  const Member self = context_.replicas.self();
  if (!joiner_.joined() || steward_.leaving() || catalog.find(self.node)->state == NodeState::removed) return false;
  if (caught_up_) return true;
  caught_up_ = steward_.holds_its_groups() && steward_.warm() && stocked_;
  return caught_up_;
}

Inspection Reporter::inspect() {
  Inspection inspection{.node = {context_.env.self, true, ready(), free_bytes_, steward_.slow(), joiner_.joined()}};
  if (fill_in_) fill_in_(inspection.node);
  inspection.node.wall_us = context_.env.loop.wall_us();
  for (const GroupId group : context_.replicas.groups()) {
    const std::optional<GroupStatus> status = context_.replicas.status(group);
    if (status && status->leading) {
      inspection.groups[group] = describe_led(*context_.catalog, *status);
    } else if (status && !status->awaited.empty()) {
      inspection.groups[group].awaited = status->awaited;
    }
    if (const auto partition = std::dynamic_pointer_cast<Partition>(context_.replicas.machine(group))) {
      count_rows(inspection.groups[group], *partition->version());
      inspection.groups[group].run_us = meter_.run_us(partition_of(group));
    }
  }
  return inspection;
}

void Reporter::report(Fn<void(ClusterReport)> done) {
  waiting_.push_back(std::move(done));
  if (!std::exchange(asking_, true)) context_.env.loop.post([this] { ask_nodes(); });
}

void Reporter::ask_nodes() {
  served_ = std::exchange(waiting_, {});
  ask_all(context_.bus, context_.catalog->current_nodes(), Inspect{}, kInspectTimeout, [this](Replies<Inspect> first) {
    const ClusterReport report = assemble(first);
    if (std::ranges::all_of(report.groups, [](const GroupReport& group) { return bool(group.hint.leader); })) {
      return deliver(report);
    }
    context_.env.loop.start_timer(kSecondLook,
                                  [this, first = std::move(first)]() mutable { ask_again(std::move(first)); });
  });
}

// A group that is being handed over has no leader for a moment, which is no cause for alarm.
void Reporter::ask_again(Replies<Inspect> first) {
  std::erase_if(first, [](const auto& inspection) { return !inspection.second; });
  ask_all(context_.bus, ids_of(first), Inspect{}, kInspectTimeout,
          [this, earlier = assemble(first)](const Replies<Inspect>& second) {
            ClusterReport report = assemble(second);
            for (std::size_t group = 0; group < earlier.groups.size(); ++group) {
              const NodeId leader = earlier.groups[group].hint.leader;
              const bool still_there = second.contains(leader) && second.at(leader);
              if (still_there && !report.groups[group].hint.leader) report.groups[group] = earlier.groups[group];
            }
            deliver(report);
          });
}

void Reporter::deliver(const ClusterReport& report) {
  for (auto& done : std::exchange(served_, {})) done(report);
  asking_ = !waiting_.empty();
  if (asking_) ask_nodes();
}

ClusterReport Reporter::assemble(const Replies<Inspect>& inspections) const {
  ClusterReport report;
  for (const std::vector<NodeId>& placed : context_.catalog->placement) report.groups.push_back({.replicas = placed});
  for (const auto& [id, node] : context_.catalog->nodes) {
    const auto inspection = inspections.find(id);
    const bool answered = inspection != inspections.end() && inspection->second;
    report.nodes.push_back(answered ? inspection->second->node : NodeReport{.id = id});
    if (!answered) continue;
    for (const auto& [group, seen] : inspection->second->groups) {
      if (group.value >= report.groups.size()) continue;
      GroupReport& merged = report.groups[group.value];
      std::vector<NodeId> awaited = std::move(merged.awaited);
      for (const NodeId voter : seen.awaited) add_new(awaited, voter);
      if (seen.hint.term > merged.hint.term) merged = seen;
      // Rows are not lost with their leader, so without one the fullest replica speaks for them.
      if (!merged.hint.leader && seen.counted && seen.rows >= merged.rows)
        std::tie(merged.rows, merged.size_bytes, merged.counted) = std::tie(seen.rows, seen.size_bytes, seen.counted);
      merged.awaited = std::move(awaited);
    }
  }
  for (std::size_t group = 0; group < report.groups.size(); ++group) {
    report.groups[group].preferred = context_.catalog->placement[group].front();
  }
  return report;
}

}  // namespace th::cluster
