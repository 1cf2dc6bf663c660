#pragma once

#include "query/round.h"

namespace th::query {

// The table of this name, if the question may read it. A name without quotes has lost its case.
Result<Table> find_table(const TableName& name, const Question& question, const Catalog& catalog);

}  // namespace th::query
