#pragma once

#include <climits>
#include <map>

#include "ingest/formats/numbers.h"
#include "ingest/formats/read_options.h"
#include "rows/column/schema.h"

namespace th {

// Finds, in bounded memory, a type that holds every value of a column unchanged. Whatever may be a code that only
// looks like a number, such as 007, +4420 or 192.168.100.200, makes the column a string.
class ColumnProfile {
 public:
  enum class Written : std::uint8_t { csv_field, json_string, json_literal };

  // The text is not null. The options are the same in each call.
  void add(std::string_view text, Written written, const ReadOptions& options);

  // Sets only the type, with the digits of a decimal.
  Column guess() const;
  // Whether the column is of numbers, of which some have this decimal mark.
  bool has_mark(char mark) const { return (mark == '.' ? point_fraction_ : comma_fraction_) && number_type(); }
  // The same where the file declares a type, as a schema spells it or as "uint64". It is kept if a table can hold it.
  Column keep(std::string_view declared) const;

 private:
  bool add_number(std::string_view text, Written written, char decimal_mark);
  bool is_second_spelling(const Numeral& numeral);
  bool add_boolean(std::string_view text);
  std::optional<Column> number_type() const;
  bool booleans() const;

  bool any_ = false;
  bool only_json_strings_ = true;
  bool numbers_ = true;
  bool times_ = true;
  bool words_of_truth_ = true;
  unsigned truth_words_seen_ = 0;  // One bit for each.

  // Of the numbers.
  bool integers_ = true;            // Each fits 64 bits, and has no decimals.
  bool doubles_ = true;             // Each is how some double is printed.
  bool scientific_ = false;         // Some has an exponent.
  bool ornate_ = false;             // Some has a plus, or separators of thousands.
  bool accountants_minus_ = false;  // Some is like (5) or 5-, which is a sign only beside numbers without one.
  bool unsigned_ = false;
  bool point_fraction_ = false;
  bool comma_fraction_ = false;
  bool point_groups_ = false;
  int whole_digits_ = 0;
  int decimals_ = 0;
  int fewest_decimals_ = INT_MAX;         // Of a fraction.
  int most_padded_decimals_ = 0;          // Of a fraction that ends in a zero.
  std::map<std::string, int> spellings_;  // Of the first fractions: how many decimals each was written with.
};

}  // namespace th
