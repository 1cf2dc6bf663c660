#pragma once

#include "cli/load/checked_file.h"
#include "cli/load/remote_table.h"
#include "cli/load/source_names.h"

namespace th::load {

// A file with the name of its source.
struct NamedFile {
  CheckedFile file;
  std::string name;
  bool made_up_name = false;  // That of a pipe, which no later command will have.
  // The record of that name from before the file was opened. A file that only grows has all of its rows. That is not so
  // for a later record, which another load may have made from the file as it was later.
  std::optional<SourceRecord> earlier;

  // Zero unless it is named by its path on this machine.
  std::uint64_t inode() const;
};
inline constexpr std::string_view kPipePrefix = "pipe-";

// Takes a path and its record. Nothing leaves the file out. Only that of a follower is called on one thread, in order.
using CheckFile =
    std::function<Result<std::optional<CheckedFile>>(const std::string&, const std::optional<SourceRecord>&)>;

// Names and checks the files of one command.
Result<std::vector<NamedFile>> check_files(Client& client, const RemoteTable& table, const Reading& reading,
                                           std::span<const std::string> paths, const CheckFile& check = {});

// The records that have these files' names or first rows, and the sources of the copies among them.
Result<SourceRecords> find_related(Client& client, const RemoteTable& table, std::span<const NamedFile> files);

// The record of this name, or else of the file with this path.
Result<SourceRecord> find_named(Client& client, const RemoteTable& table, const std::string& name);

// The first ticket of a source whose rows have no key.
SourceTicket new_ticket();
// Rows with keys have no id, so the partitions know those that they took by this.
inline std::uint64_t random_generation() { return new_ticket().id / 2 + UINT32_MAX + 1; }

}  // namespace th::load
