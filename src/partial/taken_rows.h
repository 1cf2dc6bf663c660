#pragma once

#include <map>

#include "partial/coded_texts.h"
#include "partial/slice_partial.h"

namespace th {

// The rows of tops by one sum, abridged as they come instead of being listed. One thread.
class TakenRows {
 public:
  // The rosters outlive it.
  TakenRows(const Rosters& rosters, double expected_rows) : rosters_(rosters), expected_rows_(expected_rows) {}

  // False leaves the rows to the function's partial, as it does while their tally may yet stay whole.
  bool take(std::uint32_t position, std::span<const std::int64_t> keys, std::span<const std::int64_t> values);
  bool take(std::uint32_t position, const CodedTexts& keys, std::span<const std::int64_t> values);
  bool empty() const { return cells_.empty(); }
  // Once. `like` is an output of the function, and gives the layout.
  Result<SlicePartial> finish(const SlicePartial& like);

 private:
  Seating::Cells* cells_for(std::uint32_t position, std::size_t rows);

  const Rosters& rosters_;
  const double expected_rows_;
  std::map<std::uint32_t, std::size_t> offered_;  // By position, like the next.
  std::map<std::uint32_t, Seating::Cells> cells_;
};

}  // namespace th
