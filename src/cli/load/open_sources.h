#pragma once

#include "cli/load/source_plan.h"

namespace th::load {

// The names of the sources that have other options than this command, once it has had to list them.
using ReadOtherwise = std::optional<std::vector<std::string>>;

// Makes the table's records say what a load of these files means to store, and gives each file's, if it has one.
// If any file is refused, nothing has changed. The rows that an edited file replaces are gone afterwards.
Result<std::vector<std::optional<SourceRecord>>> open_sources(Client& client, const RemoteTable& table,
                                                              std::span<const NamedFile> files, const Choices& choices,
                                                              ReadOtherwise& read_otherwise, const TextEnds& ends = {});

// Notes that all rows of these sources are stored. Those that number their rows have said so piece by piece.
Result<> close_sources(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                       std::span<const std::optional<SourceRecord>> sources,
                       const std::set<std::string>& files_with_skips, bool only_adds);

}  // namespace th::load
