#pragma once

#include "cluster/status/diagnosis.h"
#include "deploy/artifacts.h"

namespace th::deploy {

// Names each live service that this node cannot load, or that must be built again, and the stages of it that are
// refused or slow until then.
std::vector<Problem> diagnose_services(const Catalog& catalog, const Artifacts& artifacts);

}  // namespace th::deploy
