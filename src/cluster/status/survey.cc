#include "cluster/status/survey.h"

namespace th::cluster {
namespace {

using Sightings = std::map<NodeId, const ReplicaReport*>;

void add_new(std::vector<NodeId>& nodes, NodeId node) {
  if (!contains(nodes, node)) nodes.push_back(node);
}

// The latest leader, or else the replica that has seen most committed.
const ReplicaReport* best_informed(const Sightings& sightings) {
  const ReplicaReport* best = nullptr;
  for (const auto& [node, seen] : sightings) {
    if (seen->members.voters.empty()) continue;
    if (best == nullptr || std::pair(seen->hint.term, seen->committed) > std::pair(best->hint.term, best->committed))
      best = seen;
  }
  return best;
}

// Rows are not lost with their leader, so without one the fullest replica speaks for them.
void count_rows(GroupReport& report, const Sightings& sightings) {
  for (const auto& [node, seen] : sightings) {
    const bool speaks = report.hint.leader ? node == report.hint.leader : seen->counted && seen->rows >= report.rows;
    if (!speaks) continue;
    std::tie(report.rows, report.size_bytes, report.counted) = std::tie(seen->rows, seen->size_bytes, seen->counted);
    if (report.hint.leader) report.run_us = seen->run_us;
  }
}

GroupReport survey_group(const Catalog& catalog, GroupId group, const Inspections& inspections,
                         const Sightings& sightings) {
  GroupReport report{.preferred = catalog.placement[group.value].front()};
  for (const auto& [node, seen] : sightings) {
    for (const NodeId voter : seen->awaited) add_new(report.awaited, voter);
    for (const NodeId lost : seen->undeclared) add_new(report.undeclared, lost);
    if (seen->set_aside) report.set_aside.push_back(node);
    if (seen->awaits_seeds) report.unseeded.push_back(node);
    if (seen->awaits_word) report.unvouched.push_back(node);
  }
  const ReplicaReport* best = best_informed(sightings);
  if (best == nullptr) {
    report.replicas = catalog.holders(group);
    return report;
  }
  report.hint = best->hint;
  report.lagging = best->behind;
  report.stalled = best->hint.leader && best->stalled;
  for (const Member& voter : best->members.voters) {
    add_new(report.replicas, voter.node);
    const auto running = inspections.find(voter.node);
    const bool on_other_disk = running != inspections.end() && running->second.incarnation != voter.incarnation;
    if (on_other_disk) add_new(report.replaced, voter.node);
    if (on_other_disk || !catalog.names(voter)) {
      if (report.hint.leader) add_new(report.lagging, voter.node);
      continue;
    }
    const auto seen = sightings.find(voter.node);
    if (seen == sightings.end()) continue;
    if (seen->second->damaged) {
      report.damaged.push_back(voter.node);
    } else if (seen->second->current && !seen->second->stalled && !contains(best->behind, voter.node)) {
      report.sound.push_back(voter.node);
    }
  }
  if (report.hint.leader) {
    for (const Member& learner : best->members.learners) add_new(report.lagging, learner.node);
  }
  count_rows(report, sightings);
  return report;
}

}  // namespace

ClusterReport survey(const Catalog& catalog, const Inspections& inspections) {
  ClusterReport report;
  std::vector<Sightings> sightings(catalog.placement.size());
  for (const auto& [id, node] : catalog.nodes) {
    const auto inspection = inspections.find(id);
    if (inspection == inspections.end()) {
      report.nodes.push_back({.id = id});
      continue;
    }
    report.nodes.push_back(inspection->second.node);
    for (const auto& [group, seen] : inspection->second.groups) {
      if (group.value < sightings.size()) sightings[group.value][id] = &seen;
    }
  }
  for (GroupId group; group.value < sightings.size(); group = group.next()) {
    report.groups.push_back(survey_group(catalog, group, inspections, sightings[group.value]));
  }
  return report;
}

}  // namespace th::cluster
