#pragma once

#include "ingest/formats/column_names.h"
#include "ingest/formats/json_fields.h"
#include "ingest/formats/read_rows.h"

namespace th {

// Reads one JSON object after another as a row.
class JsonRows {
 public:
  // The arguments outlive it.
  JsonRows(const Schema& schema, const ReadOptions& options)
      : schema_(schema),
        options_(options),
        names_(schema),
        cells_(options),
        row_(schema.columns.size()),
        named_(schema.columns.size()) {}

  // The fields are the object's, which starts at that line. The row lasts until the next call, and points into them.
  Result<ReadRow> read(std::span<const JsonField> fields, std::string_view object, std::uint64_t line);

  const DecimalMarks& marks() const { return cells_.marks(); }

 private:
  std::optional<std::size_t> find(std::string_view name, std::size_t position);
  Result<Value> read_field(const Column& column, const JsonField& field, std::uint64_t line);

  const Schema& schema_;
  const ReadOptions& options_;
  ColumnNames names_;
  CellReader cells_;
  std::vector<Value> row_;
  std::vector<std::uint8_t> named_;
  std::vector<std::pair<std::string, std::optional<std::size_t>>> usual_;
};

}  // namespace th
