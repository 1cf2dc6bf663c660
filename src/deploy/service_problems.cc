#include "deploy/service_problems.h"

#include "deploy/manifest_check.h"

namespace th::deploy {
namespace {

void diagnose_stages(const std::string& service, const abi::Manifest& manifest, std::vector<Problem>& problems) {
  std::vector<std::string_view> refused;
  std::vector<std::string_view> marked;
  for (const abi::Stage& stage : manifest.stages) {
    if (!check_iterable_inputs(manifest, stage)) {
      refused.push_back(stage.name);
    } else if (stage.shape == abi::Shape::partition && (stage.additive || stage.combine)) {
      marked.push_back(stage.name);
    }
  }
  if (!refused.empty()) {
    problems.push_back(
        {"warning",
         fmt::format("Service {} has stages that loop over two inputs, and are refused until it is rebuilt: {}",
                     service, fmt::join(refused, ", ")),
         "Write key() or a row() for each table in place of partition(), run tallyhost build, and deploy it."});
  }
  if (!marked.empty()) {
    problems.push_back({"warning",
                        fmt::format("Service {} has stages that set additive or combine, and now run plainly: {}",
                                    service, fmt::join(marked, ", ")),
                        "Each call reads its whole window, which is right but slow. Write row() in place of "
                        "partition(), run tallyhost build, and deploy it."});
  }
}

}  // namespace

std::vector<Problem> diagnose_services(const Catalog& catalog, const Artifacts& artifacts) {
  std::vector<Problem> problems;
  for (const auto& [name, service] : catalog.services) {
    if (service.versions.empty()) continue;
    const Digest& native = service.versions.back().native;
    const auto program = artifacts.find(native);
    if (program) diagnose_stages(name, program->manifest(), problems);
    if (program && program->needs_rebuild()) {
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
