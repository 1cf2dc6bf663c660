#pragma once

#include <filesystem>

#include "base/result.h"

// Whole files outside a data folder.
namespace th {

// Also reads a pipe, or a file that does not know its size.
Result<std::string> read_local_file(const std::filesystem::path& path);
// Replaces the file atomically and durably, with mode 0600.
Result<> write_private_file(const std::filesystem::path& path, std::string_view content);

}  // namespace th
