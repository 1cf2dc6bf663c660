#include "deploy/service_problems.h"

#include "deploy/guest_level.h"

namespace th::deploy {
namespace {

Problem earlier_sdk(const std::string& service, const Program& program, Level level) {
  const std::string what = fmt::format("Service {} was built with an earlier SDK, and must be rebuilt", service);
  const std::string remedy = "Run this release's tallyhost build on its source, and deploy it.";
  if (!check_sdk(program, level, Code::failed)) return {"warning", what, "Its calls are refused. " + remedy};
  return {
      "warning", what,
      "It keeps that SDK's wrong answers, which the changelog lists, and the upgrade cannot be finished. " + remedy};
}

}  // namespace

std::vector<Problem> diagnose_services(const Catalog& catalog, const Artifacts& artifacts) {
  std::vector<Problem> problems;
  for (const auto& [name, service] : catalog.services) {
    if (service.versions.empty()) continue;
    const Digest& native = service.versions.back().native;
    const auto program = artifacts.find(native);
    if (program && program->needs_rebuild()) {
      problems.push_back(earlier_sdk(name, *program, catalog.level));
    } else if (const std::optional<Error> failure = artifacts.failure(native)) {
      problems.push_back({"warning", fmt::format("This node cannot load service {}: {}", name, failure->detail),
                          "It tries again by itself. If this lasts, deploy the service again."});
    }
  }
  return problems;
}

}  // namespace th::deploy
