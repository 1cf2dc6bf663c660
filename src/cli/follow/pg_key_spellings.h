#pragma once

#include <map>

#include "ingest/formats/cells.h"

namespace th::follow {

// Keeps two unique texts from becoming one key, as 01:00Z and 02:00+01:00 or `y` and `true` would. A text has traits,
// such as its offset, or how it pads an hour of one digit. Two texts of one value have the same traits, and differ in
// the form of at least one. The first text with a trait settles its form. Since no form changes, a text that is read
// again gets the same verdict.
struct PgKeyForms {
  // The text has been read as this value.
  Result<> admit(const Column& column, std::string_view text, std::int64_t value, const ReadOptions& options);
  // Whether times were admitted without the zone of these options, whose offsets would now be refused.
  bool lack_zone(const ReadOptions& options) const { return options.timezone && has_zoneless_times; }

  std::map<std::uint32_t, std::uint32_t> forms;  // By trait, both hashed.
  // The hashed rules that all times of a column have followed: one fixed offset, or that of the zone. Each gives an
  // instant one offset, so one must remain.
  std::map<ColumnId, std::vector<std::uint32_t>> offset_rules;
  bool has_zoneless_times = false;
};

// Refuses all texts of a number but the plain one, which needs no memory of other keys.
Result<> check_sole_spelling(const Column& column, std::string_view text);

}  // namespace th::follow
