#include "ingest/formats/folder_columns.h"

#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "rows/column/history.h"

namespace th {

Result<FolderColumns> FolderColumns::open(const Schema& schema, const ReadOptions& options) {
  FolderColumns columns;
  if (options.folders.empty()) return columns;
  const ColumnNames names(schema);
  for (const auto& [name, text] : options.folders) {
    const std::optional<std::size_t> at = names.find(name);
    if (names.fits_several(name))
      return ambiguous("its path names {}, which fits several columns; spell it as the table does", quoted_text(name));
    if (!at && options.ignore_unknown_columns) continue;
    if (!at) {
      return fail(Code::bad_request, "unknown_column",
                  "its path names the column {}, which the table lacks; set {}=ignore to leave it out",
                  quoted_text(name), former_owner(schema, name) != nullptr ? "unknown_columns" : "folders");
    }
    const Column& column = schema.columns[*at];
    const bool is_null = !text || (column.nullable && means_null(text, options));
    columns.constants_.push_back({&column, *at, is_null ? Value() : CellReader(options).read(column, *text)});
  }
  return columns;
}

Schema FolderColumns::relax(Schema schema) const {
  for (const Constant& constant : constants_) {
    schema.columns[constant.position].nullable = true;
    if (!numbering_columns(schema)) std::erase(schema.primary_key, constant.column->id);  // An update needs the key.
  }
  return schema;
}

Result<ReadRow> FolderColumns::fill(const ReadRow& row) {
  if (constants_.empty()) return row;
  values_.assign(row.values.begin(), row.values.end());
  given_.assign(row.given.begin(), row.given.end());
  for (const auto& [column, at, value] : constants_) {
    if (std::exchange(given_[at], 1) == 0) {
      if (!value) return at_place(row.line, column->name, bad_value("in the path, {}", value.error().detail));
      values_[at] = *value;
      filled_ = column->name;
    }
    if (values_[at] == Value() && !column->nullable)
      return at_place(row.line, column->name, bad_value("there is no value, and the column is not nullable"));
  }
  return ReadRow{values_, given_, row.line};
}

}  // namespace th
