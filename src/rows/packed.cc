#include "rows/packed.h"

#include "rows/kernels.h"

namespace th::rows {
namespace {

template <class T>
void store_offsets(std::span<const std::int64_t> values, std::int64_t base, std::byte* out) {
  std::ranges::transform(values, reinterpret_cast<T*>(out), [base](std::int64_t value) {
    return static_cast<T>(static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(base));
  });
}

// The first row of the run whose value is at least `target`, which is above bounds.min and at most bounds.max.
// Times are spread about evenly, so interpolation gets close in a few cache misses where bisection takes a dozen.
// Doubling steps then fence the answer in, which keeps the worst case logarithmic.
std::uint32_t first_at_least(const Packed& sorted, Run run, Range bounds, std::int64_t target) {
  constexpr int kGuesses = 3;
  constexpr std::uint32_t kFewRows = 8;
  const auto split_at = [&](std::uint32_t row) {
    const std::int64_t value = sorted[row];
    const bool below = value < target;
    (below ? run.begin : run.end) = below ? row + 1 : row;
    (below ? bounds.min : bounds.max) = value;
    return below;
  };
  bool ahead = true;
  for (int guess = 0; guess < kGuesses && run.size() > kFewRows; ++guess) {
    const double share = static_cast<double>(Range{bounds.min, target}.spread()) / static_cast<double>(bounds.spread());
    ahead = split_at(run.begin + std::min(run.size() - 1, static_cast<std::uint32_t>(share * run.size())));
  }
  for (std::uint32_t step = 4; step < run.size(); step *= 2) {
    if (split_at(ahead ? run.begin + step : run.end - step) != ahead) break;
  }
  while (run.size() > 0) split_at(run.begin + run.size() / 2);
  return run.begin;
}

}  // namespace

Range Range::of(std::span<const std::int64_t> values) { return range_of(values.data(), values.size()); }

Packed pack(std::span<const std::int64_t> values, Buffer& storage) {
  if (values.empty()) return {};
  const Range range = Range::of(values);
  const auto bytes = static_cast<unsigned>((std::bit_width(range.spread()) + 7) / 8);
  if (bytes == 0) return {.base = range.min};
  const auto width = static_cast<std::uint8_t>(std::bit_ceil(bytes));
  const std::int64_t base = width == 8 ? 0 : range.min;
  storage = Buffer(values.size() * width);
  if (width == 1) store_offsets<std::uint8_t>(values, base, storage.data());
  if (width == 2) store_offsets<std::uint16_t>(values, base, storage.data());
  if (width == 4) store_offsets<std::uint32_t>(values, base, storage.data());
  if (width == 8) store_offsets<std::uint64_t>(values, base, storage.data());
  return {storage.data(), base, width};
}

Run narrow(const Packed& sorted, Run run, Range bounds, Range wanted) {
  if (!bounds.overlaps(wanted)) return {};
  if (wanted.min > bounds.min) run.begin = first_at_least(sorted, run, bounds, wanted.min);
  if (wanted.max < bounds.max)
    run.end = first_at_least(sorted, run, bounds & Range{wanted.min, bounds.max}, wanted.max + 1);
  return run;
}

}  // namespace th::rows
