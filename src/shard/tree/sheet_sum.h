#pragma once

#include "shard/tree/work.h"

namespace th::slices {

// Finds a family's rows in sheets, where that saves visiting every partition, and makes the sheets and their slices
// that keep being wanted. A sheet is of an aligned *cell* of the order column, in one of two widths. One thread, for
// one turn.
class SheetSum {
 public:
  using Ranges = absl::InlinedVector<Range, 2>;

  // All outlive it, and the scope has a timeline. The widths are chosen for windows like this one.
  SheetSum(Work& work, Family& family, const Scope& scope, Range window);

  // Adds what sheets have of the window, and returns the rest of it.
  Result<Ranges> add(Range window, Using slices, const Wanted& wanted, Terms& terms);
  // From now on it makes a sheet again rather than subtract from it.
  void avoid_subtracting() { subtracts_ = false; }

 private:
  struct Cell {
    Range orders;
    int width_bits = 0;
  };

  struct Sliced {
    Family& owner;
    Cell cell;
    std::uint32_t axis;
    const Shared& sheet;
    std::uint32_t step_rows;
  };

  Result<Shared> slice_of(const Sliced& of, rows::Run run, Using slices, const Wanted& wanted);
  bool cuts_by_value(Using slices) const;
  Result<bool> add_cell(Cell cell, Range window, Using slices, const Wanted& wanted, Terms& terms);
  std::pair<Shared, ChangeLog::Patch> current_sheet(Cell cell, std::uint32_t axis);
  void add_rows(const ScanSpec& input, Stretches stretches, std::vector<Reading>& readings) const;

  Work& work_;
  Shelf& shelf_;
  Family& family_;
  const Scope& scope_;
  const Moment& moment_;
  int narrow_bits_;
  double made_rows_ = 0;
  bool subtracts_ = true;
};

// The most bits whose aligned stretches of the order column have at most about this many rows.
int width_bits_for(const Moment& moment, double rows);

}  // namespace th::slices
