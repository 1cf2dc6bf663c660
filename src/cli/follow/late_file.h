#pragma once

#include "cli/load/checked_file.h"

namespace th::follow {

// Refuses a file that has yet to be sent if it shares a key with the first `sent_rows` of a newer one, whose values it
// would undo. Files without a key in common give the same table in any order.
Result<> check_late_file(const Schema& schema, const load::CheckedFile& late, const load::CheckedFile& newer,
                         std::uint64_t sent_rows);

}  // namespace th::follow
