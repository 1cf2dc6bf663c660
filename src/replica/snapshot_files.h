#pragma once

#include "env/files.h"
#include "replica/state_machine.h"

namespace th::replica {

// Whether a name from a peer stays inside a group's folder.
bool is_plain_name(std::string_view name);

// Reads the whole file, and fails with Code::corrupt unless it is as described. Blocks.
Result<> verify(const File& file, const CheckpointFile& described);

}  // namespace th::replica
