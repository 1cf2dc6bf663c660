#pragma once

#include <optional>
#include <string>

#include "base/result.h"

// Decides how a table becomes equal to the Delta table that it mirrors. It reads nothing.
namespace th::load {

// What a mirror has of its Delta table. It is saved before and after any row is sent.
struct DeltaPosition {
  std::string table_id;
  std::uint64_t version = 0;      // No stored row is from a later one.
  std::uint64_t commit_hash = 0;  // Of that version. Zero if only a checkpoint was left of it.
  // If set, the mirror has all rows of this version, and others only from files that later commits have appended.
  std::optional<std::uint64_t> base;

  bool is_whole() const { return base == version; }
  bool operator==(const DeltaPosition&) const = default;
};

struct DeltaFacts {
  bool copy_again = false;  // The user's word that all stored rows may go.

  // Of the mirror.
  std::optional<DeltaPosition> held;
  bool has_rows = false;    // It counts only without a position.
  bool is_closed = false;   // By a rescue.
  bool reads_alike = true;  // The options and the table's columns are those of the last load.

  bool lacks_numbered_rows =
      false;  // Clients have deleted rows without a key, which a copy could not tell from others.

  // Of the Delta table.
  std::string table_id;
  std::uint64_t version = 0;
  std::uint64_t held_commit_hash = 0;  // What the commit of the held version has now. Zero if it has gone.
  bool only_appended =
      false;  // All commits since `base` are left, none deletes, and the appended files are still there.
  bool was_restored = false;     // By one of the commits since then that are left.
  bool lacks_commits = false;    // Some have been cleaned away, and may have restored it.
  bool loaded_are_live = false;  // Every loaded file is in its snapshot.
};

enum class DeltaStep : std::uint8_t {
  load_appended,  // The files that the commits since `base` have appended, even if they have been compacted since.
  load_live,      // The snapshot's files that are not loaded yet.
  copy,           // The snapshot takes the place of all rows.
};

// The mirror may be the last copy of rows that its source has lost, so no such loss starts a copy.
Result<DeltaStep> plan_delta(const DeltaFacts& facts);
// For a copy that has fewer rows than the mirror, if the log lacks commits.
std::unexpected<Error> may_have_been_restored();

}  // namespace th::load
