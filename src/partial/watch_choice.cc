#include "partial/watch_choice.h"

#include <algorithm>
#include <cmath>

namespace th {
namespace {

// Parts of the bar.
constexpr double kWatchedKey = 0.22;
constexpr double kMissingKey = 0.33;
constexpr double kKeyThatStays = 0.12;
constexpr double kKeyInTheMean = 0.03;  // Lighter ones are taken to spread evenly over the buckets.
constexpr double kMeanBucket = 0.3;
constexpr double kBucketOfANewList = 0.6;
constexpr double kFailingBucket = 0.7;

// Standard deviations.
constexpr double kLikely = 1;
constexpr double kClear = 2;
constexpr double kBeyondChance = 3;

constexpr std::uint32_t kLeastBucketBits = 4;
// Records would be larger than the rows that they stand for.
constexpr std::uint32_t kMostChosenBits = 14;

std::size_t most_watched(std::uint32_t keep) { return std::min<std::size_t>(40 * keep + 256, WatchList::kMostKeys); }

}  // namespace

std::size_t WatchChoice::sample_keys(std::uint32_t keep) { return std::min<std::size_t>(24 * keep + 128, 8192); }

// Under Zipf's law with an exponent of 0.8, the k-th of 200,000 keys then has some 600 rows.
std::uint64_t WatchChoice::sample_rows(std::uint32_t keep) {
  return 16384 * std::clamp<std::uint64_t>(std::min(keep, 15 + keep / 4), 8, 128);
}

double WatchChoice::Sample::sure(double gains, double variance, double deviations) const {
  return source.is_certain ? gains : gains - deviations * std::sqrt(variance);
}

void WatchChoice::weigh(const KeySample& sample, Source source) {
  const TallyRows keys = keys_.insert(read_key_list(sample.keys, keys_.kind()).value());
  Sample weighed{source};
  most_keys_ = std::max(most_keys_, keys.size() + sample.other_keys);
  if (keys.size() < keep_) return;
  std::vector<KeySample::Weight> best = sample.weights;
  std::ranges::sort(best, std::greater(), &KeySample::Weight::sum);
  best.resize(keep_);
  const double bar = best.back().sum;
  // Where single rows decide who wins, no list helps, and the rows are few enough to scan.
  const auto is_clear = [&](const KeySample::Weight& key) { return weighed.sure(key.gains, key.squares, kClear) > 0; };
  if (bar < 1 || std::ranges::count_if(best, is_clear) < keep_ - keep_ / 4) return;

  weighed.other_gains = sample.other_gains / bar;
  for (std::size_t at = 0; at < keys.size(); ++at) {
    const Heavy heavy{keys[at], sample.weights[at].gains / bar, sample.weights[at].squares / bar / bar};
    heavy.gains < kKeyInTheMean ? void(weighed.other_gains += heavy.gains) : weighed.heavy.push_back(heavy);
  }
  samples_.push_back(std::move(weighed));
}

std::int64_t WatchChoice::id(std::uint32_t key) const {
  return keys_.kind() == abi::KeyKind::bytes ? id_of(keys_.text(key)) : keys_.integer(key);
}

std::vector<bool> WatchChoice::keys_of(const WatchList& list) const {
  std::vector<bool> listed(keys_.size());
  if (list.keys().header.key_kind != keys_.kind()) return listed;
  for (const std::uint32_t key : keys_.find(list.keys()).numbers) listed[key] = true;
  return listed;
}

bool WatchChoice::has_seen(const WatchList& list) const {
  return std::ranges::count(keys_of(list), true) == list.size();
}

// By bucket: its gains, their variance, and its heaviest key or else UINT32_MAX. Keys of a local top seldom share a
// partition, so only the heaviest counts in full.
std::vector<WatchChoice::Heavy> WatchChoice::fill_buckets(const Sample& sample, const std::vector<bool>& watched,
                                                          std::uint32_t bits) const {
  const double spread = sample.source.spread;
  std::vector<Heavy> buckets(std::size_t{1} << bits, {UINT32_MAX, std::ldexp(sample.other_gains / spread, -bits), 0});
  for (const Heavy& heavy : sample.heavy) {
    if (watched[heavy.key]) continue;
    Heavy& bucket = buckets[bucket_of(id(heavy.key), bits)];
    const double share = bucket.key == UINT32_MAX ? 1 : 1 / spread;
    bucket = {bucket.key == UINT32_MAX ? heavy.key : bucket.key, bucket.gains + heavy.gains * share,
              bucket.variance + heavy.variance * share * share};
  }
  return buckets;
}

bool WatchChoice::fails(const WatchList& list) const {
  const std::vector<bool> watched = keys_of(list);
  return std::ranges::any_of(samples_, [&](const Sample& sample) {
    return std::ranges::any_of(fill_buckets(sample, watched, list.bucket_bits()), [&](const Heavy& bucket) {
      return sample.sure(bucket.gains, bucket.variance, kBeyondChance) > kFailingBucket;
    });
  });
}

bool WatchChoice::is_short(const WatchList& list) const {
  const std::vector<bool> watched = keys_of(list);
  return fails(list) || std::ranges::any_of(samples_, [&](const Sample& sample) {
           return std::ranges::any_of(sample.heavy, [&](const Heavy& heavy) {
             return !watched[heavy.key] && sample.sure(heavy.gains, heavy.variance, kClear) > kMissingKey;
           });
         });
}

// Enough for the usual period.
std::optional<std::uint32_t> WatchChoice::choose_bucket_bits() const {
  if (samples_.empty()) return std::nullopt;
  std::vector<double> needs;
  for (const Sample& sample : samples_) {
    double light = sample.other_gains;
    for (const Heavy& heavy : sample.heavy) light += heavy.gains < kWatchedKey ? heavy.gains : 0;
    needs.push_back(light / sample.source.spread / kMeanBucket);
  }
  std::ranges::sort(needs);
  const double bits = std::ceil(std::log2(std::max<double>(needs[needs.size() / 2], 1 << kLeastBucketBits)));
  return bits <= kMostChosenBits ? std::optional(static_cast<std::uint32_t>(bits)) : std::nullopt;
}

std::optional<WatchChoice::Choice> WatchChoice::choose(const WatchList* old, bool may_drop) const {
  const bool keeps_old = old != nullptr && !may_drop && old->keys().header.key_kind == keys_.kind();
  std::optional<std::uint32_t> bits = most_keys_ > fewest_keys_ ? choose_bucket_bits() : std::nullopt;
  if (keeps_old) bits = std::max(bits.value_or(0), old->bucket_bits());
  if (!bits) return std::nullopt;

  const std::vector<bool> was_watched = old != nullptr ? keys_of(*old) : std::vector<bool>(keys_.size());
  std::vector<bool> watched = keeps_old ? was_watched : std::vector<bool>(keys_.size());
  std::vector<double> most(keys_.size());  // Of any sample.
  for (const Sample& sample : samples_) {
    for (const auto [key, gains, variance] : sample.heavy) {
      most[key] = std::max(most[key], sample.sure(gains, variance, kLikely));
      if (most[key] >= (was_watched[key] ? kKeyThatStays : kWatchedKey) && sample.sure(gains, variance, kClear) > 0)
        watched[key] = true;
    }
  }
  // Some buckets have several keys that are nearly heavy enough.
  for (const Sample& sample : samples_) {
    for (const Heavy& bucket : fill_buckets(sample, watched, *bits)) {
      if (bucket.key != UINT32_MAX && sample.sure(bucket.gains, bucket.variance, kClear) > kBucketOfANewList)
        watched[bucket.key] = true;
    }
  }

  TallyRows chosen = first_rows(keys_.size());
  std::erase_if(chosen, [&](std::uint32_t key) { return !watched[key]; });
  std::ranges::stable_sort(chosen, std::greater(), [&](std::uint32_t key) { return most[key]; });
  chosen.resize(std::min(chosen.size(), most_watched(keep_)));
  KeySet list = keys_.subset(chosen);
  if (keeps_old && list.size() + old->size() <= WatchList::kMostKeys) list.insert(old->keys());
  chosen = first_rows(list.size());
  list.sort(chosen);
  return Choice{list.encode(chosen), *bits};
}

}  // namespace th
