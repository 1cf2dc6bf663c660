#pragma once

#include <optional>
#include <span>

#include "os/disk/posix_files.h"

// A path here is a local one, or s3://BUCKET/KEY.
namespace th::load {

bool is_remote(std::string_view path);
// Into a temporary file, at whose start the descriptor stands.
Result<Descriptor> download(const std::string& path);
// The names in a folder, sorted. Nothing if it is no folder.
Result<std::optional<std::vector<std::string>>> list_folder(const std::string& path);

struct Found {
  std::vector<std::string> files;   // Those with the extension of a format that `load` reads.
  std::vector<std::string> others;  // Without the hidden ones, whose names start with . or _
};
// Goes through a folder and those in it. It refuses an export that is unfinished or lacks a file.
Result<Found> search_folder(const std::string& folder);

// Puts the files of each folder in its place.
Result<std::vector<std::string>> expand_folders(std::span<const std::string> paths);

}  // namespace th::load
