#pragma once

#include "catalog/catalog.h"
#include "partition/source_record.h"

namespace th {

// A follower's record has this option if the follower leaves out the fields that the table lacks.
inline constexpr const char* kIgnoringOption = "unknown_columns";
// The record of a Delta table's position has this one.
inline constexpr const char* kDeltaOption = "delta_table";

// What a change of columns in place does to the reading of files and messages, which nobody can alter. A former name
// still finds its column, and a wider column takes what it took. So only three things can break a source.
struct ReadingChange {
  static ReadingChange between(const Schema& now, const Schema& next);
  bool concerns_sources() const { return !dropped.empty() || !taken_name.empty() || !nullable_text.empty(); }

  // Names of columns, or empty.
  std::string dropped;
  std::string taken_name;       // It has meant another column,
  bool is_added_again = false;  // which has been dropped, and now means a new one.
  std::string taken_from;       // Otherwise the present name of that column.
  std::string nullable_text;    // An empty field has been a text there, and would be a null.
};

// Code::conflict, naming the source and the way on, if the change would break it.
Result<> check_source_goes_on(const ReadingChange& change, const std::string& table, const SourceRecord& source);
// A request does not say by which names it goes, so only the operator knows whether any writer still uses the old one.
Result<> check_writers_go_on(const ReadingChange& change);
// Likewise for the schema of a replacement, whose columns go by their names and may have other ids.
Result<> check_writers_go_on(const Schema& now, const Schema& replacement);
// For a table without a key that has files of which there is no record yet. See TableInfo::keeps_sources.
Result<> check_unrecorded_files(const ReadingChange& change, const std::string& table);

}  // namespace th
