#pragma once

#include "cli/load/file_options.h"

namespace th::load {

// Spells the partition values of a file of `options.delta` as folders, such as day=2026-01-02/, from which the nodes
// fill its rows in.
//
// The log may give an instant without a zone: delta-rs means UTC, and Spark the zone of its session. So --timezone,
// which is for local times, does not settle it, and a time is refused if its zone matters and nobody has stated it.
Result<std::string> partition_folders(const FileOptions& options, const std::string& path, const Schema* table);

}  // namespace th::load
