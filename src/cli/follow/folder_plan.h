#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

// What the follower of a folder decides by itself: when to read a file, and in which order. What a file is, and which
// of its rows are new, the loader decides by its name. Nothing here reads a disk or a clock.
namespace th::follow {

struct Stamp {
  std::int64_t modified_ns = 0;
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;

  bool operator==(const Stamp&) const = default;
};

enum class FileChange : std::uint8_t {
  none,
  grown,    // Its new bytes are read at once, and the others are compared soon after.
  edited,   // It is read from its start.
  another,  // The same, once a second scan has seen it.
};
FileChange change_between(const Stamp& before, const Stamp& now);

// What a file has beyond the rows that were read.
enum class Rest : std::uint8_t {
  nothing,        // Or only what is known to be no row yet.
  being_written,  // Where order counts, newer files wait for it.
  open_quote,     // The same, but whole lines wait behind it, so it counts as lag.
  in_doubt,       // A line of CSV without a line end or a writer. Only the user knows whether it is whole.
};

struct FolderFile {
  std::string path;
  std::string name;  // Of its source. A packed file has that of the plain one.
  Stamp stamp;
  bool is_due = true;
  bool is_new = true;  // A scan that finds it may have missed an older file, which came a moment earlier.
  Rest rest = Rest::nothing;

  bool is_older_than(const FolderFile& other) const {
    return std::tie(stamp.modified_ns, name, path) < std::tie(other.stamp.modified_ns, other.name, other.path);
  }
};

inline constexpr std::size_t kFilesAtOnce = 256;

// The positions of the files to load next. `is_ordered` says that the order of rows decides which values stay.
Result<std::vector<std::size_t>> next_batch(std::span<const FolderFile* const> oldest_first, bool is_ordered);

// The first rows of a file with keys, as the record of its name has them.
struct Applied {
  std::uint64_t rows = 0;       // These are stored,
  std::uint64_t begun = 0;      // and some partitions may have taken any up to here.
  std::int64_t written_ns = 0;  // They had all been written by then. Zero if that is not known.
  std::uint64_t gone = 0;       // So many are only in the table, as the file has been truncated or replaced.
  std::uint64_t first_row = 0;  // The hash of its key.
};

struct RowRange {
  std::uint64_t after = 0;
  std::uint64_t through = 0;

  bool operator==(const RowRange&) const = default;
};

// Rows of an older file that are about to be sent, and rows of a newer one that they would undo under the same key.
struct RowClash {
  RowRange late;
  RowRange newer;

  bool operator==(const RowClash&) const = default;
};

// The older file has so many rows, and was changed at that time. `newer_before` is an earlier state of `newer`.
std::vector<RowClash> find_clashes(const Applied& late, std::uint64_t late_rows, std::int64_t late_ns,
                                   const Applied& newer, const Applied& newer_before);

// A file that is about to be sent, although a newer one has been.
struct LateFile {
  std::int64_t modified_ns = 0;
  std::uint64_t rows = 0;
  std::function<bool(std::uint64_t first_row)> opens_with;  // Whether its first row has a key with this hash.

  bool opens_like(const Applied& other) const { return rows > 0 && opens_with(other.first_row); }
};

// Whether rows that the newer file has lost may follow the late one's. Nothing shows which keys they had.
bool precedes_gone_rows(const LateFile& late, const Applied& newer);
// The same for a file of the very same time, which may be in the same batch. `own` is the late file's record.
bool loses_tie(const LateFile& late, const Applied& own, const Applied& other, bool is_other_queued);
// Whether it may be a copy of the other's beginning, which only their bytes can show.
bool may_be_copy(const LateFile& late, const Applied& other);

// Whether to go on watching a file outside the folder after its link has moved on. Its writer may not have finished.
bool outlasts_its_link(const FolderFile& file, std::int64_t now_ns);

}  // namespace th::follow
