#pragma once

#include "cli/load/checked_file.h"
#include "cli/load/remote_table.h"
#include "cli/load/source_plan.h"

namespace th::load {

// For a source that is_correcting(): whether the file has all of its rows, and none can meet a stored one.
bool can_correct(const CheckedFile& file, const SourceRecord& source);

struct Correction {
  std::uint64_t position = 0;
  std::uint64_t inserted = 0;
  std::uint64_t deleted = 0;
};

// Puts the file's rows in the place of all of its last version's, and moves the position. The rest of a very long file
// is left to be sent in pieces. So is all of it, at position zero, if a request is too large. See Corrections.
Result<Correction> correct(Client& client, const RemoteTable& table, const CheckedFile& file,
                           const SourceRecord& source);

// Refuses a new file that has the first row of a version which an unfinished correction has left in the table.
Result<> check_old_versions(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, const SourceRecords& records, const SourcePlan& plan);

}  // namespace th::load
