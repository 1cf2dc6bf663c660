#pragma once

#include "cli/load/checked_file.h"
#include "cli/load/remote_table.h"

namespace th::load {

// The first rows of a file whose rows have keys.
struct FileStart {
  const CheckedFile* file = nullptr;
  std::uint64_t rows = 0;
};

struct UnstoredRows {
  std::uint64_t count = 0;
  std::uint64_t first = 0;  // From 1.
};

// For each file, the rows whose keys the table lacks. It reads the table once, and holds 8 bytes for each of the rows.
Result<std::vector<UnstoredRows>> find_unstored(Client& client, const RemoteTable& table,
                                                std::span<const FileStart> starts);

}  // namespace th::load
