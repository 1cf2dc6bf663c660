#pragma once

#include "cli/follow/pg_columns.h"

namespace th::follow {

// The reason of a refusal of a table whose log could not keep the one here equal to it. Each names its fix.
inline constexpr const char* kUnfitSource = "unfit_source";

// A table of PostgreSQL. Its checks change nothing: to publish a table without an identity would stop its updates.
struct PgTable {
  // `name` is as in SQL, and may have a schema. If no table has it, that of the `known` id has been renamed.
  static Result<PgTable> find(PgConnection& connection, const std::string& name, std::uint32_t known = 0);

  // For a copy that the user has asked for. It also refuses what could only stop the follower later.
  Result<> check_start(PgConnection& connection, const PgLook& look, const Schema& schema, const ReadOptions& options,
                       const PgNumbers& bound) const;
  // Refuses a table whose updates any publication would stop.
  Result<> check_publishable(PgConnection& connection) const;
  // Refuses one that leaves out any change of the table.
  Result<> check_publication(PgConnection& connection, const std::string& publication) const;

  std::uint32_t id = 0;
  std::string name;  // With its schema, and quoted for SQL.
  std::string database;
};

// For every copy.
Result<> check_fit(const PgLook& look, const Schema& schema, const PgColumns& columns, const ReadOptions& options);

}  // namespace th::follow
