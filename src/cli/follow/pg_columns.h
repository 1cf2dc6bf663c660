#pragma once

#include <map>

#include "cli/follow/pg_look.h"

namespace th::follow {

// For each followed column here, the number of the one that fills it there.
using PgNumbers = std::map<ColumnId, std::uint32_t>;

// Which column of the source fills each column of the table.
struct PgColumns {
  // A column keeps its `earlier` number for as long as the source has that, however either is renamed. The others go by
  // their names, and an exact one goes before a loose one.
  static PgColumns match(const Schema& schema, const PgLook& look, const PgNumbers& earlier);

  PgNumbers numbers(const Schema& schema) const;
  bool follows(std::uint32_t number) const;
  // Whether its values there are part of what tells the rows apart.
  bool is_unique_part(std::size_t position) const;
  // The positions of all such, and their columns there.
  std::vector<std::size_t> unique_positions() const;
  std::vector<PgLook::Column> unique_columns() const;

  std::vector<std::optional<PgLook::Column>> theirs;  // By position here.
  // The oldest unique index within the primary key here. A newer one must not make stored keys unreadable.
  std::optional<PgLook::Key> key;
};

}  // namespace th::follow
