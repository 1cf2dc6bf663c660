#pragma once

#include "catalog/catalog.h"

namespace th::deploy {

// Checks that the principal may grant the manifest's tables ("*" stands for all), that they have the columns and the
// partitioning that the service expects, and that no route asks for more than `ceiling`. Returns the tables' names.
Result<std::vector<std::string>> check_manifest(const abi::Manifest& manifest, const Catalog& catalog,
                                                const std::vector<std::string>& grantable_tables,
                                                const abi::Budget& ceiling);

}  // namespace th::deploy
