#pragma once

#include "env/files.h"

// What a node has moved out of its way as damaged. It never reads those files again, but an operator may. All block.
namespace th::replica {

// An empty file, which says that a replica in this data folder has contradicted its leader. If such a replica's files
// are later moved away as damaged, they may hold the only copy of acknowledged rows.
inline constexpr const char* kForkMark = "forked";

Result<> mark_fork(FileSystem& disk);
// The folders that are there, and the mark.
Result<std::vector<std::string>> list_set_aside(FileSystem& disk);
Result<> remove_set_aside(FileSystem& disk, const std::vector<std::string>& names);

}  // namespace th::replica
