#pragma once

#include <map>

#include "cli/backup_folder.h"
#include "partition/restore.h"

namespace th::backup {

// By the partition that keeps them, in an order that only the backup decides.
using MissingClaims = std::map<GroupId, MissingIds>;

// Releases before 0.3.0 saved partitions at different moments, so a backup may have a keyed write's rows and lack the
// claim of its key. Only that claim shows that a repeat must take the id, and number its rows, as those releases did.
Result<MissingClaims> find_missing_claims(ObjectStore& store, const Index& index);

}  // namespace th::backup
