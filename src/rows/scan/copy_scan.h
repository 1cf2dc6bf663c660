#pragma once

#include "rows/scan/chunk_writer.h"
#include "rows/scan/table_copy.h"

namespace th::rows {

// The rows with an order in one range and a value of some column in another.
struct Box {
  Range order = Range::all();
  Range value = Range::all();

  bool contains(const Box& other) const { return order.contains(other.order) && value.contains(other.value); }
};

// Takes the filters that make a range of this column out of the spec. A null passes none of them.
Range take_range(ScanSpec& spec, const Shape& shape, std::uint32_t position);

// A scan, split into the two ranges that tend to vary from call to call and everything else.
struct Selection {
  // Nothing if the spec does not fit the shape, or that has no order column.
  static std::optional<Selection> of(ScanSpec spec, const Shape& shape);

  ScanSpec fixed;
  std::optional<std::uint32_t> graded;  // The position of the column that Box::value is about.
  Box box;
  std::vector<std::uint32_t> positions;  // Of the outputs, and then of all else that it reads.
};

// What one version of a copy had in a box.
struct CopyBookmark {
  Box box;
  CopyPosition position{};
  std::uint64_t removals = 0;

  // Whether its rows are all still there, given the removals of a later version.
  bool outlasts(const Removals& later) const { return later.spare(box.order, removals); }
};

// Reads a selection from a copy, in no particular order. One thread.
class CopyScan {
 public:
  // The copy has the selection's columns and orders, and outlives the scan. The rows of `except`, if any, are left out.
  // It is from this copy, no newer, inside the selection's box, and outlasts the copy's removals.
  CopyScan(const CopyVersion& copy, const Selection& selection, const CopyBookmark* except);

  // Writes the next chunk and returns its rows; 0 only at the end. It stops early once it has `enough_rows`.
  Result<std::uint32_t> next(std::span<std::byte> buffer, std::uint64_t enough_rows);
  bool ended() const { return next_stretch_ == stretches_.size(); }

 private:
  struct Stretch {
    const CopyPage* page = nullptr;
    Run run;
    Box box;  // What is yet to be checked.
  };

  void choose_lead();
  void list(const Box& box, CopyPosition begin, CopyPosition end);
  void list_page(const CopyVersion::Page& page, bool sealed, Run run, Box box);
  void list_zones(const CopyVersion::Page& page, Run run, const Box& box);
  void fetch(const Stretch& stretch) const;
  void read_piece(Stretch& stretch);

  const CopyVersion& copy_;
  ChunkWriter writer_;
  std::vector<std::size_t> output_slots_;
  std::optional<std::size_t> graded_slot_;
  std::vector<std::pair<Predicate, std::size_t>> predicates_;  // With their slots.
  // The column by whose values pages are best read, and what the predicates allow of it.
  std::optional<std::size_t> lead_slot_;
  Range lead_bounds_ = Range::all();
  bool may_sort_ = true;

  std::vector<Stretch> stretches_;
  std::size_t next_stretch_ = 0;
  std::vector<std::shared_ptr<const CopyPage>> pinned_;
  std::vector<const ColumnView*> views_;
};

}  // namespace th::rows
