#pragma once

#include "cli/load/parting.h"

// Earlier releases read some Parquet values otherwise; see ParquetOptions. Where such a value is in the key, or the
// table numbers its rows, none of the file's stored rows would be found from then on.
namespace th::load {

struct OldReading {
  ParquetOptions options;
  std::string flags;
  bool without_folders = false;
};
// Those in which an earlier release may have stored a file that is now read with these options.
std::vector<OldReading> old_readings(ParquetOptions now, bool reads_folders);

bool may_read_otherwise(const Schema& schema, const DeclaredTypes& declared, const ReadOptions& options,
                        bool nan_is_null);
struct ReadLines {
  Source& source;
  const Query& query;
};
// Both sources have one line for each row. Gives nothing if they agree, or if the old one cannot be read that far.
// With `partial_rows`, the rows need only their keys.
Result<std::optional<Parting>> find_parting(const Schema& schema, std::uint64_t file_rows, ReadLines old,
                                            ReadLines present, bool partial_rows);

}  // namespace th::load
