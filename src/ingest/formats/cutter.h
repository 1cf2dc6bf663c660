#pragma once

#include "ingest/formats/read_options.h"
#include "ingest/formats/row_numbers.h"
#include "rows/column/schema.h"

namespace th {

// A body of whole rows that can be read by itself.
struct Piece {
  Bytes body;
  std::uint64_t skipped_lines = 0;  // As ReadOptions takes it, so that errors name lines of the file.
};

// Cuts a file of any size into pieces. Each repeats the header, or the brackets of an array. What cannot be cut
// because it is malformed goes to the reader, which names the fault.
class Cutter {
 public:
  // The options outlive the cutter. `skipped_lines` were left out after the text's opening.
  Cutter(Schema schema, Format format, const ReadOptions& options, std::uint64_t skipped_lines = 0)
      : schema_(std::move(schema)), format_(format), options_(options), skipped_lines_(skipped_lines) {}

  // Takes the next bytes, which at first must reach past the header. Gives nothing while no row is complete.
  Result<std::optional<Piece>> add(std::string_view bytes);
  // What is left, with the last bytes of the file.
  Piece finish(std::string_view bytes = {});

 private:
  // The first `size` bytes are whole rows, and the next row starts at `next`.
  struct Cut {
    std::size_t size = 0;
    std::size_t next = 0;
  };

  Result<> read_start();
  std::unexpected<Error> uncut_fault() const;
  Cut cut_csv() const;
  Cut cut_json() const;

  Schema schema_;
  Format format_;
  const ReadOptions& options_;
  bool started_ = false;
  char delimiter_ = 0;
  Bytes pending_;  // Always starts with what every piece does.
  std::size_t opening_bytes_ = 0;
  std::uint64_t skipped_lines_;
};

}  // namespace th
