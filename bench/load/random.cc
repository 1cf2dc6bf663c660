#include "random.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <random>

namespace tallybench {

uint64_t fresh_seed() {
  std::random_device device;
  return (uint64_t{device()} << 20) ^ device();  // 52 bits survive any JSON reader
}

Distribution::Distribution(uint32_t size, const Mass& mass) {
  std::vector<double> masses;
  for (uint32_t first = 0; first < size; first += buckets_.back().width) {
    const uint32_t width = std::clamp(first / 512, 1U, size - first);
    buckets_.push_back({first, width, kFull, 0});
    masses.push_back(mass(first, first + width));
  }
  const double factor = static_cast<double>(masses.size()) * kFull / std::accumulate(masses.begin(), masses.end(), 0.0);
  std::vector<int64_t> weights;
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t i = 0; i < masses.size(); ++i) {
    weights.push_back(std::llround(masses[i] * factor));
    (weights[i] < kFull ? light : heavy).push_back(i);
  }
  while (!light.empty() && !heavy.empty()) {
    const uint32_t taker = light.back();
    const uint32_t giver = heavy.back();
    light.pop_back();
    buckets_[taker].keep = static_cast<uint32_t>(weights[taker]);
    buckets_[taker].alias = giver;
    weights[giver] -= kFull - weights[taker];
    if (weights[giver] < kFull) {
      heavy.pop_back();
      light.push_back(giver);
    }
  }
}

Distribution Distribution::zipf(uint32_t size, double exponent, uint32_t first_rank, uint32_t stride) {
  return {size, [=](double first, double end) {
            return (end - first) * std::pow(1 + first_rank + (stride * (first + end - 1) / 2), -exponent);
          }};
}

Distribution Distribution::log_normal(uint32_t size, double mu, double sigma) {
  const auto above = [=](double x) { return std::erfc((std::log(x) - mu) / (sigma * std::numbers::sqrt2)); };
  return {size, [=](double first, double end) { return above(first) - above(end); }};
}

}  // namespace tallybench
