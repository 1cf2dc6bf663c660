// Prints the rounds, bytes and coordinator time of a top-20 call over 3 million rows, beside sending whole tallies.

#include <fmt/core.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

void report(const Ledger& ledger, std::uint32_t k) {
  constexpr std::uint64_t kSeeds = 5;
  std::string rounds;
  std::uint64_t whole = 0;
  std::uint64_t moved = 0;
  std::uint64_t shuffled = 0;
  std::chrono::duration<double, std::milli> took{};
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    std::vector<Bytes> outputs;
    for (const Sums& host : ledger.tally(seed)) {
      whole += outputs.emplace_back(output_of(host, abi::Ranking::spanning, k)).size();
    }
    const auto start = std::chrono::steady_clock::now();
    const Settled settled = settle_outputs(outputs).value();
    took += std::chrono::steady_clock::now() - start;
    rounds += fmt::format("{}{} ", settled.rounds, settled.shuffled ? "S" : "");
    moved += settled.coordinator_bytes;
    shuffled += settled.shuffle_bytes;
  }
  fmt::print("| {} | {} | {} | {}% | {} | {}| {} | {} | {} | {:.1f} |\n", ledger.hosts, ledger.merchants, ledger.skew,
             ledger.refunds * 100, k, rounds, whole / kSeeds / 1024, moved / kSeeds / 1024, shuffled / kSeeds / 1024,
             took.count() / kSeeds);
}

}  // namespace
}  // namespace th::testing

int main() {
  using th::testing::report;
  fmt::print(
      "| Hosts | Merchants | Skew | Refunds | k | Extra rounds (S: then a shuffle) | Whole KiB | Coordinator KiB "
      "| Shuffled KiB | CPU ms, all hosts |\n|---|---|---|---|---|---|---|---|---|---|\n");
  for (const std::size_t hosts : {12, 300}) {
    report({.hosts = hosts}, 20);
    report({.hosts = hosts}, 1000);
    report({.hosts = hosts, .skew = 0.7}, 20);
    report({.hosts = hosts, .merchants = 1'000'000, .refunds = 0.4}, 20);
    report({.hosts = hosts, .merchants = 1'000'000, .skew = 0, .refunds = 0.4}, 20);
  }
}
