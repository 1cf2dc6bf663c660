#pragma once

#include "cli/follow/folder_plan.h"
#include "cli/load/match.h"

namespace th::follow {

// By the file's `earlier` record.
Result<Applied> find_applied(const load::NamedFile& named);

// For rows that were written at that time, and that the newer file has lost. Nothing shows which keys they had.
Result<> check_gone_rows(const load::CheckedFile& late, std::string_view newer, std::int64_t written_ns);

// Refuses the late rows if they share a key with the newer ones. Rows without a key in common give the same table in
// any order.
Result<> check_late_rows(const load::RemoteTable& table, const load::CheckedFile& late, const load::CheckedFile& newer,
                         const RowClash& rows);

}  // namespace th::follow
