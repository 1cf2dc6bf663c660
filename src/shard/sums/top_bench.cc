// What a top of the ledger costs 300 hosts, their relays and the coordinator, with sketches and with whole tallies.
//
// The latter have the forecast of a call like theirs.
//
//   ninja -C build top_bench && build/bin/top_bench [HOSTS_OF_A_RELAY]

#include "base/check.h"
#include "partial/watch_choice.h"
#include "shard/sums/top_test_hosts.h"

namespace th::sums::testing {
namespace {

constexpr std::uint32_t kHosts = 300;
constexpr std::uint32_t kPartitions = 1200;
constexpr std::uint64_t kRowsOfAnHour = 4'560'000;
constexpr int kCalls = 5;

struct Ledger {
  const char* name;
  TopFunction function;
  th::testing::Zipf rank;

  // Each amount counts `scale` times, which makes the sums of a longer window as wide as they would be.
  std::vector<TopHost> draw(std::mt19937_64& random, std::uint64_t rows, std::int64_t scale = 1) const {
    std::vector<TopHost> hosts(kHosts);
    for (std::uint32_t number = 0; number < kPartitions; ++number)
      hosts[number % kHosts].partitions.push_back({number});
    for (std::uint64_t row = 0; row < rows; ++row) {
      const std::int64_t drawn = rank(random);
      const std::int64_t key = function.is_local ? id_of(encode(drawn)) & INT64_MAX : drawn * 7919 % rank.count;
      const std::uint64_t number = (function.is_local ? key : random()) % kPartitions;
      hosts[number % kHosts].partitions[number / kHosts].rows.emplace_back(
          key, scale * th::testing::random_amount(random, 0.08));
    }
    return hosts;
  }

  std::shared_ptr<const TopLayout> survey(std::mt19937_64& random) const {
    WatchChoice choice(abi::KeyKind::integer, function.keep, 0);
    for (int period = 0; period < 16; ++period) {
      SampleSum sum(abi::KeyKind::integer);
      for (const TopHost& host : draw(random, WatchChoice::sample_rows(function.keep))) {
        for (const auto& [key, score] : host.rows()) sum.add(sum.keys().insert(key), static_cast<double>(score));
      }
      choice.weigh(sum.heaviest(WatchChoice::sample_keys(function.keep)),
                   {.spread = function.is_local ? kPartitions : 1});
    }
    auto [keys, bits] = choice.choose(nullptr, true).value();
    return TopLayout::make({{0, 0, 1, function.is_local, bits, std::move(keys), function.keep}}).value();
  }
};

void report(const char* way, std::span<const TopCall> calls, std::size_t cell) {
  th::testing::Tree::Costs costs;
  std::size_t rounds = 0;
  for (const TopCall& call : calls) {
    costs += call.costs;
    rounds += call.focuses.size() + call.costs.rounds;
  }
  fmt::print(" | {} {:.1f} rounds, {:4} KiB, a relay {:4.0f} us, coordinator {:4.0f} us", way,
             static_cast<double>(rounds) / kCalls,
             (costs.relay_bytes + costs.coordinator_bytes + costs.shuffle_bytes) / kCalls / 1024,
             costs.relays.count() / kCalls * static_cast<double>(cell) / kHosts, costs.coordinator.count() / kCalls);
}

// `asked` may be less than the list was chosen for.
void measure(Ledger ledger, std::uint32_t asked, std::size_t cell) {
  std::mt19937_64 random(1);
  const auto layout = ledger.survey(random);
  const WatchList& list = layout->tops()[0].list;
  fmt::print("{}, k = {} of {}: {} keys, {} buckets\n", ledger.name, asked, ledger.function.keep, list.size(),
             list.buckets());
  ledger.function.keep = asked;
  for (const auto& [window, rows, scale] : {std::tuple("1% of an hour", kRowsOfAnHour / 100, 1),
                                            {"10% of an hour", kRowsOfAnHour / 10, 1},
                                            {"an hour", kRowsOfAnHour, 1},
                                            {"a year's widths", kRowsOfAnHour, 8760}}) {
    std::array<std::vector<TopCall>, 2> calls;
    const Bytes forecast = call_top(ledger.function, ledger.draw(random, rows, scale), cell).forecast;
    for (int call = 0; call < kCalls; ++call) {
      std::vector<TopHost> hosts = ledger.draw(random, rows, scale);
      calls[0].push_back(call_top(ledger.function, hosts, cell, Limits().default_budget, forecast));
      for (TopHost& host : hosts) host.layout = layout;
      calls[1].push_back(call_top(ledger.function, hosts, cell));
      TH_CHECK(calls[0].back().partial.value() == calls[1].back().partial.value());
    }
    fmt::print("  {:16}", window);
    report("sketches", calls[1], cell);
    report("tallies", calls[0], cell);
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace th::sums::testing

int main(int count, char** arguments) {
  const std::size_t cell = count > 1 ? std::stoul(arguments[1]) : 0;
  using th::sums::testing::measure;
  for (const auto& [keep, asked] : {std::pair(20U, 20U), {100, 100}, {100, 20}}) {
    measure({"merchants, Zipf 1.0", {.keep = keep}, {200'000, 1}}, asked, cell);
    measure({"merchants, Zipf 0.8", {.keep = keep}, {200'000, 0.8}}, asked, cell);
    measure({"accounts, Zipf 0.8", {.is_local = true, .keep = keep}, {10'000'000, 0.8}}, asked, cell);
  }
}
