#pragma once

#include "partial/key_sample.h"
#include "partial/watch_list.h"

namespace th {

// Chooses the watched keys and the number of buckets of one top, from samples of several periods. A wrong
// choice costs time, and never an answer. See journal/watched-keys.md. One thread.
//
// The *bar* of a sample is its k-th sum. Keys with a quarter of that are watched, and there are so many buckets that
// the others come to less than a third of it in each. Hosts make their sums again for every new list, so it changes
// only once a bucket is clearly near the bar, and chance must not suffice for that.
class WatchChoice {
 public:
  struct Choice {
    Bytes keys;  // As WatchList::make() takes them. They ascend.
    std::uint32_t bucket_bits = 0;
  };

  // A top with at most `fewest_keys` is better summed whole.
  WatchChoice(abi::KeyKind kind, std::uint32_t keep, std::uint64_t fewest_keys)
      : keep_(keep), fewest_keys_(fewest_keys), keys_(kind) {}

  std::uint32_t keep() const { return keep_; }
  // How many keys a sample should name, and of how many rows it should be.
  static std::size_t sample_keys(std::uint32_t keep);
  static std::uint64_t sample_rows(std::uint32_t keep);

  struct Source {
    std::uint32_t spread = 1;  // Of a local top, the partitions that were sampled. Each has buckets of its own.
    bool is_certain = false;   // It has all of the table's rows, so even what chance has made heavy counts.
  };
  // The sample is from SampleSum::heaviest().
  void weigh(const KeySample& sample, Source source);

  // Whether a key that it lacks is clearly heavy enough to be watched, or it fails().
  bool is_short(const WatchList& list) const;
  // Whether it should be replaced, if it has been used for windows like the samples.
  bool fails(const WatchList& list) const;
  // Whether the samples have each of its keys.
  bool has_seen(const WatchList& list) const;
  // Nothing if the keys are few, or too even for any list to prove a top. `old` may be null. Of its keys, those stay
  // that are still fairly heavy, or all unless `may_drop`.
  std::optional<Choice> choose(const WatchList* old, bool may_drop) const;

 private:
  // All in units of its sample's bar.
  struct Heavy {
    std::uint32_t key;
    double gains;
    double variance;
  };
  struct Sample {
    Source source;
    std::vector<Heavy> heavy;  // The heaviest first.
    double other_gains = 0;

    // The gains that are there beyond so many standard deviations of doubt.
    double sure(double gains, double variance, double deviations) const;
  };

  std::int64_t id(std::uint32_t key) const;
  std::vector<bool> keys_of(const WatchList& list) const;
  std::optional<std::uint32_t> choose_bucket_bits() const;
  std::vector<Heavy> fill_buckets(const Sample& sample, const std::vector<bool>& watched, std::uint32_t bits) const;

  std::uint32_t keep_;
  std::uint64_t fewest_keys_;
  std::uint64_t most_keys_ = 0;  // Of any sample.
  KeySet keys_;
  std::vector<Sample> samples_;  // Those whose bar is clear.
};

}  // namespace th
