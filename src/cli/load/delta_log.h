#pragma once

#include <map>
#include <optional>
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
  // Reads the latest whole checkpoint in a _delta_log folder, which may be in S3, and the commits after it. Where S3
  // forbids a listing, they are sought by name.
  static Result<DeltaLog> read(const std::string& folder);
  // `name` is a path from the table's folder.
  Liveness liveness_of(const std::string& name) const;

  std::map<std::string, Liveness> files;  // All that it names.
  std::set<std::string> partition_columns;
  std::map<std::string, std::string> column_types;  // Those that are not nested.
  // By file and column, the partition values that end in Z, as a time in UTC does.
  std::map<std::pair<std::string, std::string>, std::string> values_in_utc;
  bool maps_columns = false;  // The names in its files need not be the table's.
  bool has_gap = false;
  bool has_checkpoint = false;  // One drops old removals.
  std::uint64_t next_version = 0;
};

// What one commit did to a table's files.
struct DeltaCommit {
  // Nothing if it has been cleaned away. A checkpoint does not say which commit added a file.
  static Result<std::optional<DeltaCommit>> read(const std::string& folder, std::uint64_t version);

  // With each file, whether the table's rows changed by that. In a compaction they do not.
  std::map<std::string, bool> added;
  std::map<std::string, bool> removed;
  bool restores = false;  // It adds files of an earlier version again.
};

}  // namespace th::load
