#pragma once

#include <CLI/CLI.hpp>

#include "partition/source_record.h"

// Decides what a load does with one file. It reads no file and asks no node. A name is one file, so what a file holds
// can get it refused, but never makes it another source's.
//
//   The file                     Rows without a key                          Rows with a key
//   has a new name               loaded, unless it is like another source    loaded
//   begins with its loaded rows  the rest is loaded                          the same, unless rows are replaced
//   is otherwise                 refused                                     sent whole
namespace th::load {

// What the user has asked for.
struct Choices {
  std::string on_conflict = "reject";
  bool alike_is_other = false;
  bool resend = false;
  bool follows = false;  // Of a file whose rows have keys, only the new ones replace stored rows.

  // No stored value changes, so a loaded row with a key could only undo its erasure.
  bool only_adds() const { return !resend && (on_conflict == "reject" || on_conflict == "skip"); }
  // Those that `load` and `follow` share.
  void add_flags(CLI::App& command);
};

// Whether a table may hold rows of which its records say nothing, or lack rows that they list.
struct TableStanding {
  enum class Closure : std::uint8_t { open, from_old_release, after_rescue };

  std::string name;
  Closure closure = Closure::open;
  std::uint64_t losses = 0;  // See SourceRecord::losses.

  // Whether the record counts only on the user's word.
  bool doubts(const SourceRecord& record) const;
};

// How a file compares with the record of its name.
struct Match {
  enum class Kind : std::uint8_t {
    differs,
    begins,         // With the record's rows. Where those have keys, that says nothing of their other values.
    other_options,  // It would, under the record's options for reading.
    same_bytes,     // It begins with the loaded bytes, which now give other rows.
  };

  Kind kind = Kind::differs;
  // Where rows have keys: so many of the record's have the same text, and whether that gives the same values.
  std::uint64_t same_text_rows = 0;
  bool reads_alike = false;
  bool has_new_values = false;  // Beside those, in columns that the table has gained since.
};

// All that is known of a file.
struct Sighting {
  std::string path;
  std::string name;
  std::uint64_t rows = 0;
  bool numbered = false;  // Its rows have no key.
  bool is_pipe = false;   // Its name is made up, so no later command has it.
  std::optional<SourceRecord> record;
  Match match;
  std::optional<SourceRecord> original;  // If the record is that of a copy, which releases up to 0.8.0 made.
  // Without a record: a source with its first row, with its bytes under other options, or half corrected.
  std::optional<SourceRecord> alike;
  bool repeats_a_pipe = false;             // Then it only has that first row somewhere.
  std::optional<std::string> predecessor;  // The path to which the record's own file has been renamed.
};

struct Plan {
  enum class Action : std::uint8_t {
    skip,             // Nothing is sent, and no record changes.
    load_unrecorded,  // All rows are sent, whose keys alone decide.
    load_new,         // All rows are sent, as a new source.
    load_rest,        // The rows after `passed_rows` are sent, and partitions leave out those that they have taken.
    load_again,       // They are sent under a new generation, which fences earlier loads of the source.
  };

  Action action = Action::skip;
  std::uint64_t passed_rows = 0;
};

// A refusal names the way on.
Result<Plan> plan_file(const TableStanding& table, const Choices& choices, const Sighting& file);

// Of a file that does not agree with the records.
std::unexpected<Error> refuse_file(const std::string& path, std::string_view why);

}  // namespace th::load
