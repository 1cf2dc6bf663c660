#include "catalog/catalog.h"

#include <algorithm>

#include "base/contains.h"

namespace th {

std::string_view to_string(NodeState state) {
  switch (state) {
    case NodeState::active:
      return "active";
    case NodeState::absent:
      return "absent";
    case NodeState::draining:
      return "draining";
    case NodeState::removed:
      return "removed";
    case NodeState::dead:
      return "dead";
  }
  return "unknown";
}

const KeyedChange* Catalog::find(const ChangeKey& key) const {
  const auto found = std::ranges::find(keyed_changes, key.id, [](const KeyedChange& one) { return one.key.id; });
  return found == keyed_changes.end() ? nullptr : &*found;
}

const NodeInfo* Catalog::find(NodeId node) const {
  const auto found = nodes.find(node);
  return found == nodes.end() ? nullptr : &found->second;
}

std::vector<NodeId> Catalog::current_nodes() const {
  std::vector<NodeId> current;
  for (const auto& [id, node] : nodes) {
    if (node.state != NodeState::removed) current.push_back(id);
  }
  return current;
}

bool Catalog::names(Member member) const {
  const NodeInfo* info = find(member.node);
  return info != nullptr && info->incarnation == member.incarnation;
}

bool Catalog::prefers(GroupId group, NodeId node) const {
  return group.value < placement.size() && placement[group.value].front() == node;
}

std::vector<Member> Catalog::voters(GroupId group) const {
  std::vector<Member> members;
  for (const NodeId node : placement[group.value]) members.push_back({node, nodes.at(node).incarnation});
  return members;
}

std::vector<NodeId> Catalog::holders(GroupId group) const {
  std::vector<NodeId> all = placement[group.value];
  if (const auto move = moving.find(group); move != moving.end()) {
    for (const NodeId node : move->second) {
      if (!contains(all, node)) all.push_back(node);
    }
  }
  return all;
}

}  // namespace th
