#include "sim/deploys.h"

#include <algorithm>

namespace th::sim {

std::size_t Deploys::on_sent(std::string artifact) {
  deploys_.push_back({std::move(artifact), ++now_});
  return deploys_.size() - 1;
}

bool Deploys::replaced_by(const Deploy& deploy, Moment moment) const {
  return deploy.acknowledged && std::ranges::any_of(deploys_, [&](const Deploy& later) {
           return later.sent > *deploy.acknowledged && later.acknowledged && *later.acknowledged <= moment;
         });
}

void Deploys::check(std::uint64_t call, Moment sent, const std::string& artifact) {
  const auto allows = [&](const Deploy& deploy) { return deploy.artifact == artifact && !replaced_by(deploy, sent); };
  if (std::ranges::any_of(deploys_, allows)) return;
  verdict_.violate("deploy", "call {} ran {}, which was no longer live when the call was sent", call, artifact);
}

}  // namespace th::sim
