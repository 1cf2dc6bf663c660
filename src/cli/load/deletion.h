#pragma once

#include "cli/client.h"
#include "cli/load/file_options.h"

// Both deletions forget the source of their rows, so that a corrected file
// can take its name. One that fails can be run again.
namespace th::load {

struct Deleted {
  std::uint64_t rows = 0;
  std::uint64_t stale = 0;  // Kept, as they have a greater version.
};

// The rows that a file of keys names, or that a load of this file has stored.
Result<Deleted> delete_file(const ClientOptions& cluster, const std::string& table_name, const FileOptions& options,
                            const std::string& path);
// Needs no file, and scans the table instead.
Result<Deleted> delete_source(const ClientOptions& cluster, const std::string& table_name, const std::string& name);

}  // namespace th::load
