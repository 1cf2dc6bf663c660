// Measures the top-K protocol in one process. Bytes and times are means a call.
//
//   top_k_bench shapes             one call without a forecast, on several shapes of data
//   top_k_bench calls HOSTS CELL   a run of calls like class D of bench/README.md, directly and through relays
//   top_k_bench steps              the times of single steps

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "partial/protocol.h"
#include "partial/test_tree.h"
#include "tallyhost/detail/key_index.h"

namespace th::testing {
namespace {

const abi::Budget kBudget = Limits{}.default_budget;

void report_shape(const Ledger& ledger, std::uint32_t k, std::size_t cell) {
  constexpr std::uint64_t kSeeds = 5;
  std::string rounds;
  std::uint64_t whole = 0;
  Tree::Costs sum;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const std::vector<Bytes> outputs = outputs_of(ledger.tally(seed), k);
    for (const Bytes& output : outputs) whole += output.size();
    Tree tree(kBudget, outputs.size());
    TH_CHECK(tree.settle_cells(outputs, cell));
    rounds += fmt::format("{}{} ", tree.costs.rounds, tree.costs.shuffled ? "S" : "");
    sum += tree.costs;
  }
  const auto kib = [](std::uint64_t bytes) { return bytes / kSeeds / 1024; };
  fmt::print("| {} | {} | {} | {} | {}% | {} | {}| {} | {} | {} | {} |\n", ledger.hosts, cell, ledger.merchants,
             ledger.skew, ledger.refunds * 100, k, rounds, kib(whole), kib(sum.relay_bytes), kib(sum.coordinator_bytes),
             kib(sum.shuffle_bytes));
}

void report_shapes() {
  fmt::print(
      "| Hosts | Cell | Merchants | Skew | Refunds | k | Extra rounds (S: then a shuffle) | Whole KiB | Relays KiB "
      "| Coordinator KiB | Shuffled KiB |\n|---|---|---|---|---|---|---|---|---|---|---|\n");
  for (const auto& [hosts, cell] : {std::pair<std::size_t, std::size_t>(12, 0), {300, 0}, {300, 18}}) {
    report_shape({.hosts = hosts}, 20, cell);
    report_shape({.hosts = hosts}, 1000, cell);
    report_shape({.hosts = hosts, .skew = 0.7}, 20, cell);
    report_shape({.hosts = hosts, .merchants = 1'000'000, .refunds = 0.4}, 20, cell);
    report_shape({.hosts = hosts, .merchants = 1'000'000, .skew = 0, .refunds = 0.4}, 20, cell);
  }
}

// The benchmark's ledger and its class D, as one coordinator sees them.
class Traffic {
 public:
  static constexpr std::uint32_t kCalls = 1000;
  static constexpr std::uint32_t kTop = 20;

  struct Call {
    std::vector<Bytes> outputs;
    Sums answer;
    std::string_view filter;
    std::int64_t topic = 0;  // The same for calls whose filters differ only in the bounds of ranges.
  };

  explicit Traffic(std::size_t hosts) : rows_(hosts) {
    for (std::uint32_t time = 0; time < now_ + kCalls * kRowsBetweenCalls; ++time) {
      const std::uint64_t account = tallyhost::detail::QuickHash()(Zipf{10'000'000, 0.8}(random_)) >> 32;
      rows_[account % hosts].push_back(
          {time, static_cast<std::int32_t>(Zipf{kMerchants, 1}(random_) * 7919 % kMerchants),
           static_cast<std::int32_t>(random_amount(random_, 0.08, kSigma)), static_cast<std::int16_t>(random_() % 1000),
           static_cast<std::int16_t>(Zipf{kCountries, 1}(random_))});
    }
  }

  Call next() {
    now_ += kRowsBetweenCalls;
    switch (random_() % 6) {
      case 0:
        return run("min_amount", -1,
                   [least = random_amount(random_, 0, kSigma)](Row row) { return row.amount >= least; });
      case 1:
        return run("min_risk", -2, [least = static_cast<int>(random_() % 1000)](Row row) { return row.risk >= least; });
      case 2: {
        const auto country = static_cast<std::int64_t>(random_() % kCountries);
        return run("country", country, [country](Row row) { return row.country == country; });
      }
      default:
        return run("none", -3, [](Row /*row*/) { return true; });
    }
  }

 private:
  static constexpr std::uint32_t kHourRows = 4'560'000;
  static constexpr std::uint32_t kRowsBetweenCalls = 2000;  // Ten calls a second.
  static constexpr std::int64_t kMerchants = 200'000;
  static constexpr std::int64_t kCountries = 40;
  static constexpr double kSigma = 1.5;

  struct Row {
    std::uint32_t time;
    std::int32_t merchant, amount;
    std::int16_t risk, country;
  };

  template <class Passes>
  Call run(std::string_view filter, std::int64_t topic, Passes passes) {
    Call call{.filter = filter, .topic = topic};
    const std::uint64_t from = now_ - kHourRows / 2 - random_() % kHourRows;
    std::vector<std::uint32_t> places(kMerchants);  // One more than where a merchant is in `sums`.
    Sums totals(kMerchants);
    for (const std::vector<Row>& rows : rows_) {
      Sums sums;
      for (auto row = std::ranges::lower_bound(rows, from, {}, &Row::time); row != rows.end() && row->time < now_;
           ++row) {
        if (!passes(*row)) continue;
        if (places[row->merchant] == 0) {
          sums.emplace_back(row->merchant, 0);
          places[row->merchant] = static_cast<std::uint32_t>(sums.size());
        }
        sums[places[row->merchant] - 1].second += row->amount;
      }
      for (const auto& [merchant, sum] : sums) {
        places[merchant] = 0;
        totals[merchant] = {merchant, totals[merchant].second + sum};
      }
      call.outputs.push_back(output_of(sums, abi::Ranking::spanning, kTop));
    }
    std::erase_if(totals, [](const auto& total) { return total.second <= 0; });
    call.answer = top_of(std::move(totals), kTop);
    return call;
  }

  std::mt19937_64 random_{1};
  std::vector<std::vector<Row>> rows_;  // By host.
  std::uint32_t now_ = kHourRows * 3 / 2;
};

// One way of running the calls.
struct Way {
  struct Sum {
    Tree::Costs costs;
    std::uint32_t calls = 0, at_once = 0, hosts_asked_once = 0;
    std::uint64_t most_bytes = 0;
  };

  void run(const Traffic::Call& call) {
    const auto found = forecasts.find(call.topic);
    Tree tree(kBudget, call.outputs.size(), found != forecasts.end() ? found->second : latest);
    const Combiner::Finished finished = tree.settle_cells(call.outputs, cell).value();
    TH_CHECK(sums_in(finished.partial) == call.answer);
    if (memory != "none") latest = finished.forecast;
    if (memory == "by filter") forecasts[call.topic] = finished.forecast;
    for (Sum* sum : {&sums["all"], &sums[call.filter]}) {
      sum->costs += tree.costs;
      ++sum->calls;
      sum->at_once += tree.costs.rounds == 0 ? 1 : 0;
      sum->hosts_asked_once += tree.costs.deep_rounds == 0 ? 1 : 0;
      sum->most_bytes = std::max(sum->most_bytes, tree.costs.relay_bytes + tree.costs.coordinator_bytes);
    }
  }

  void print(std::size_t hosts) const {
    const std::size_t relays = cell == 0 ? 1 : (hosts + cell - 1) / cell;
    for (const auto& [filter, sum] : sums) {
      if (filter != "all" && memory != "by filter") continue;
      const double calls = sum.calls;
      const auto kib = [calls](std::uint64_t bytes) { return static_cast<double>(bytes) / calls / 1024; };
      fmt::print(
          "| {} | {} | {} | {} | {:.1f}% | {:.1f}% | {:.2f} | {:.0f} | {:.0f} | {} | {:.1f} | {:.0f} | {:.0f} |\n",
          hosts, cell, memory, filter, sum.at_once * 100 / calls, sum.hosts_asked_once * 100 / calls,
          sum.costs.rounds / calls, kib(sum.costs.relay_bytes), kib(sum.costs.coordinator_bytes), sum.most_bytes / 1024,
          sum.costs.hosts.count() / calls / static_cast<double>(hosts),
          sum.costs.relays.count() / calls / static_cast<double>(relays), sum.costs.coordinator.count() / calls);
    }
  }

  std::size_t cell;
  std::string_view memory;
  Bytes latest;
  std::map<std::int64_t, Bytes> forecasts;
  std::map<std::string_view, Sum> sums;
};

void report_calls(std::size_t hosts, std::size_t cell) {
  std::vector<Way> ways;
  for (const std::size_t each : {std::size_t{0}, cell}) {
    for (const std::string_view memory : {"none", "latest", "by filter"}) ways.push_back({each, memory});
    if (cell == 0) break;
  }
  Traffic traffic(hosts);
  for (std::uint32_t number = 0; number < Traffic::kCalls; ++number) {
    const Traffic::Call call = traffic.next();
    for (Way& way : ways) way.run(call);
  }
  fmt::print(
      "| Hosts | Cell | Forecast | Filter | One round | Hosts asked once | Extra rounds | Relays KiB | Coordinator KiB "
      "| Most KiB in all | µs a host | µs a relay | µs coordinator "
      "|\n|---|---|---|---|---|---|---|---|---|---|---|---|---|\n");
  for (const Way& way : ways) way.print(hosts);
}

// A minimum, a maximum, and a count and a sum for each of five words in any order.
Bytes summary_output(std::mt19937_64& random) {
  std::array<std::string_view, 5> kinds{"purchase", "refund", "transfer", "withdrawal", "fee"};
  std::ranges::shuffle(kinds, random);
  const auto value = [](std::size_t row) { return static_cast<std::int64_t>(row + 1) * 100'003; };
  Bytes bytes;
  TallyWriter out(3, {&bytes});
  for (const abi::Merge merge : {abi::Merge::min, abi::Merge::max}) {
    out.tally({.name = merge == abi::Merge::min ? "min" : "max"}, 1, 1, [](std::size_t /*row*/) { return 0L; }, {});
    out.column(merge, 1, value);
  }
  write_byte_keys(out, {"by_kind", abi::KeyKind::bytes}, 2, kinds.size(), [&](std::size_t i) { return kinds[i]; });
  for (int column = 0; column < 2; ++column) out.column(abi::Merge::sum, kinds.size(), value);
  return bytes;
}

template <class Work>
void report_time(std::string_view what, Work work, int times = 100'000) {
  const auto start = std::chrono::steady_clock::now();
  for (int i = 0; i < times; ++i) work();
  fmt::print("{}: {:.2f} µs\n", what, Tree::Spent(std::chrono::steady_clock::now() - start).count() / times);
}

void report_small() {
  std::mt19937_64 random(1);
  const auto disclose = [](const Bytes& output) {
    Partial partial;
    TH_CHECK(partial.add(output, kBudget));
    return std::move(partial).disclose(300, kBudget).value().reply;
  };
  const Bytes output = summary_output(random);
  std::vector<Bytes> owned(20);
  for (Bytes& reply : owned) reply = disclose(summary_output(random));
  const std::vector<std::string_view> replies(owned.begin(), owned.end());
  report_time("A host discloses a summary", [&] { disclose(output); });
  report_time("A relay merges 20", [&] { TH_CHECK(Merger(kBudget).start(replies, 300, {})); });
  report_time("A coordinator merges 20", [&] { TH_CHECK(Combiner(kBudget).start(replies)); });
}

// The times include a copy of the guest's output.
void report_host(std::size_t hosts) {
  constexpr int kTimes = 2000;
  const std::vector<Sums> sums = Ledger{.hosts = hosts}.tally(1);
  const std::vector<Bytes> outputs = outputs_of(sums, 20);
  const Bytes forecast = Tree(kBudget, hosts).settle_cells(outputs, 0).value().forecast;
  const std::string_view named = decode<disclosure::Forecast>(forecast)->leads[0].keys;
  std::size_t turn = 0;
  const auto disclose = [&](std::string_view given) {
    Partial partial;
    TH_CHECK(partial.add(outputs[turn++ % hosts], kBudget));
    return std::move(partial).disclose(static_cast<std::uint32_t>(hosts), kBudget, given).value();
  };
  fmt::print("A host of {} with {} keys\n", hosts, sums[0].size());
  report_time("  discloses without a forecast", [&] { disclose({}); }, kTimes);
  report_time("  discloses with one", [&] { disclose(forecast); }, kTimes);
  const Disclosure told = disclose({});
  const abi::Wide next = decode<disclosure::Reply>(told.reply)->rests[0].next;
  const Bytes look_up = encode(disclosure::Question(std::vector{disclosure::Ask{0, next, next, 100, named}}));
  report_time("  answers a look-up", [&] { TH_CHECK(told.kept->answer(look_up)); }, kTimes);
}

}  // namespace
}  // namespace th::testing

int main(int argc, char** argv) {
  const std::vector<std::string_view> words(argv + 1, argv + argc);
  std::size_t hosts = 0;
  std::size_t cell = 0;
  if (words.size() == 1 && words[0] == "shapes") {
    th::testing::report_shapes();
  } else if (words.size() == 1 && words[0] == "steps") {
    th::testing::report_small();
    for (const std::size_t each : {12, 300}) th::testing::report_host(each);
  } else if (words.size() == 3 && words[0] == "calls" && absl::SimpleAtoi(argv[2], &hosts) && hosts > 0 &&
             absl::SimpleAtoi(argv[3], &cell)) {
    th::testing::report_calls(hosts, cell);
  } else {
    fmt::print(stderr, "usage: top_k_bench shapes | steps | calls HOSTS CELL\n");
    return 2;
  }
}
