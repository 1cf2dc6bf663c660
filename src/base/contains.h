#pragma once

#include <algorithm>

namespace th {

// std::ranges::contains, which GCC 12's library lacks.
template <class Range, class Value>
bool contains(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

}  // namespace th
