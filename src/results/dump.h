#pragma once

#include "env/env.h"
#include "replica/state_machine.h"
#include "results/records.h"

// A group's range of the key-value store as files, for another node. The calls block.
namespace th::results {

// Reads one snapshot of the range. The files' names start with `stem`.
Result<std::vector<CheckpointFile>> write_dump(Env& env, const Keys& keys, const std::string& folder,
                                               const std::string& stem);
// The keys and values in one file.
Result<std::vector<std::pair<Bytes, Bytes>>> read_dump_file(FileSystem& disk, const Keys& keys,
                                                            const std::string& folder, const CheckpointFile& file);
// Fills an empty range. One that is filled only in part lacks its Progress.
Result<> load_dump(Env& env, const Keys& keys, const std::string& folder, const std::vector<CheckpointFile>& files);

}  // namespace th::results
