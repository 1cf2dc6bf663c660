#include "cluster/placement/roll_call.h"

#include <ranges>

#include "base/limits.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr int kMostSteadySpells = 6;  // A link that stays cut for longer has its detour.

}  // namespace

void RollCall::restart() {
  answered_.clear();
  is_complete_ = false;
  until_ = context_.env.loop.now() + kMostSteadySpells * context_.env.limits.steady_after;
}

// The coordinators, and for one of those every node.
std::set<NodeId> RollCall::partners() const {
  const Catalog& catalog = *context_.catalog;
  std::set<NodeId> nodes;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal)
    std::ranges::copy(catalog.placement[result_group(ordinal).value], std::inserter(nodes, nodes.end()));
  if (nodes.contains(context_.env.self))
    std::ranges::copy(catalog.nodes | std::views::keys, std::inserter(nodes, nodes.end()));
  std::erase_if(nodes, [&](NodeId node) { return node == context_.env.self || !catalog.find(node)->up(); });
  return nodes;
}

void RollCall::tick() {
  if (context_.env.loop.now() >= until_) return;
  is_complete_ = true;
  for (const NodeId node : partners()) {
    if (answered_.contains(node)) continue;
    is_complete_ = false;
    if (!asked_.insert(node).second) continue;
    context_.bus.ask(node, Ping{}, kPingTimeout, [this, node](const Result<>& answer) {
      asked_.erase(node);
      if (answer) answered_.insert(node);
    });
  }
}

}  // namespace th::cluster
