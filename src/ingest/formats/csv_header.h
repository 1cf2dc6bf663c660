#pragma once

#include "ingest/formats/read_options.h"
#include "rows/column/schema.h"

namespace th {

inline constexpr std::string_view kDelimiters = ",;\t|";
inline constexpr std::uint64_t kMaxHeaderLine = 50;

struct CsvHeader {
  char delimiter = ',';
  bool padded = false;  // A space follows each delimiter, so spaces around values are layout too.
  std::vector<std::optional<std::size_t>> columns;  // For each field, its position in the schema.
  std::size_t start = 0;                            // What comes before is a title.
  std::size_t end = 0;
  std::uint64_t next_line = 0;
};

// Finds the first line that names every column that needs a value, and with it the delimiter.
Result<CsvHeader> find_header(const Schema& schema, const ReadOptions& options, std::string_view text);

// Where the line after the one at `offset` starts.
std::size_t next_line_start(std::string_view text, std::size_t offset);

}  // namespace th
