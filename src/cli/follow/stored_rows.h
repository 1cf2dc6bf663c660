#pragma once

#include "cli/load/remote_table.h"

namespace th::follow {

// Whether the table has a row with the primary key of `key`. To know that takes the right to read.
Result<bool> is_stored(Client& client, const load::RemoteTable& table, std::uint32_t partitions,
                       std::span<const Value> key);

}  // namespace th::follow
