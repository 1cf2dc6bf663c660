#pragma once

#include "cli/client.h"
#include "cli/load/file_options.h"

// Earlier releases read some Parquet values otherwise; see ParquetOptions. In a table that numbers its rows, such a
// file now gets other digests, so none of its stored rows would be found from the first such value on.
namespace th::load {

struct PlacedLine {
  Query query;  // It makes a node read the line at its place in the file.
  std::string line;
};

// The first row to which the two readings give different digests, and a few later ones, since it may have expired.
struct Parting {
  std::vector<PlacedLine> old_lines;
  std::vector<PlacedLine> new_lines;
  std::string flags;  // Those that give the old reading.
};

struct OldReading {
  ParquetOptions options;
  std::string flags;
};
// Those in which an earlier release may have stored a file that is now read with these options.
std::vector<OldReading> old_readings(ParquetOptions now);

bool may_read_otherwise(const Schema& schema, const DeclaredTypes& declared, const ReadOptions& options,
                        bool nan_is_null);
struct ReadLines {
  Source& source;
  const Query& query;
};
// Both sources have one line for each row. Gives nothing if they agree, or if the old one cannot be read that far.
Result<std::optional<Parting>> find_parting(const Schema& schema, std::uint64_t file_rows, ReadLines old,
                                            ReadLines present);
// Refuses the file if the table has such a row only as it was read then.
Result<> refuse_if_stored_so(Client& client, const std::string& table, const Parting& parting);

}  // namespace th::load
