#pragma once

#include "rows/packed.h"

namespace th::rows {

// A search for the first row of an ascending run whose value is at least `target`, one probe at a time. Times are
// spread about evenly, so a few guesses by interpolation get close where bisection takes a dozen cache misses. Growing
// steps then fence the answer in, which keeps the worst case logarithmic, and bisection does the rest.
struct Search {
  Run run;                  // The answer is in it, or at its end.
  Range bounds;             // Of the values in the run.
  std::int64_t target = 0;  // Above bounds.min, and at most bounds.max.
  std::uint32_t guesses_left = 3;
  std::uint32_t step = 16;  // Zero once the answer is fenced in.
  bool ahead = true;        // Of the last guess.

  // Whether what is left lies in a cache line or two.
  bool is_close() const { return run.size() <= 16; }
  // The row to probe next. Not once it is close.
  std::uint32_t next_row() const {
    if (guesses_left == 0) {
      if (step == 0 || step >= run.size()) return run.begin + run.size() / 2;
      return ahead ? run.begin + step : run.end - step;
    }
    const double share = static_cast<double>(Range{bounds.min, target}.spread()) / static_cast<double>(bounds.spread());
    return run.begin + std::min(run.size() - 1, static_cast<std::uint32_t>(share * run.size()));
  }
  // Keeps the side of next_row() that holds the answer.
  void probe(const Packed& sorted, std::uint32_t row) {
    const std::int64_t value = sorted[row];
    const bool below = value < target;
    if (guesses_left > 0) {
      --guesses_left;
      ahead = below;
    } else {
      step = below == ahead && step < run.size() / 4 ? step * 4 : 0;
    }
    run = {below ? row + 1 : run.begin, below ? run.end : row};
    bounds = {below ? value : bounds.min, below ? bounds.max : value};
  }
  std::uint32_t finish(const Packed& sorted) const;
};

// The part of an ascending run whose values are in `wanted`. All of the run's values are in `bounds`.
Run narrow(const Packed& sorted, Run run, Range bounds, Range wanted);

}  // namespace th::rows
