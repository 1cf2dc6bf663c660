#pragma once

#include "cli/follow/pg_look.h"
#include "cli/follow/pg_table.h"

namespace th::follow {

// Looks at a table in PostgreSQL's catalog, with one query that takes no lock on it. One thread.
class PgCatalog {
 public:
  // It takes the place of any earlier one of the connection, which outlives it.
  static Result<PgCatalog> open(PgConnection& connection, const PgTable& table, const std::string& publication);

  // Within a REPEATABLE READ transaction, it is as of that one's snapshot.
  Result<PgLook> look() const;

 private:
  explicit PgCatalog(PgConnection& connection) : connection_(&connection) {}

  PgConnection* connection_;
};

}  // namespace th::follow
