#pragma once

#include <algorithm>
#include <map>

#include "ingest/formats/cells.h"

namespace th::follow {

// Keeps two unique texts from becoming one key, as 01:00Z and 02:00+01:00 or `y` and `true` would. A text has traits,
// such as its offset, or how it pads an hour of one digit. Two texts of one value have the same traits, and differ in
// the form of at least one. The first text with a trait settles its form. Since no form changes, a text that is read
// again gets the same verdict.
struct PgKeySpellings {
  // The text has been read as this value. If it `may_be_stored` already, it passes, and frees the traits in which it
  // differs.
  Result<> admit(const Column& column, std::string_view text, std::int64_t value, const ReadOptions& options,
                 bool may_be_stored);
  // Allows the offsets of a zone that was given later, if all the source's `present` keys have them.
  void add_zone(const PgKeySpellings& present);
  bool is_mixed() const {
    return std::ranges::any_of(forms, [](const auto& form) { return form.second == 0; }) ||
           std::ranges::any_of(offset_rules, [](const auto& rules) { return rules.second.empty(); });
  }

  std::map<std::uint32_t, std::uint32_t> forms;  // By trait, both hashed. Zero allows any.
  // The hashed rules that all times of a column have followed: one fixed offset, or that of the zone. Each gives an
  // instant one offset, so one must remain. An empty list allows any.
  std::map<ColumnId, std::vector<std::uint32_t>> offset_rules;
  bool covers_stored_keys = false;
  bool knows_zone = false;
  // The forms are those of the source's rows at this place in its log. Earlier changes may name keys that had gone by
  // then.
  std::uint64_t learned_at = 0;
};

// Refuses all texts of a number but the plain one, which needs no memory of other keys.
Result<> check_sole_spelling(const Column& column, std::string_view text);

}  // namespace th::follow
