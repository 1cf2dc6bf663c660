#include "call/live_leaders.h"

#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kLongestProbe = 10s;

}  // namespace

std::optional<GroupId> LiveLeaders::find(std::uint64_t draw) {
  for (std::uint32_t i = 0; i < kResultGroups; ++i) {
    const GroupId group = result_group(static_cast<std::uint32_t>((draw % kResultGroups + i) % kResultGroups));
    if (is_live(router_.leader(group))) return group;
    if (nodes_[router_.leader(group)].silent_since) router_.doubt(group);
    probe(group);
  }
  return std::nullopt;
}

void LiveLeaders::note_answer(NodeId id) {
  Node& node = nodes_[id];
  node.heard = env_.loop.now();
  node.silent_since.reset();
}

void LiveLeaders::note_silence(NodeId id) {
  Node& node = nodes_[id];
  node.silent_since = node.silent_since.value_or(env_.loop.now());
}

bool LiveLeaders::is_live(NodeId id) {
  if (id == env_.self) return true;
  const Node& node = nodes_[id];
  return node.heard && !breaks_.has_broken(id, *node.heard) &&
         (!node.silent_since || env_.loop.now() - *node.silent_since < env_.limits.doubt_host_after);
}

void LiveLeaders::probe(GroupId group) {
  const NodeId id = router_.leader(group);
  Node& node = nodes_[id];
  const Instant now = env_.loop.now();
  // It does not wait for the last one, whose answer may have been lost.
  if (!id || id == env_.self || (node.probed && now - *node.probed < env_.limits.doubt_host_after)) return;
  node.probed = now;
  note_silence(id);
  // The id of a call that never started.
  const ToCoordinator question{.group = group, .wish = CallId{.group = group}};
  router_.ask_leader(group, question, kLongestProbe, [this, id](const Result<ToCoordinator::Reply>& reply) {
    if (reply) note_answer(id);
  });
}

}  // namespace th
