#pragma once

#include "query/run/relation.h"

namespace th::query {

// Rows that the coordinator has, and that a statement can name like a table. Its integers fit 32 bits.
struct MemoryTable {
  std::vector<std::string> names;
  Relation rows;
};

}  // namespace th::query
