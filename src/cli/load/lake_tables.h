#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/result.h"

// Delta, Hudi and Iceberg tables keep deleted and replaced rows in files that look like any others. Safe from any
// thread.
namespace th::load {

// Its whole_path(), without a slash at the end.
std::string root_path(const std::string& path);

// The root_path() of the Delta table that these arguments name, if they are just its root.
std::optional<std::string> find_delta_root(std::span<const std::string> paths);

// For a Parquet file that is read by itself. One of a Delta table is refused. So is one of the other two, or one whose
// place S3 hides, unless the user calls it live.
Result<> check_lake_file(const std::string& path, bool is_called_live);

}  // namespace th::load
