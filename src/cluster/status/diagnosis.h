#pragma once

#include "base/limits.h"
#include "catalog/catalog.h"
#include "cluster/routing/report.h"

namespace th {

// Something that an operator should know, in sentences.
struct Problem {
  // "critical" if some requests fail or the archive waits for the operator, "warning" if there is less to spare, else
  // "notice".
  std::string severity;
  std::string what;
  std::string advice;
};

// Worst first; empty for a healthy cluster.
std::vector<Problem> diagnose(const Catalog& catalog, const ClusterReport& report, const Limits& limits);

}  // namespace th
