#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/types.h"

namespace th::sim {

using Counts = std::map<std::string, std::uint64_t>;

struct SeedReport {
  std::string violation;     // Empty if the seed passed.
  std::uint64_t digest = 0;  // Of all that clients saw, and when.
  Counts counts;             // Probes passed, faults made and answers checked.
};

struct SweepOptions {
  std::uint64_t first_seed = 0;
  std::uint64_t last_seed = 0;
  unsigned jobs = 1;
  std::uint64_t most_failures = 20;  // No more seeds are started after this many.
};

struct SweepReport {
  std::uint64_t passed = 0;
  std::map<std::uint64_t, std::string> failures;
  Counts counts;
  double cpu_s = 0;
  std::pair<double, std::uint64_t> dearest;  // The most CPU-seconds that a seed took, and that seed.
};

// Runs each seed in a child process, so that a broken invariant or an endless loop fails that seed alone. Prints each
// failure as it happens. The caller must have no other threads.
SweepReport sweep(const SweepOptions& options, Fn<SeedReport(std::uint64_t seed)> run);

}  // namespace th::sim
