#pragma once

#include "cli/load/named_files.h"

namespace th::load {

struct Adoption {
  std::uint64_t rows = 0;  // That were loaded. Zero stands for those that the record lists, or else for all.
  bool some_gone = false;  // The table need not have them all.
};

// Takes the user's word that the table holds these files, although a rescue or an earlier release has left no record
// that counts. It opens the table to no other file. Gives a line about each.
Result<std::vector<std::string>> adopt_files(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                                             Adoption adoption);

}  // namespace th::load
