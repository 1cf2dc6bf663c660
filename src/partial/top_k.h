#pragma once

#include <optional>

#include "partial/evidence.h"

namespace th {

// Proves the top K of one tally whose keys are spread over sources, from as little of it as it can.
//
// The ranking is proved when K exact keys strictly beat the upper bound of every other key, including keys that nobody
// has told. Lower bounds are never used, so refunds do no harm.
//
// With k = 1, let A hold {X: 100, Y: 10} and B {X: -100, Y: 10}, and let each tell its best key. X is then at most 100
// and Y at most 20. Asking for both by name gives 0 and 20, and an untold key is at most 10 + 0, so Y wins.
class TopK {
 public:
  enum class Next : std::uint8_t { proved, round, shuffle };

  // `evidence` outlives this object.
  explicit TopK(Evidence& evidence) : evidence_(evidence) {}

  // Call when every source that was asked has answered. The answers to a round come to about `allowance_bytes` at most,
  // and all the rounds to come bring at most `room_keys` new keys.
  Next plan(std::uint64_t allowance_bytes, std::uint64_t room_keys);
  // After Next::round: the question for one source, if it has anything left to tell. It points into this object.
  std::optional<disclosure::Ask> ask(std::size_t source) const;
  // After Next::round: whether the round can do without this source. It has told every key that the round names, and
  // others have keys left.
  bool can_spare(std::size_t source) const;
  // As of the last plan(). After Next::proved, the winners are the best of its exact keys.
  const Evidence::Bounds& bounds() const { return bounds_; }

  // After Next::proved: goes over the proof again, from its definition, for the rows that are to be published.
  Result<> check_winners(const TallyRows& winners) const;

  std::uint32_t rounds() const { return rounds_; }

 private:
  std::optional<Int128> kth_guess(TallyRows rows) const;
  Next lower_threshold(Int128 goal);
  Next start_round(const TallyRows& named, Int128 threshold);

  Evidence& evidence_;
  Evidence::Bounds bounds_;
  std::uint32_t rounds_ = 0;

  // The round under way.
  Bytes named_;
  Int128 threshold_ = 0;  // For one host.
  std::uint64_t allowed_keys_ = 0;
  std::uint64_t allowed_new_keys_ = 0;
};

}  // namespace th
