#pragma once

#include <map>
#include <set>
#include <string>

#include "base/result.h"

namespace th::load {

enum class Liveness : std::uint8_t {
  live,         // All its rows are the table's.
  doubtful,     // It was removed or has a deletion vector, or a part of the log is missing.
  uncommitted,  // None of its rows is the table's, but a later commit may add it.
};

// A Delta table at its latest version.
struct DeltaLog {
  // Reads the latest whole checkpoint in a _delta_log folder, which may be in S3, and the commits after it.
  static Result<DeltaLog> read(const std::string& folder);
  // `name` is a path from the table's folder.
  Liveness liveness_of(const std::string& name) const;

  std::map<std::string, Liveness> files;  // All that it names.
  std::set<std::string> partition_columns;
  bool maps_columns = false;  // The names in its files need not be the table's.
  bool has_gap = false;
  std::uint64_t next_version = 0;
};

}  // namespace th::load
