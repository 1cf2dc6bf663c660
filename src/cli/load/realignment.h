#pragma once

#include "cli/load/named_files.h"

namespace th::load {

// A record counts and hashes a file's rows as the table read them. After a change of columns or an upgrade, the same
// text may give other values, or rows that were rejected. It has been loaded all the same, so this makes each such
// record say what its text gives now, both in the table and in `earlier`.
Result<> realign_records(Client& client, const RemoteTable& table, std::span<NamedFile> files);

}  // namespace th::load
