#include "partial/forecast.h"

#include <algorithm>
#include <numeric>

#include "base/codec.h"

namespace th {
namespace {

using disclosure::Lead;

// What hosts tell unasked takes at most this part of Budget::call_bytes, and so does a forecast's keys.
constexpr std::uint64_t kUnaskedDivisor = 16;
// A key stays in a forecast for this many calls after it was last near the top.
constexpr std::size_t kMostAges = 8;
constexpr std::uint32_t kLeastPercent = 10;
constexpr std::uint32_t kMostPercent = 65;

// Hosts go much deeper after a call that needed another round, and a little less deep after one that did not.
std::uint32_t next_percent(std::uint32_t last, bool missed) {
  last = std::min(last, kMostPercent);
  return std::clamp(missed ? last * 2 / 5 : last + 1, kLeastPercent, kMostPercent);
}

std::uint64_t affordable_keys(std::uint64_t bytes_per_key, std::uint32_t sources, const abi::Budget& budget) {
  return budget.call_bytes / kUnaskedDivisor / std::max(sources, 1U) / std::max<std::uint64_t>(bytes_per_key, 1);
}

// The winners, then those of the next best that come to half the bar.
TallyRows near_the_top(const Evidence::Bounds& bounds, const TallyRows& winners, Int128 bar) {
  std::vector<bool> won(bounds.guess.size());
  for (const std::uint32_t row : winners) won[row] = true;
  TallyRows near;
  for (std::uint32_t row = 0; row < bounds.guess.size(); ++row) {
    if (!won[row] && bounds.guess[row] > bar / 2) near.push_back(row);
  }
  near = highest(std::move(near), bounds.guess, winners.size() + 8);
  near.insert(near.begin(), winners.begin(), winners.end());
  return near;
}

// Appends keys of the last forecast, the youngest first, until there are `most`.
void carry_over(const Expected& last, std::size_t most, KeySet& keys, Lead& lead) {
  const std::uint32_t fresh = keys.size();
  const TallyRows numbers = keys.insert(last.keys);
  std::size_t row = 0;
  std::uint32_t size = fresh;
  for (std::size_t age = 0; age < std::min(last.lead.ages.size(), kMostAges - 1); ++age) {
    const std::uint32_t before = size;
    const std::size_t end = std::min(row + last.lead.ages[age], numbers.size());
    for (; row < end && size < most; ++row) size = std::max(size, numbers[row] + 1);
    lead.ages.push_back(size - before);
  }
}

}  // namespace

Depth first_depth(std::uint32_t keep, std::uint64_t bytes_per_key, std::uint32_t hosts, std::uint32_t sources,
                  const abi::Budget& budget) {
  // All sources together tell this many keys at least, so that a few of them agree on the leaders without help.
  constexpr std::uint64_t kCheapKeys = 2400;
  const std::uint64_t usual = 4 * std::uint64_t{keep} + 40;
  const std::uint32_t all = std::max(sources, hosts);
  const std::uint64_t cheap = all > 1 ? kCheapKeys * hosts / all : usual;  // A lone host has nobody to agree with.
  const std::uint64_t affordable = affordable_keys(bytes_per_key, sources, budget) * hosts;
  const std::uint64_t most = std::min(std::max(usual, cheap), affordable);
  return {std::min(cheap, most), most, std::min(2 * usual, affordable / 2)};
}

std::optional<Expected> Expected::in(std::string_view forecast, std::uint32_t position,
                                     const abi::TallyHeader& header) {
  auto decoded = abi::decode<disclosure::Forecast>(forecast);
  if (!decoded) return std::nullopt;
  const auto lead = std::ranges::find(decoded->leads, position, &Lead::tally);
  if (lead == decoded->leads.end() || lead->winners < header.keep) return std::nullopt;
  auto keys = read_key_list(lead->keys, header.key_kind);
  if (!keys) return std::nullopt;
  return Expected{std::move(*lead), *std::move(keys)};
}

Int128 Expected::threshold(Int128 winners, std::uint32_t percent) const {
  percent = std::min(percent, kMostPercent);
  const double share = static_cast<double>(std::min(lead.bar_share, Lead::kWhole)) / Lead::kWhole * percent / 100;
  return static_cast<Int128>(static_cast<double>(std::clamp<Int128>(winners, 0, kLargestValue)) * share);
}

void Forecaster::add(std::uint32_t position, const Evidence& evidence, const TopK& proof, const TallyRows& winners) {
  const Evidence::Bounds& bounds = proof.bounds();
  const MergedTally& known = evidence.known();
  const std::uint64_t keep = known.header().keep;
  const std::uint64_t most =
      std::min(3 * keep + 16, affordable_keys(evidence.bytes_per_key(), evidence.hosts(), budget_));
  if (winners.size() < keep || most < keep) return;
  Int128 bar = kAboveAll;
  double sum = 0;
  for (const std::uint32_t row : winners) {
    bar = std::min(bar, bounds.guess[row]);
    sum += static_cast<double>(bounds.guess[row]);
  }
  if (bar <= 0) return;

  TallyRows near = near_the_top(bounds, winners, bar);
  near.resize(std::min<std::size_t>(near.size(), most));
  KeySet keys = known.keys().subset(near);
  Lead lead{.tally = position,
            .bar_share = static_cast<std::uint32_t>(static_cast<double>(bar) / sum * Lead::kWhole),
            .ages = {keys.size()},
            .winners = known.header().keep,
            .percent = kMostPercent};
  if (const auto last = Expected::in(last_, position, known.header())) {
    carry_over(*last, most, keys, lead);
    lead.percent = next_percent(last->lead.percent, proof.rounds() > 0);
  }
  Bytes encoded = keys.encode(first_rows(std::reduce(lead.ages.begin(), lead.ages.end())));
  made_.emplace_back(std::move(lead), std::move(encoded));
}

Bytes Forecaster::encode() const {
  if (made_.empty()) return {};
  disclosure::Forecast forecast;
  for (const Made& made : made_) forecast.leads.emplace_back(made.lead).keys = made.keys;
  return th::encode(forecast);
}

}  // namespace th
