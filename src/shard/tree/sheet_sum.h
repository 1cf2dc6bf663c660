#pragma once

#include "shard/tree/stack.h"
#include "shard/tree/step_sums.h"
#include "shard/tree/work.h"

namespace th::slices {

// Finds a family's rows in sheets, where that saves visiting every partition, and makes the sheets and their sums that
// keep being wanted. One thread, for one turn.
//
// A window is a run of rows in the Stack of each cell that it touches. If the family has an axis, that run is cut into
// *blocks*, which come in three sizes and are sheets sorted by the axis. So the window is some ten *pieces*,
// each a run of a sheet, for whatever threshold. One value needs only the block of a whole sheet, in which its rows
// are still sorted by order.
class SheetSum {
 public:
  using Ranges = absl::InlinedVector<Range, 2>;

  // All outlive it. The scope has a timeline, unless it is not used.
  SheetSum(Work& work, Family& family, const Scope& scope);

  // The sum from the pieces' StepSums. Nothing unless sheets have all of the window, and its rows fit the family's
  // Roster. The caller tells if it then proves too loose.
  Result<std::optional<Slice>> sum_by_roster(Range window);
  void note_too_loose(Range window);
  // Takes a window's sum that was made otherwise, to choose the roster from.
  void learn_from(const Slice& sum);

  // Adds what sheets have of the window, as slices and rows, and returns the rest of it.
  Result<Ranges> add(Range window, Using slices, const Wanted& wanted, Terms& terms);
  // From now on it makes a sheet again rather than subtract from it.
  void avoid_subtracting();

 private:
  // The rows of a run that pass the filters of `wider_`.
  struct Piece {
    std::shared_ptr<const Sheet> sheet;
    rows::Run run;
    std::uint64_t name;  // The same for the sheet that succeeds this one.
    Range orders;        // Of its cell.
    rows::Run of_value;  // If the family asks for one value: all the sheet's rows with it.
  };

  struct Cover {
    Range window;
    Ranges rest;
    absl::InlinedVector<Piece, 16> pieces;
    ChangeLog::Patch changes;  // And other rows that all of the family's filters have yet to see.
    double rows = 0;           // Of the pieces.
  };

  const Cover& cover(Range window);
  bool cover_cell(Cell cell, Cover& cover);
  void cover_run(const std::shared_ptr<const Sheet>& sheet, std::uint64_t name, Range orders, Cover& cover);
  std::shared_ptr<const Sheet> block_of(const std::shared_ptr<const Sheet>& sheet, rows::Run block, std::uint64_t name);
  bool is_due(const Shared& old, std::initializer_list<std::uint64_t> wanted, std::uint32_t wishes, double cost_rows);

  bool is_of_a_value() const;
  bool shuns_roster() const;
  SliceStore::Key roster_key() const;
  Result<Slice> add_steps(const Cover& cover, const Roster& roster);
  Result<Shared> steps_of(const Piece& piece, const Roster& roster);
  Result<Shared> slice_of(const Piece& piece, rows::Run run, std::uint32_t step_rows, Using slices,
                          const Wanted& wanted);
  void add_rows(const ScanSpec& input, rows::Stretch stretch, std::vector<Reading>& readings) const;
  void add_changes(const Cover& cover, Terms& terms) const;

  Work& work_;
  Shelf& shelf_;
  Family& family_;
  Family& wider_;  // Without the filter of the axis, if there is one.
  const Scope& scope_;
  const Moment& moment_;
  std::optional<Cover> cover_;  // The latest.
  bool is_covered_ = false;     // Sheets had all of a window.
  double allowed_rows_;         // What it may yet spend on making things.
  bool subtracts_ = true;
};

// The most bits whose aligned stretches of the order column have at most about this many rows.
int width_bits_for(const Moment& moment, double rows);

}  // namespace th::slices
