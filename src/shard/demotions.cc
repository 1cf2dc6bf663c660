#include "shard/demotions.h"

#include "catalog/commands.h"
#include "cluster/proposer.h"

namespace th {
namespace {

constexpr Duration kProposeEvery = 1s;

}  // namespace

Demotions::Demotions(Env& env, Cluster& cluster, ReuseAudit& audit)
    : cluster_(cluster), audit_(audit), again_(env.loop) {
  audit.on_demotion([this] { propose(); });
}

std::vector<DemotedStage> Demotions::all() const {
  const Catalog& catalog = *cluster_.catalog();
  std::vector<DemotedStage> stages = unrecorded();
  for (const auto& [name, service] : catalog.services) {
    const ServiceVersion& live = service.versions.back();
    const auto recorded = catalog.demoted.find(live.artifact);
    if (recorded == catalog.demoted.end()) continue;
    for (const auto& [stage, why] : recorded->second) stages.push_back({live.native, why, stage});
  }
  return stages;
}

std::vector<DemotedStage> Demotions::unrecorded() const {
  const Catalog& catalog = *cluster_.catalog();
  std::vector<DemotedStage> stages = audit_.demoted();
  std::erase_if(stages, [&](const DemotedStage& each) {
    for (const auto& [name, service] : catalog.services) {
      for (const ServiceVersion& version : service.versions) {
        if (version.native == each.native && !catalog.demotes(version.artifact, each.stage)) return false;
      }
    }
    return true;
  });
  return stages;
}

void Demotions::propose() {
  std::vector<Proposal> proposals;
  for (DemotedStage& each : unrecorded()) {
    proposals.push_back(
        {kCatalogGroup, encode(CatalogCommand(DemoteStage{each.native, each.stage, std::move(each.why)}))});
  }
  if (proposals.empty()) return;
  cluster_.proposer().submit(std::move(proposals), kProposeEvery, [](const std::vector<Result<Bytes>>&) {});
  again_.start(kProposeEvery, [this] { propose(); });
}

}  // namespace th
