#pragma once

#include "rows/table/row_finder.h"

namespace th::rows {

struct KeyPlaces {
  std::vector<Place> places;   // Ascending.
  std::vector<bool> searched;  // By segment.
};

// The live rows of some partition keys, in any order, as far as the table's key files tell.
KeyPlaces find_in_key_files(const TableVersion& version, abi::Values keys);

}  // namespace th::rows
