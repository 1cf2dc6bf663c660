#pragma once

#include "catalog/catalog.h"

namespace th::deploy {

// Checks that the principal may grant the manifest's tables ("*" stands for all), that they have the columns and the
// partitioning that the service expects, and that no route asks for more than `ceiling`. Returns the tables' names.
// A rollback means the columns that its `earlier` version did.
Result<std::vector<std::string>> check_manifest(const abi::Manifest& manifest, const Catalog& catalog,
                                                const std::vector<std::string>& grantable_tables,
                                                const abi::Budget& ceiling, const ServiceVersion* earlier = nullptr);

// Refuses to give the table of that name the definition `next` if this live version could then not read it as it does.
Result<> check_goes_on(const abi::Manifest& manifest, const ServiceVersion& version, const std::string& name,
                       const TableInfo& now, const TableInfo& next);

// Refuses a `partition` stage that can loop over two inputs, as earlier SDKs allowed. Only plans that run the stage are
// refused, so that its service still restores and answers its other routes.
Result<> check_iterable_inputs(const abi::Manifest& manifest, const abi::Stage& stage);

}  // namespace th::deploy
