#pragma once

#include "query/catalog/layouts.h"
#include "query/round.h"

namespace th::query {

// The table of this name, if the question may read it. A name without quotes has lost its case.
Result<Table> find_stored_table(const TableName& table, std::string_view readable, const Catalog& catalog);
// One of PostgreSQL's catalog, which everyone may read, or null. A stored table hides one of pg_catalog.
const Layout* find_layout(const TableName& name, std::string_view readable, const Catalog& catalog);

}  // namespace th::query
