#pragma once

#include "pgwire/values.h"
#include "query/run/relation.h"

namespace th::pgwire {

// Writes the cells of one column of an answer as values of a type of PostgreSQL's.
class ColumnWriter {
 public:
  // Refuses a type that does not hold every value as it is. The column and the zone outlive the writer.
  static Result<ColumnWriter> make(const query::Values& column, Oid type, bool is_binary, const absl::TimeZone& zone);

  bool is_null(query::Row row) const { return column_->flags[row] != 0; }
  void append(Bytes& out, query::Row row) const { append_(*this, out, row); }

 private:
  using Append = void (*)(const ColumnWriter& writer, Bytes& out, query::Row row);
  struct Forms;

  const query::Values* column_ = nullptr;
  const absl::TimeZone* zone_ = nullptr;  // Null for a type that has no offset.
  Append append_ = nullptr;
  Int128 unit_ = 1;            // Of a decimal that is written as an integer.
  std::vector<Bytes> arrays_;  // By row, if those are written in binary.
};

}  // namespace th::pgwire
