#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/format.h"

namespace th {

// Runs a random test with the seeds that TH_FIRST_SEED and TH_SEEDS choose, or else with the first `count`.
template <class Run>
void for_each_seed(std::uint64_t count, Run run) {
  const auto setting = [](const char* name, std::uint64_t otherwise) -> std::uint64_t {
    const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): such tests have one thread.
    return value != nullptr ? std::stoull(value) : otherwise;
  };
  const std::uint64_t first = setting("TH_FIRST_SEED", 0);
  const std::uint64_t end = first + setting("TH_SEEDS", count);
  for (std::uint64_t seed = first; seed < end; ++seed) {
    SCOPED_TRACE(fmt::format("TH_FIRST_SEED={} TH_SEEDS=1", seed));
    run(seed);
  }
}

}  // namespace th
