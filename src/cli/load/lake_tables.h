#pragma once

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

// A local file below the folder of a Delta table.
struct DeltaFile {
  static std::optional<DeltaFile> at(const std::string& path);
  // Reads the log only if that has changed.
  Result<Liveness> liveness() const;
  // Of a file that the table once had: whether its log shows that rows of it were deleted or rewritten.
  Result<bool> is_rewritten() const;

  std::string folder;
  std::string name;  // From the folder.
};

}  // namespace th::load
