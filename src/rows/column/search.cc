#include "rows/column/search.h"

#include <utility>

namespace th::rows {

std::uint32_t Search::finish(const Packed& sorted) const {
  Search rest = *this;
  bool ahead = true;
  for (int guesses = 0; guesses < kGuesses && rest.worth_a_guess(); ++guesses)
    ahead = rest.split_at(sorted, rest.guess());
  // Growing steps fence the answer in, which keeps the worst case logarithmic.
  for (std::uint32_t step = 16; step < rest.run.size(); step *= 4) {
    if (rest.split_at(sorted, ahead ? rest.run.begin + step : rest.run.end - step) != ahead) break;
  }
  return first_reaching(sorted, rest.run, target);
}

void bisect_together(std::span<Bisection> searches) {
  for (std::uint32_t left = 1; std::exchange(left, 0) != 0;) {
    for (auto& [sorted, first, size, target] : searches) {
      if (size == 0) continue;
      first += (size - size / 2) * static_cast<std::uint32_t>(sorted[first + size / 2] < target);
      left |= size /= 2;
      __builtin_prefetch(sorted.data + std::size_t{first + size / 2} * sorted.width);
    }
  }
}

Run narrow(const Packed& sorted, Run run, Range bounds, Range wanted) {
  if (!bounds.overlaps(wanted)) return {};
  // Both searches start from the whole run, as the Prefetcher's do.
  return {wanted.min > bounds.min ? Search{run, bounds, wanted.min}.finish(sorted) : run.begin,
          wanted.max < bounds.max ? Search{run, bounds, wanted.max + 1}.finish(sorted) : run.end};
}

}  // namespace th::rows
