#pragma once

#include "rows/column/packed.h"

namespace th::rows {

// By bisection, the first row of an ascending run whose value is at least `target`, or the run's end.
template <class Values>
std::uint32_t first_reaching(const Values& values, Run run, std::int64_t target) {
  std::uint32_t first = run.begin;
  for (std::uint32_t size = run.size(); size > 0; size /= 2)
    first += (size - size / 2) * static_cast<std::uint32_t>(values[first + size / 2] < target);
  return first;
}

// A search for the first row of an ascending run whose value is at least `target`. Times are spread about evenly, so
// interpolation gets close in a few cache misses where bisection takes a dozen.
struct Search {
  static constexpr int kGuesses = 3;

  Run run;                  // The answer is in it, or at its end.
  Range bounds;             // Of the values in the run.
  std::int64_t target = 0;  // Above bounds.min, and at most bounds.max.
  double thin = 0;          // How much of the bounds' low end seems to hold few rows, as it does when some came late.

  bool worth_a_guess() const { return run.size() > 16; }
  // The run is not empty.
  std::uint32_t guess() const {
    const double above_thin = distance(bounds.min, target) - thin;
    const double rows = above_thin > 0 ? run.size() * above_thin / (distance(bounds.min, bounds.max) - thin) : 12;
    return run.begin + std::min(run.size() - 1, static_cast<std::uint32_t>(rows));
  }
  // Keeps the side of the row that holds the answer, and returns true if that is after it.
  bool split_at(const Packed& sorted, std::uint32_t row) {
    const std::int64_t value = sorted[row];
    const bool below = value < target;
    if (below) {
      thin = 0;
    } else if (run.end - row >= 32) {
      const double gap = distance(value, bounds.max) / (run.end - row);
      thin = std::max(0.0, distance(bounds.min, value) - gap * (row - run.begin));
    }
    run = {below ? row + 1 : run.begin, below ? run.end : row};
    bounds = {below ? value : bounds.min, below ? bounds.max : value};
    return below;
  }
  std::uint32_t finish(const Packed& sorted) const;

  static double distance(std::int64_t low, std::int64_t high) { return static_cast<double>(Range{low, high}.spread()); }
};

// A search for the first of `size` ascending values from `first` on that is at least `target`.
struct Bisection {
  Packed sorted;
  std::uint32_t first;  // Ends as the answer.
  std::uint32_t size;
  std::int64_t target;
};
// Takes a step of each in turn, so that their cache misses overlap.
void bisect_together(std::span<Bisection> searches);

// The part of an ascending run whose values are in `wanted`. All of the run's values are in `bounds`.
Run narrow(const Packed& sorted, Run run, Range bounds, Range wanted);

}  // namespace th::rows
