#pragma once

#include "catalog/forgotten.h"

// After a rescue the partitions may have different generations of a forgotten table. Whichever is found first is
// recovered, and a newer one then takes its place as after any forgotten swap.
namespace th {

// Whether it must not be dropped, as it may turn out to be the newest generation of a table.
bool may_be_newest(const Catalog& catalog, const FoundTable& found);

}  // namespace th
