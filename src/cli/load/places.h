#pragma once

#include <optional>
#include <span>

#include "cli/export/manifest.h"
#include "os/disk/posix_files.h"
#include "os/store/external_store.h"

// A path here is a local one, or s3://BUCKET/KEY.
namespace th::load {

// Into a temporary file, at whose start the descriptor stands.
Result<Descriptor> download(const std::string& path);
// The names in a folder, sorted. Nothing if it is no folder.
Result<std::optional<std::vector<std::string>>> list_folder(const std::string& path);

// The files in a folder and below it, without the hidden ones and those of an export that is unfinished.
struct FolderFiles {
  std::vector<std::string> read;
  std::vector<std::string> left_out;  // For their extensions.
};
Result<FolderFiles> files_in(const std::string& folder);

// Puts the files of each folder in its place. It refuses an export that is unfinished or lacks a file.
Result<std::vector<std::string>> expand_folders(std::span<const std::string> paths);

// Whether S3 has bytes under this name. To a role that may not list, it answers 403 for a missing object.
Result<bool> has_object(const std::string& path);
// The same for a path that may be a local one. What S3 forbids is not there.
Result<bool> is_there(const std::string& path);

// That of the export in this folder, whose path ends in a slash.
Result<exports::Manifest> read_manifest(const std::string& folder);

}  // namespace th::load
