#pragma once

#include "ingest/formats/column_names.h"
#include "ingest/formats/csv_header.h"
#include "ingest/formats/csv_records.h"

namespace th {

// Finds rows and headers where the reader would otherwise pass over them, or take them for values.
class CsvShapes {
 public:
  // All three outlive it.
  CsvShapes(const Schema& schema, const ReadOptions& options, const CsvHeader& header);

  // What stands above the header is left out, so none of it may be a row, even a bad one. Gives its lines with text.
  Result<std::uint64_t> check_title(std::string_view title) const;
  // For a record of several lines, whose quotes may be stray ones with rows between them.
  Result<> check_lines(std::string_view record, std::uint64_t line) const;
  // Whether the record is a header, as where files were joined.
  bool is_header(const CsvRecords& records) const;

 private:
  // How a line's fields suit the header's columns. Those of text suit anything, and count as neither.
  struct Fit {
    std::size_t fitting = 0;
    std::size_t misfitting = 0;
    std::size_t filled = 0;
    bool lacks_value = false;
  };
  Fit fit_of(std::span<const CsvField> fields) const;
  std::size_t count_names(std::span<const CsvField> fields) const;
  bool is_row_above(std::span<const CsvField> fields) const;

  const Schema& schema_;
  const ReadOptions& options_;
  const CsvHeader& header_;
  ColumnNames names_;
  std::size_t named_ = 0;  // Of the header's fields, those that are columns.
  bool header_could_be_row_ = false;
};

}  // namespace th
