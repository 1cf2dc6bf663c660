#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "call/bound_plan.h"

namespace th {

// A coordinator's memory of which keys led in recent top-K calls: see Combiner::Finished::forecast.
//
// A forecast is filed under four topics: the route's stage; that with the plan's keys and filters, less the bounds of
// its ranges; that with the function's arguments; and that with about the same bounds. A plan gets the latest of the
// narrowest topic that has one. The topics used longest ago are forgotten.
//
// A guess of the buckets to open is added only for the narrowest topic and the same artifact. Loop thread only.
class Forecasts {
 public:
  explicit Forecasts(std::uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Empty if there is none.
  Bytes find(const CallScope& scope, const BoundPlan& plan);
  void remember(const CallScope& scope, const BoundPlan& plan, const Bytes& forecast);
  // See Combiner::Finished. An empty one ends the last.
  void remember_guess(const CallScope& scope, const BoundPlan& plan, const Bytes& guess);

 private:
  using Generation = absl::flat_hash_map<std::uint64_t, Bytes>;
  struct Guess {
    Bytes forecast;
    int uses_left = 0;  // It may be why calls no longer end.
  };

  const Bytes* find(std::uint64_t topic) const;
  Bytes find_leads(std::uint64_t stage, const BoundPlan& plan) const;

  const std::uint64_t capacity_bytes_;
  // When the young one has half the capacity, it takes the old one's place.
  Generation young_;
  Generation old_;
  std::uint64_t young_bytes_ = 0;
  absl::flat_hash_map<std::uint64_t, Guess> guesses_;
  absl::flat_hash_set<std::uint64_t> guessed_stages_;
  std::uint64_t guess_bytes_ = 0;
};

// Does the dear part of find() and remember() beforehand, on any thread.
void find_topics(const CallScope& scope, BoundPlan& plan);

// Puts a forecast in the plan's job, or with an empty one takes it out.
void set_forecast(BoundPlan& plan, Bytes forecast);

}  // namespace th
