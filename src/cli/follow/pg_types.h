#pragma once

#include "cli/follow/pg_connection.h"
#include "ingest/formats/cells.h"

namespace th::follow {

// What the text of a value means, by its type there. A literal is in PostgreSQL's own notation, whatever the options.
enum class PgSpelling : std::uint8_t { literal, text, bits, float4, float8 };

struct PgTypes {
  static Result<PgTypes> read(PgConnection& connection, std::uint32_t table, const Schema& schema);
  PgSpelling spelling_of(std::uint32_t type) const;
  // Whether unique texts there fill a key here that is no string.
  bool converts_key(const Schema& schema, std::size_t position) const {
    return tells_rows_apart.at(position) && by_column.at(position) == PgSpelling::text &&
           schema.columns[position].type != ColumnType::string;
  }

  std::map<std::uint32_t, PgSpelling> by_id;  // All but the literals.
  std::vector<PgSpelling> by_column;          // Here.
  std::vector<bool> tells_rows_apart;         // By column here: the oldest unique index within the key has it.
};

Result<Value> read_value(CellReader& cells, const Column& column, std::string_view text, PgSpelling spelling);

}  // namespace th::follow
