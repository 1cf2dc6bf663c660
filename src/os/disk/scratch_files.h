#pragma once

#include <filesystem>

#include "env/files.h"

namespace th {

// Files that end with the process, however it ends: they are pages of one file in `folder` that has no name. They take
// one descriptor in all, and are never synced.
Result<std::unique_ptr<FileSystem>> make_scratch_files(const std::filesystem::path& folder);

}  // namespace th
