#include "drift.h"

namespace tallybench {
namespace {

constexpr int64_t kWeekUs = 7 * kDayUs;
// Volumes, in percent of the mean. The hours are those of UTC, and the days begin on a Thursday, as Unix time does.
constexpr std::array<int64_t, 24> kHourVolumes = {45,  32,  25,  22,  24,  35,  55,  85,  110, 125, 135, 145,
                                                  160, 155, 145, 145, 150, 165, 165, 145, 120, 95,  67,  50};
constexpr std::array<int64_t, 7> kDayVolumes = {103, 122, 113, 70, 96, 97, 99};
constexpr int64_t kMeanVolume = int64_t{100} * 100;

constexpr int64_t volume_of(size_t hour) { return kDayVolumes.at(hour / 24) * kHourVolumes.at(hour % 24); }

// The steady time at the start of each hour of the week, and at its end.
constexpr auto kSteadyStartsUs = [] {
  std::array<int64_t, (7 * 24) + 1> starts{};
  for (size_t hour = 1; hour < starts.size(); ++hour)
    starts.at(hour) = starts.at(hour - 1) + (kHourUs / kMeanVolume * volume_of(hour - 1));
  return starts;
}();
static_assert(kSteadyStartsUs.back() == kWeekUs);

constexpr int64_t kHeavyRanks = 2000;
constexpr double kStayingShare = 0.75;  // of the heavy ranks, in a month
constexpr double kMonthDays = 30;
constexpr double kDriftingDays = 5 * 365;

struct Swap {
  int64_t row, heavy_rank, light_rank;
};

std::vector<Swap> draw_swaps(int64_t ranks, double rows_a_day, std::span<const int64_t> takeovers, uint64_t seed) {
  const int64_t heavy = std::min(kHeavyRanks, ranks / 2);
  if (heavy == 0) return {};
  const double swaps_a_day = -std::log(kStayingShare) / kMonthDays * static_cast<double>(heavy);
  std::vector<Swap> swaps;
  Random random(seed, 0);
  for (double day = random.exponential() / swaps_a_day; day < kDriftingDays;) {
    swaps.push_back({std::llround(day * rows_a_day), random.between(0, heavy), random.between(heavy, ranks)});
    day += random.exponential() / swaps_a_day;
  }
  for (const int64_t row : takeovers) swaps.push_back({row, 0, Random(~seed, row).between(ranks / 2, ranks)});
  std::ranges::stable_sort(swaps, {}, &Swap::row);
  return swaps;
}

}  // namespace

int64_t to_steady_us(int64_t time_us) {
  const int64_t in_week_us = time_us % kWeekUs;
  const size_t hour = in_week_us / kHourUs;
  return time_us - in_week_us + kSteadyStartsUs.at(hour) + (in_week_us % kHourUs * volume_of(hour) / kMeanVolume);
}

int64_t from_steady_us(int64_t steady_us) {
  const int64_t in_week_us = steady_us % kWeekUs;
  const int64_t hour = std::ranges::upper_bound(kSteadyStartsUs, in_week_us) - kSteadyStartsUs.begin() - 1;
  const int64_t in_hour_us = (in_week_us - kSteadyStartsUs.at(hour)) * kMeanVolume / volume_of(hour);
  return steady_us - in_week_us + (hour * kHourUs) + in_hour_us;
}

DriftingRanks::DriftingRanks(std::vector<uint32_t> holders, double rows_a_day, std::span<const int64_t> takeovers,
                             uint64_t seed) {
  std::vector<std::vector<Tenure>> past(holders.size());
  for (const auto [row, heavy, light] : draw_swaps(std::ssize(holders), rows_a_day, takeovers, seed)) {
    for (const int64_t rank : {heavy, light}) past[rank].push_back({row, holders[rank]});
    std::swap(holders[heavy], holders[light]);
  }
  for (size_t rank = 0; rank < holders.size(); ++rank) {
    starts_.push_back(static_cast<uint32_t>(tenures_.size()));
    tenures_.insert(tenures_.end(), past[rank].begin(), past[rank].end());
    tenures_.push_back({INT64_MAX, holders[rank]});
  }
}

}  // namespace tallybench
