#include "cluster/placement/leader_notice.h"

#include <algorithm>

#include "base/check.h"

namespace th::cluster {

void LeaderNotice::hold_back(const Catalog& catalog, Moves& moves, const std::vector<Beat>& beats, Instant now,
                             Duration longest) {
  std::map<NodeId, std::vector<GroupId>> planned;
  for (const auto& [group, members] : moves) {
    const std::vector<NodeId>& present = catalog.placement[group.value];
    if (kind_of(group) != GroupKind::partition || !std::ranges::is_permutation(members, present)) continue;
    if (members.front() != present.front()) planned[members.front()].push_back(group);
  }
  if (to_lead_.empty()) given_at_ = now;
  const bool warm = planned == to_lead_ && std::ranges::none_of(beats, &Beat::warming);
  if (warm || now >= given_at_ + longest) {
    to_lead_.clear();
    return;
  }
  to_lead_ = std::move(planned);
  for (const auto& [node, groups] : to_lead_) {
    TH_PROBE("cluster.notice_to_lead");
    for (const GroupId group : groups) moves.erase(group);
  }
}

}  // namespace th::cluster
