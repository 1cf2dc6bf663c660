#pragma once

#include <filesystem>

#include "base/ids.h"
#include "env/files.h"

// A data folder knows its node by an empty file, "node-ID.id". All of these block.
namespace th {

// Refuses, with the reason kWrongFolder and without changing anything, a folder that is neither empty nor this node's.
// An empty one is marked. One of a release that made no marks passes, and its log then tells whose it is.
Result<> claim_data_folder(const std::filesystem::path& folder, NodeId node);

// For a folder without a mark, once the node has opened its log.
Result<> mark_data_folder(FileSystem& folder, NodeId node);

}  // namespace th
