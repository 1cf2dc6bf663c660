#pragma once

#include <span>

#include "partial/partial.h"

namespace th {

struct Settled {
  Bytes partial;   // As abi::Reduction takes it.
  Bytes forecast;  // For the next call.
  std::uint32_t rounds = 0;
  bool shuffled = false;
  std::uint64_t coordinator_bytes = 0;  // Questions, replies and answers.
  std::uint64_t shuffle_bytes = 0;      // Between hosts.
};

// Plays the coordinator for hosts that are all in this process: for `tallyhost test`, tests and benchmarks.
// If it fails because the plan has to run again, it sets `next_forecast`, unless that is null.
Result<Settled> settle(std::span<const Disclosure> hosts, const abi::Budget& budget, std::string_view forecast = {},
                       std::optional<Bytes>* next_forecast = nullptr);

}  // namespace th
