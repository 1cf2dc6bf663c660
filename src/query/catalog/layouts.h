#pragma once

#include "query/catalog/objects.h"
#include "query/run/constant.h"

namespace th::query {

inline constexpr Oid kFirstViewOid = 12000;

// One table of pg_catalog or information_schema, with the columns of PostgreSQL 15.
struct Layout {
  struct Field {
    std::string name;
    Oid oid = 0;
    Constant usual;  // Its type, and its value in a row that names none.
  };

  Oid oid = 0;
  Namespace schema;
  std::string name;
  std::vector<Field> fields;
};

std::span<const Layout> layouts();

}  // namespace th::query
