#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cli/load/delta_log.h"

// Safe from any thread.
namespace th::load {

inline constexpr const char* kUncommitted = "uncommitted";

// Delta, Hudi and Iceberg tables keep deleted and replaced rows in files that look like any others. This refuses a file
// of such a table, unless the user or a Delta log says that all of its rows are live. The reason is kUncommitted if
// that log may yet say so. It always refuses a file that means something else without its Delta log.
Result<> check_lake_file(const std::string& path, bool is_called_live);

// A file below the folder of a Delta table.
struct DeltaFile {
  static Result<std::optional<DeltaFile>> at(const std::string& path);
  // These two read the log only if that has changed. It is null if S3 forbids reading it.
  Result<std::shared_ptr<const DeltaLog>> log() const;
  Result<Liveness> liveness() const;
  std::string path() const { return folder + "/" + name; }

  std::string folder;
  std::string name;  // From the folder.
};

}  // namespace th::load
