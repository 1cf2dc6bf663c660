#pragma once

#include "rows/index/key_file.h"

namespace th::rows {

// Which key file holds which block, in all layouts that have the same blocks. Immutable.
struct KeyCover {
  struct Entry {
    std::shared_ptr<const KeyFile> file;
    std::vector<KeyedPart> parts;  // Those that the layout still has, ascending by row.
    Range orders;                  // Of those.
    bool has_every_part = false;
    bool outdated = false;  // It holds rows that are in no block any more.
  };

  KeyCover(const Layout& layout, std::span<const std::shared_ptr<const KeyFile>> files);

  std::uint64_t blocks_hash;  // As in Layout.
  std::vector<Entry> entries;
  std::vector<std::uint32_t> loose;  // The segments that no file holds, ascending.
};

}  // namespace th::rows
