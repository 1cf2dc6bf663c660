#include "deploy/service_problems.h"

namespace th::deploy {

std::vector<Problem> diagnose_services(const Catalog& catalog, const Artifacts& artifacts) {
  std::vector<Problem> problems;
  for (const auto& [name, service] : catalog.services) {
    if (service.versions.empty()) continue;
    const Digest& native = service.versions.back().native;
    if (const auto program = artifacts.find(native); program && program->needs_rebuild()) {
      problems.push_back({"warning", fmt::format("Service {} was built with an earlier SDK, and must be rebuilt", name),
                          "It keeps that SDK's wrong answers, which the changelog lists. Run tallyhost build on its "
                          "source, and deploy it."});
    } else if (const std::optional<Error> failure = artifacts.failure(native)) {
      problems.push_back({"warning", fmt::format("This node cannot load service {}: {}", name, failure->detail),
                          "It tries again by itself. If this lasts, deploy the service again."});
    }
  }
  return problems;
}

}  // namespace th::deploy
