#pragma once

#include "cli/load/source_plan.h"

namespace th::load {

// A new file of a Delta table may have the rows of a loaded one, of which only the record is left. This refuses the
// files unless the table's log shows that they do not. A follower of the log is refused after any removal.
Result<> check_none_rewritten(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                              const Choices& choices);

}  // namespace th::load
