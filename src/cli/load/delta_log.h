#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "ingest/formats/read_options.h"

// Reads the _delta_log of a Delta table, whose root may be in S3.
namespace th::load {

// By their paths from the table's root, with their partition values.
using DeltaFiles = std::map<std::string, FolderValues>;

// A Delta table at one version.
struct DeltaSnapshot {
  // Reads the latest whole checkpoint, and the commits after it. Where S3 forbids a listing, they are sought by name.
  // It refuses a table whose rows are not simply those of its files, as with deletion vectors.
  static Result<DeltaSnapshot> read(const std::string& root, std::uint64_t most_version = UINT64_MAX);

  std::string root;
  std::string table_id;
  std::uint64_t version = 0;
  DeltaFiles files;
  std::map<std::string, std::string> column_types;  // By their names in lower case. Empty for a nested one.
};

// What one commit did to the table's rows.
struct DeltaCommit {
  // Nothing if it has been cleaned away, or has yet to be made.
  static Result<std::optional<DeltaCommit>> read(const std::string& root, std::uint64_t version);
  static Result<DeltaCommit> parse(std::string_view text);

  std::uint64_t hash = 0;  // Of its text.
  DeltaFiles appended;     // None for a compaction, which only moves rows between files.
  bool deletes = false;    // It may have deleted or changed rows.
  bool restores = false;   // It has put the table back to an earlier version.
};

}  // namespace th::load
