#pragma once

// Partials for tests and benchmarks, made without a guest.

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <vector>

#include "base/limits.h"
#include "partial/settle.h"
#include "partial/tallies.h"

namespace th::testing {

using Sums = std::vector<std::pair<std::int64_t, std::int64_t>>;  // Key and value.

inline void write_sums(TallyWriter& out, const abi::TallyHeader& header, const Sums& sums) {
  out.tally(header, 1, sums.size(), [&](std::size_t i) { return sums[i].first; }, {});
  out.column(abi::Merge::sum, sums.size(), [&](std::size_t i) { return sums[i].second; });
}

inline Bytes output_of(const Sums& sums, abi::Ranking ranking = abi::Ranking::none,
                       std::uint32_t keep = abi::kKeepAll) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_sums(out, {.name = "sums", .ranking = ranking, .keep = keep}, sums);
  return bytes;
}

inline Sums sums_in(std::string_view partial, std::size_t position = 0) {
  const std::vector<abi::TallyView> tallies = read_tallies(partial).value();
  Sums sums;
  for (std::size_t row = 0; position < tallies.size() && row < tallies[position].size(); ++row) {
    sums.emplace_back(tallies[position].keys.narrow(row), tallies[position].columns[0].values.wide(row).low);
  }
  return sums;
}

// One host for each output.
inline Result<Settled> settle_outputs(std::span<const Bytes> outputs,
                                      const abi::Budget& budget = Limits{}.default_budget) {
  std::vector<Disclosure> hosts;
  for (const Bytes& output : outputs) {
    Partial partial;
    TH_TRY(partial.add(output, budget));
    hosts.push_back(TH_TRY(std::move(partial).disclose(static_cast<std::uint32_t>(outputs.size()), budget)));
  }
  return settle(hosts, budget);
}

inline Result<Settled> settle_top(std::span<const Sums> hosts, std::uint32_t k,
                                  const abi::Budget& budget = Limits{}.default_budget) {
  std::vector<Bytes> outputs;
  for (const Sums& host : hosts) outputs.push_back(output_of(host, abi::Ranking::spanning, k));
  return settle_outputs(outputs, budget);
}

inline Sums totals_of(Sums rows) {
  std::ranges::sort(rows);
  Sums totals;
  for (const auto& [key, value] : rows) {
    if (totals.empty() || totals.back().first != key) totals.emplace_back(key, 0);
    totals.back().second += value;
  }
  return totals;
}

// The right answer, in order of key.
inline Sums top_by_sorting(std::span<const Sums> hosts, std::size_t k) {
  Sums all;
  for (const Sums& host : hosts) all.insert(all.end(), host.begin(), host.end());
  Sums totals = totals_of(std::move(all));
  std::ranges::sort(totals, {}, [](const auto& total) { return std::pair(-total.second, total.first); });
  totals.resize(std::min(k, totals.size()));
  std::ranges::sort(totals);
  return totals;
}

// Draws 0 to count - 1, where the chance of n falls about as (n + 1)^-skew.
class Zipf {
 public:
  Zipf(std::size_t count, double skew) : cumulative_(count) {
    double total = 0;
    for (std::size_t i = 0; i < count; ++i) cumulative_[i] = total += std::pow(static_cast<double>(i + 1), -skew);
  }
  std::int64_t operator()(std::mt19937_64& random) const {
    const double point = std::uniform_real_distribution<>(0, cumulative_.back())(random);
    return std::ranges::lower_bound(cumulative_, point) - cumulative_.begin();
  }

 private:
  std::vector<double> cumulative_;
};

inline std::int64_t random_amount(std::mt19937_64& random, double refunds) {
  const auto amount = static_cast<std::int64_t>(std::lognormal_distribution<>(8, 1.3)(random)) + 1;
  return std::bernoulli_distribution(refunds)(random) ? -amount : amount;
}

struct Ledger {
  std::size_t hosts = 12;
  std::size_t rows = 3'000'000;
  std::int64_t merchants = 200'000;
  double skew = 1;
  double refunds = 0.08;

  // Each host's spend by merchant.
  std::vector<Sums> tally(std::uint64_t seed) const {
    std::mt19937_64 random(seed);
    const Zipf rank(static_cast<std::size_t>(merchants), skew);
    std::vector<Sums> tallies;
    for (std::size_t host = 0; host < hosts; ++host) {
      Sums drawn(rows / hosts);
      for (auto& row : drawn) row = {rank(random) * 7919 % merchants, random_amount(random, refunds)};
      std::ranges::shuffle(tallies.emplace_back(totals_of(std::move(drawn))), random);
    }
    return tallies;
  }
};

}  // namespace th::testing
