#pragma once

#include "catalog/catalog.h"
#include "tallyhost/abi/messages.h"

namespace th {

// A plan's keys are bare values, and each input takes them for values of its own table's partition column. This refuses
// a plan with keys unless that is the column that the service means, for every input. A table may have been dropped and
// made differently since the deploy. The catalog has every table of the plan's stage.
Result<> check_keys(const abi::Manifest& manifest, const ServiceVersion& version, const abi::Plan& plan,
                    const Catalog& catalog);

}  // namespace th
