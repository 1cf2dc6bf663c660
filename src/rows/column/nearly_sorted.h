#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace th::rows {

// Sorts items that mostly arrived in order, by setting the late ones aside, sorting those and merging them back.
template <class T, class Less>
void sort_nearly_sorted(std::span<T> items, std::vector<T>& late, Less less) {
  late.clear();
  std::size_t punctual = 0;
  for (const T item : items) {
    if (punctual > 0 && less(item, items[punctual - 1])) {
      late.push_back(item);
    } else {
      items[punctual++] = item;
    }
  }
  std::ranges::sort(late, less);
  for (std::size_t end = items.size(); !late.empty();) {
    if (punctual > 0 && less(late.back(), items[punctual - 1])) {
      items[--end] = items[--punctual];
    } else {
      items[--end] = late.back();
      late.pop_back();
    }
  }
}

}  // namespace th::rows
