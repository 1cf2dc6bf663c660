#pragma once

// Partials for tests and benchmarks, made without a guest.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numbers>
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

inline std::vector<Bytes> outputs_of(std::span<const Sums> hosts, std::uint32_t k) {
  std::vector<Bytes> outputs;
  for (const Sums& host : hosts) outputs.push_back(output_of(host, abi::Ranking::spanning, k));
  return outputs;
}

inline Result<Settled> settle_top(std::span<const Sums> hosts, std::uint32_t k,
                                  const abi::Budget& budget = Limits{}.default_budget) {
  return settle_outputs(outputs_of(hosts, k), budget);
}

inline Sums totals_of(const Sums& rows) {
  absl::flat_hash_map<std::int64_t, std::size_t> places;
  Sums totals;
  for (const auto& [key, value] : rows) {
    const auto [place, added] = places.emplace(key, totals.size());
    if (added) totals.emplace_back(key, 0);
    totals[place->second].second += value;
  }
  return totals;
}

// In order of key.
inline Sums top_of(Sums totals, std::size_t k) {
  const auto end = totals.begin() + static_cast<std::ptrdiff_t>(std::min(k, totals.size()));
  std::ranges::partial_sort(totals, end, {}, [](const auto& total) { return std::pair(-total.second, total.first); });
  totals.erase(end, totals.end());
  std::ranges::sort(totals);
  return totals;
}

// The right answer.
inline Sums top_by_sorting(std::span<const Sums> hosts, std::size_t k) {
  Sums all;
  for (const Sums& host : hosts) all.insert(all.end(), host.begin(), host.end());
  return top_of(totals_of(all), k);
}

// Above 0 and below 1.
inline double uniform(std::mt19937_64& random) { return (static_cast<double>(random() >> 12) + 0.5) * 0x1p-52; }

// Draws 0 to count - 1, where the chance of n falls about as (n + 1)^-skew.
struct Zipf {
  std::int64_t count;
  double skew;

  std::int64_t operator()(std::mt19937_64& random) const {
    const double power = skew == 1 ? 1e-6 : 1 - skew;
    const double low = std::pow(0.5, power);
    const double high = std::pow(static_cast<double>(count) + 0.5, power);
    const double rank = std::pow(low + uniform(random) * (high - low), 1 / power);
    return std::clamp<std::int64_t>(std::llround(rank), 1, count) - 1;
  }
};

inline std::int64_t signed_number(std::mt19937_64& random, std::uint64_t bits) {
  return static_cast<std::int64_t>(random()) >> (64 - bits);
}

// Skewed, flat, tied or negative.
inline Sums random_rows(std::mt19937_64& random, std::size_t count, std::uint64_t keys) {
  const std::uint64_t bits = 1 + random() % 40;
  const bool skewed = random() % 2 == 0;
  const std::int64_t offset = random() % 2 == 0 ? 0 : signed_number(random, 42);
  Sums rows(count);
  for (auto& [key, value] : rows) {
    key = static_cast<std::int64_t>(random() % keys);
    value = offset + signed_number(random, skewed ? 1 + random() % bits : bits);
  }
  return rows;
}

inline std::vector<Sums> random_hosts(std::mt19937_64& random) {
  const auto pick = [&](std::initializer_list<std::int64_t> choices) {
    return choices.begin()[random() % choices.size()];
  };
  const Zipf key(pick({5, 60, 400, 3000}), static_cast<double>(pick({0, 5, 10, 15})) / 10);
  std::uniform_int_distribution<std::int64_t> value(pick({-1000, -30, -2, 0, 1}), pick({1, 3, 40, 1000}));
  std::vector<Sums> hosts(pick({1, 2, 3, 7, 20}));
  for (Sums& host : hosts) {
    host.resize(pick({0, 3, 200, 1000, 1000}));
    for (auto& row : host) row = {key(random) * 31 % 3001 - 99, value(random)};
    host = totals_of(host);
    std::ranges::shuffle(host, random);
  }
  return hosts;
}

// So small that hosts tell only a few keys unasked.
inline abi::Budget tight_budget(std::uint64_t call_bytes) {
  abi::Budget budget = Limits{}.default_budget;
  budget.call_bytes = call_bytes;
  return budget;
}

// Log-normal, by the Box-Muller transform.
inline std::int64_t random_amount(std::mt19937_64& random, double refunds, double sigma = 1.3) {
  const double radius = std::sqrt(-2 * std::log(uniform(random)));
  const std::int64_t amount = std::llround(std::exp(8 + sigma * radius * std::cos(std::numbers::pi * uniform(random))));
  return uniform(random) < refunds ? -amount : amount;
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
    const Zipf rank{merchants, skew};
    std::vector<Sums> tallies;
    for (std::size_t host = 0; host < hosts; ++host) {
      Sums drawn(rows / hosts);
      for (auto& row : drawn) row = {rank(random) * 7919 % merchants, random_amount(random, refunds)};
      tallies.push_back(totals_of(drawn));
    }
    return tallies;
  }
};

}  // namespace th::testing
