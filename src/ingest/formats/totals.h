#pragma once

#include <span>
#include <vector>

#include "rows/column/schema.h"

namespace th {

// Finds a row of totals: one that has the word Total or an empty key, and in some column the sum of the rows above it.
// In a table that numbers its rows, the first column stands for the key if every earlier row has a value in it.
class TotalsWatch {
 public:
  TotalsWatch() = default;
  // Follows rows whose sums are not known, so that any suspect may hold their total.
  explicit TotalsWatch(bool saw_empty_first_column)
      : knows_sums_(false), saw_empty_first_column_(saw_empty_first_column) {}

  bool saw_empty_first_column() const { return saw_empty_first_column_; }
  void see(const Schema& schema, std::span<const Value> row, std::uint64_t line);
  // The same as seeing each row of `next`.
  void append(const TotalsWatch& next);
  Result<> verdict() const;

 private:
  struct Suspect {
    std::uint64_t line = 0;
    std::uint64_t rows_above = 0;
    std::vector<long double> values;
    std::vector<long double> sums_above;
    bool labelled = false;  // Otherwise it is the first row with an empty first column.
  };
  void keep(Suspect suspect);

  std::uint64_t rows_ = 0;
  bool knows_sums_ = true;
  bool saw_empty_first_column_ = false;
  std::vector<long double> sums_;  // By column. They hold 64 bits exactly.
  std::vector<Suspect> suspects_;  // The first few, and the last.
};

}  // namespace th
