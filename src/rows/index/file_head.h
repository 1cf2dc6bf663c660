#pragma once

// Key files and locators end with their head, and then with its size and its checksum.

#include "env/files.h"

namespace th::rows {

// The last bytes of a file with this head.
Bytes ending_for(std::string_view head);

struct FileHead {
  Bytes bytes;
  std::uint64_t offset = 0;
};

Result<FileHead> read_file_head(const File& file);

}  // namespace th::rows
