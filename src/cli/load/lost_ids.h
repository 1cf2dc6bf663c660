#pragma once

#include "cli/load/named_files.h"

namespace th::load {

// A rescue may lose a record and leave rows, whose digests still give its id. This searches the table for a sample of
// each file's rows, and gives the id, by the file's name, where most of the rows that it finds under one are the
// file's. No id that a record has is given, and none twice.
Result<std::map<std::string, std::uint64_t>> find_lost_ids(Client& client, const RemoteTable& table,
                                                           std::span<const NamedFile* const> files);

// For a file without a record: true only if no row of it can be stored, updated or not.
Result<bool> is_wholly_gone(Client& client, const RemoteTable& table, const CheckedFile& file);

}  // namespace th::load
