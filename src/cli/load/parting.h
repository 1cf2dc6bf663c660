#pragma once

#include "cli/client.h"
#include "cli/load/file_options.h"
#include "ingest/row_numbers.h"

// An earlier release may have read a file otherwise, and so have stored its rows under other keys or digests. Before
// a file is sent, a few of its rows are looked for under each such reading.
namespace th::load {

struct PlacedLine {
  Query query;       // It makes a node read the line at its place in the file.
  std::string line;  // A row in JSON.
};
// `before` is the run of the rows above it.
PlacedLine place_line(std::string line, Query query, const RowRun& before);

struct PieceEnd {
  std::size_t piece = 0;
  PlacedLine last_row;
};
// For a file whose first piece has gone from the table, the piece after the last of these rows that it holds. Zero if
// it holds the first of them, or none.
Result<std::size_t> find_piece_after_gap(Client& client, const std::string& table, std::span<const PieceEnd> ends);

// Rows to which two readings give different keys. They lie all over the file, since its first rows may have expired.
struct Parting {
  std::vector<PlacedLine> old_lines;
  std::vector<PlacedLine> new_lines;
  std::string how;     // In which way the table holds the rows, if it has an old line.
  std::string flags;   // Those that give the old reading,
  std::string way_on;  // and what to set if the stored rows are others.
  // The old reading shifts times in the key, so in a regular series an old line may well be a row of another file.
  bool shifts_keys = false;
};

// Refuses the file if the table has such a row only as it was read then.
Result<> refuse_if_stored_so(Client& client, const std::string& table, const Parting& parting);

}  // namespace th::load
