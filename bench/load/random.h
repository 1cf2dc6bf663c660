#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <functional>
#include <vector>

namespace tallybench {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// The SplitMix64 finaliser.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Scales 64 random bits to [0, bound).
constexpr uint64_t scale(uint64_t bits, uint64_t bound) { return (static_cast<__uint128_t>(bits) * bound) >> 64; }

// Scales 64 random bits to [0, 1).
constexpr double unit(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

uint64_t fresh_seed();

class Random {
 public:
  Random(uint64_t seed, uint64_t stream) : state_(mix(mix(seed) + stream)) {}

  uint64_t next() { return mix(state_ += kGoldenRatio); }
  int64_t between(int64_t low, int64_t end) { return low + static_cast<int64_t>(scale(next(), end - low)); }
  double log_uniform(double low, double high) { return low * std::pow(high / low, unit(next())); }
  double exponential() { return -std::log1p(-unit(next())); }

 private:
  uint64_t state_;
};

// A distribution over [0, size), sampled in constant time by the alias method.
//
// The first 1,024 values have a bucket each. Later buckets are 0.2% wide and uniform inside, so ten million values
// need 6,000 buckets. Weights are rounded to integers, so a draw does not depend on the last bit of a maths library.
class Distribution {
 public:
  // The weight of the values [first, end).
  using Mass = std::function<double(double first, double end)>;

  Distribution(uint32_t size, const Mass& mass);
  // Value i has the weight of rank `first_rank + i * stride`, where the most likely rank is 0.
  static Distribution zipf(uint32_t size, double exponent, uint32_t first_rank = 0, uint32_t stride = 1);
  static Distribution log_normal(uint32_t size, double mu, double sigma);

  uint32_t draw(uint64_t bits) const {
    const auto column = static_cast<uint32_t>(((bits >> 32) * buckets_.size()) >> 32);
    const std::array choices = {buckets_[column].alias, column};  // A branch would be mispredicted half of the time.
    const Bucket& bucket = buckets_[choices[(bits & (kFull - 1)) < buckets_[column].keep ? 1 : 0]];
    return bucket.first + static_cast<uint32_t>(scale(mix(bits), bucket.width));
  }

 private:
  static constexpr uint32_t kFull = 1U << 24;
  struct Bucket {
    uint32_t first, width, keep, alias;
  };
  std::vector<Bucket> buckets_;
};

}  // namespace tallybench
