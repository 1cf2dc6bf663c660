#pragma once

#include <memory>
#include <optional>

#include "rows/block/origin.h"
#include "rows/column/packed.h"

namespace th::rows {

// A block of a layout, as a part of something that is sorted by key and numbers its rows through all its parts.
struct KeyedPart {
  std::uint32_t segment = 0;
  Run rows;  // By those numbers.
  Range order;
  std::shared_ptr<const Origin> origin;  // Set if the part is not of the block itself, but of its origin.

  // Both also take the end.
  std::uint32_t from_block(std::uint32_t row) const { return rows.begin + (origin ? origin->old_row(row) : row); }
  std::uint32_t to_block(std::uint32_t row) const {
    return origin ? origin->new_row(row - rows.begin) : row - rows.begin;
  }
  bool drops(std::uint32_t row) const { return origin && origin->drops(row - rows.begin); }
};

}  // namespace th::rows
