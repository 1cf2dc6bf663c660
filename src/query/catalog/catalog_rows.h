#pragma once

#include "query/catalog/layouts.h"
#include "query/run/memory_table.h"

namespace th::query {

// A table of things that the store does not have, such as pg_trigger, has no rows. Nor has any without `objects`.
Result<MemoryTable> catalog_table(const Layout& layout, const Objects* objects, Work& work);

}  // namespace th::query
