#pragma once

#include "partial/key_set.h"

namespace th {

// What a sample of some rows lets one guess of the scores of a top's keys. Nothing in it need be true.
struct KeySample {
  // Each sampled score counts as often as its row stands for rows.
  struct Weight {
    double sum = 0;
    double gains = 0;    // Of the positive scores.
    double squares = 0;  // Of those, which makes it the variance of `gains`.

    void add(const Weight& other) { *this = {sum + other.sum, gains + other.gains, squares + other.squares}; }
  };

  Bytes keys;  // The heaviest, as in disclosure::Ask::named.
  std::vector<Weight> weights;
  double other_gains = 0;
  std::uint64_t other_keys = 0;  // Counted once for each host.
};

// Adds up scores or samples. One thread.
class SampleSum {
 public:
  explicit SampleSum(abi::KeyKind kind) : keys_(kind) {}

  // For keys(), to number the keys of rows.
  KeySet& keys() { return keys_; }
  void add(std::uint32_t key, double score) {
    const double gain = std::max(score, 0.0);
    if (key >= weights_.size()) weights_.resize(keys_.size());
    weights_[key].add({score, gain, gain * gain});
  }
  // It is untrusted.
  Result<> add(const KeySample& sample);

  // With the keys that have the most gains.
  KeySample heaviest(std::size_t most_keys) const;

 private:
  KeySet keys_;
  std::vector<KeySample::Weight> weights_;  // It may end early.
  double other_gains_ = 0;
  std::uint64_t other_keys_ = 0;
};

}  // namespace th
