#pragma once

#include "cli/load/file_options.h"

namespace th::load {

// A Delta table names the folder of an instant without a zone: delta-rs in UTC, and Spark in the zone of its session.
// So --timezone, which is for local times, does not settle it. This gives folders such as at=2026-01-02T03:04:05Z/ to
// put after the file's own, and refuses a time whose zone matters and is stated by neither the log nor the user.
Result<std::string> zoned_folders(const FileOptions& options, const std::string& path, const FolderValues& values,
                                  const Input& input, const Schema& table);

}  // namespace th::load
