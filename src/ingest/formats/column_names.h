#pragma once

#include <map>
#include <optional>

#include "rows/column/schema.h"

namespace th {

// Finds columns by the names in a file: exactly, or else regardless of case, spaces, hyphens and underscores if that
// leaves only one. A renamed column also has its former names, until another column takes them.
class ColumnNames {
 public:
  explicit ColumnNames(const Schema& schema);
  // A position in the schema.
  std::optional<std::size_t> find(std::string_view name) const;
  // Then find() gives nothing, though the table does not lack the column.
  bool fits_several(std::string_view name) const;
  // Has the reason "unknown_column".
  std::unexpected<Error> unknown(std::uint64_t line, std::string_view name) const;

 private:
  const Schema& schema_;
  std::map<std::string, std::optional<std::size_t>> loose_;
  bool has_twins_ = false;
};

std::unexpected<Error> several_columns(std::uint64_t line, std::string_view name);

}  // namespace th
