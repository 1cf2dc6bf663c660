#pragma once

#include "cli/follow/folder_plan.h"
#include "cli/load/match.h"

namespace th::follow {

// By the file's `earlier` record.
Result<Applied> find_applied(const load::NamedFile& named);

// The file outlives it.
LateFile as_late(const load::CheckedFile& file);
std::unexpected<Error> is_too_late(const load::CheckedFile& late, std::string_view newer);

// Refuses the late rows if they share a key with the newer ones. Rows without a key in common give the same table in
// any order.
Result<> check_late_rows(const load::RemoteTable& table, const load::CheckedFile& late, const load::CheckedFile& newer,
                         const RowClash& rows);

// Whether the file at this path begins with the checked bytes of `start`. It reads up to the first difference.
bool begins_with_file(const std::string& path, const load::CheckedFile& start);

// The same as check_late_rows() for the beginning of another file, whatever their times are.
Result<> check_copied_rows(const load::RemoteTable& table, const load::CheckedFile& copy,
                           const load::CheckedFile& original, const RowClash& rows);

}  // namespace th::follow
