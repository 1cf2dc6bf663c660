#pragma once

#include "cli/load/checked_file.h"
#include "cli/load/remote_table.h"

namespace th::load {

// A file with the name of its source.
struct NamedFile {
  CheckedFile file;
  std::string name;
  bool made_up_name = false;  // That of a pipe, which no later command will have.
  // The record of that name from before the file was opened. A file that only grows has all of its rows. That is not so
  // for a later record, which another load may have made from the file as it was later.
  std::optional<SourceRecord> earlier;
};

// Links are followed, so that one file has one name. Nothing for what is no file in a folder.
std::optional<std::string> name_of(const Reading& reading, const std::string& path);

enum class UnknownFiles : std::uint8_t { refuse, allow };

// Takes a path and its record. Nothing leaves the file out. Only that of a follower is called on one thread, in order.
using CheckFile =
    std::function<Result<std::optional<CheckedFile>>(const std::string&, const std::optional<SourceRecord>&)>;

// Names and checks the files of one command. A table of an earlier release may hold files that have no record.
Result<std::vector<NamedFile>> check_files(Client& client, const RemoteTable& table, const Reading& reading,
                                           std::span<const std::string> paths, UnknownFiles unknown_files,
                                           const CheckFile& check = {});

// The records that have these files' names or first rows, and the sources of the copies among them.
Result<SourceRecords> find_related(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                                   bool of_logs = false);

// What a source is called once the file of its first name no longer has all of its rows.
std::string retired_name(const std::string& first_name, std::uint64_t id);

// The record of this name, or else of the file with this path.
Result<SourceRecord> find_named(Client& client, const RemoteTable& table, const std::string& name);

// As an argument that can be pasted into a shell.
std::string shell_word(std::string_view text);

}  // namespace th::load
