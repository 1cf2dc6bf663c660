#pragma once

#include "query/sql/parse_tree.h"
#include "query/sql/syntax.h"

namespace th::query::parse_tree {

Result<Statement::Parsed> read_statement(const Tree& node);

}  // namespace th::query::parse_tree
