#pragma once

#include <optional>
#include <vector>

#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// Proves the top K of one tally whose keys are spread over sources, from as little of it as it can.
//
// Each source has told every key above its `next` value. A key that it has not told is absent or at most `next`, so it
// adds at most max(0, next): the source's ceiling. A key is exact once every source has told it, been asked for it by
// name, or told everything. The ranking is proved when K exact keys strictly beat the upper bound of every other key,
// including keys that nobody has told. Lower bounds are never used, so refunds do no harm.
//
// With k = 1, let A hold {X: 100, Y: 10} and B {X: -100, Y: 10}, and let each tell its best key. X is then at most 100
// and Y at most 20. Asking for both by name gives 0 and 20, and an untold key is at most 10 + 0, so Y wins.
class TopK {
 public:
  enum class Next : std::uint8_t { proved, round, shuffle };

  // `known` is empty, collects what the sources tell, and outlives this object.
  TopK(MergedTally& known, std::size_t sources) : known_(known), sources_(sources) {}

  Result<> learn(std::size_t source, const abi::TallyView& told, const disclosure::Rest& rest);

  // Call when every source that was asked has answered. The answers to a round come to about `allowance_bytes` at most.
  Next plan(std::uint64_t allowance_bytes);
  // After Next::round: the question for one source, if it has anything left to tell. It points into this object.
  std::optional<disclosure::Ask> ask(std::size_t source) const;
  // After Next::proved: the keys that are exact, by their number in `known`.
  const TallyRows& exact_rows() const { return exact_; }

  // Of all the sources' tallies, told or not.
  std::uint64_t total_keys() const;
  std::uint64_t bytes_per_key() const { return bytes_per_key_; }

 private:
  struct Source {
    TallyRows told;
    std::uint64_t held_keys = 0;
    Int128 next = 0;
  };
  struct Bounds {
    std::vector<Int128> upper;  // By key.
    TallyRows inexact;
    Int128 untold = 0;  // The upper bound of a key that nobody has told.
    std::uint64_t open_sources = 0;
    std::uint64_t held_keys = 0;
  };

  Bounds bound();
  std::optional<Int128> kth_score(TallyRows rows) const;
  TallyRows best(TallyRows rows, std::size_t count) const;
  Next lower_threshold(const Bounds& bounds, Int128 goal);
  Next start_round(TallyRows named, Int128 threshold);

  MergedTally& known_;
  std::vector<Source> sources_;
  std::vector<bool> looked_up_;  // By key: every source was asked for it in an earlier round.
  TallyRows exact_;
  std::uint64_t bytes_per_key_ = 1;
  std::uint32_t rounds_ = 0;

  // The round under way.
  TallyRows named_;
  Bytes encoded_names_;
  Int128 threshold_ = 0;
  std::uint64_t allowed_keys_ = 0;
  std::uint64_t held_keys_ = 0;
};

}  // namespace th
