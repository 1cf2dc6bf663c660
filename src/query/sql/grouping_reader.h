#pragma once

#include "query/sql/expression_reader.h"

namespace th::query::parse_tree {

// Fills in Select::groups and Select::sets from the items of GROUP BY.
Result<> read_groups(ExpressionReader& reader, std::span<const Tree> items, Select& select);

}  // namespace th::query::parse_tree
