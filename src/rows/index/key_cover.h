#pragma once

#include "rows/index/key_file.h"
#include "rows/version/table_version.h"

namespace th::rows {

// Which key file holds which block of one layout. Immutable.
struct KeyCover {
  // A block of a file that the layout still has.
  struct Part {
    std::uint32_t segment = 0;
    Run rows;  // By the file's numbers.
    Range order;
  };
  struct Entry {
    std::shared_ptr<const KeyFile> file;
    std::vector<Part> parts;  // Ascending by row.
    Range orders;             // Of those.
    std::shared_ptr<const DeadInFile> dead;

    bool has_every_block() const { return parts.size() == file->parts().size(); }
  };

  // `earlier` is null, or a cover that may spare some of the work.
  KeyCover(const Layout& layout, std::span<const std::shared_ptr<const KeyFile>> files, const KeyCover* earlier);

  std::vector<Entry> entries;
  std::vector<std::uint32_t> loose;  // The segments that no file holds, ascending.
};

inline constexpr std::size_t kRecentSegments = 4;
// Whether the first of these segments, which end with a table's newest, is one of the few that scans by key read
// through a key index in the cache.
bool is_recent(std::span<const Segment> it_and_newer);

}  // namespace th::rows
