#pragma once

#include "cli/load/source_plan.h"

namespace th::load {

// A rescue may put a source's record back, or some of its rows, or both. So this refuses a file if rows are missing
// that were or may have been stored before the last one. Only the user knows whether those were deleted.
Result<> check_lost_rows(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                         const Choices& choices, const SourcePlan& plan);

}  // namespace th::load
