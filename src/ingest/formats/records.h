#pragma once

#include "ingest/formats/read_options.h"

// Takes a text of either format apart between its rows.
namespace th {

// What each piece of a text starts with: a header, the bracket of an array, or nothing.
struct Opening {
  std::size_t size_bytes = 0;
  char delimiter = 0;
};
// The text is from text_of().
Result<Opening> find_opening(const Schema& schema, Format format, const ReadOptions& options, std::string_view text);

// How much of a body its writer has finished. If that cannot be read by itself, the error has the reason "unfinished".
Result<std::size_t> finished_bytes(const Schema& schema, Format format, const ReadOptions& options,
                                   std::string_view body);

struct BadRow {
  std::uint64_t line = 0;
  std::uint64_t rows_before = 0;  // Good ones.
  Error cause;
  std::string text;
};
// Takes the rows that cannot be read out of a body. The others keep their lines. It fails for what is no fault of one
// row: a bad header or another one, a doubt that an option must settle, or quotes that leave open where a row ends.
Result<std::vector<BadRow>> sift_rows(const Schema& schema, Format format, const ReadOptions& options, Bytes& body);

}  // namespace th
