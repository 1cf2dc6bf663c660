#include "rows/search.h"

namespace th::rows {

std::uint32_t Search::finish(const Packed& sorted) {
  bool ahead = true;
  for (int guesses = 0; guesses < kGuesses && worth_a_guess(); ++guesses) ahead = split_at(sorted, guess());
  // Doubling steps fence the answer in, which keeps the worst case logarithmic.
  for (std::uint32_t step = 4; step < run.size(); step *= 2) {
    if (split_at(sorted, ahead ? run.begin + step : run.end - step) != ahead) break;
  }
  while (run.size() > 0) split_at(sorted, run.begin + run.size() / 2);
  return run.begin;
}

Run narrow(const Packed& sorted, Run run, Range bounds, Range wanted) {
  if (!bounds.overlaps(wanted)) return {};
  if (wanted.min > bounds.min) run.begin = Search{run, bounds, wanted.min}.finish(sorted);
  if (wanted.max < bounds.max)
    run.end = Search{run, bounds & Range{wanted.min, bounds.max}, wanted.max + 1}.finish(sorted);
  return run;
}

}  // namespace th::rows
