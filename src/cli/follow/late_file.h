#pragma once

#include "cli/follow/folder_plan.h"
#include "cli/load/match.h"

namespace th::follow {

// By the file's `earlier` record.
Result<Applied> find_applied(const load::NamedFile& named);

// Refuses the late file if rows that the newer one has lost were written after it. Nothing shows which keys they had.
Result<> check_gone_rows(const load::CheckedFile& late, std::string_view newer, const Applied& rows);

// Refuses the late rows if they share a key with the newer ones. Rows without a key in common give the same table in
// any order.
Result<> check_late_rows(const load::RemoteTable& table, const load::CheckedFile& late, const load::CheckedFile& newer,
                         const RowClash& rows);

}  // namespace th::follow
