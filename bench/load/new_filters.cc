#include <fmt/format.h>
#include <fmt/ranges.h>

#include "commands.h"
#include "report.h"

namespace tallybench {
namespace {

constexpr int64_t kDeadlineMs = 60'000;  // the longest that a node allows by default
constexpr int32_t kMedianAmount = 2530;  // refunds included
constexpr int32_t kSpread = 50;          // on either side of a median
// Work that one call leaves behind should not delay the next.
constexpr auto kRest = std::chrono::milliseconds(500);

// Thresholds near the medians of the amount and of the risk, by turns and each once.
std::vector<Filter> halving_filters(Random& random) {
  std::vector<Filter> filters;
  const int64_t first = random.between(0, int64_t{2} * kSpread);
  for (int32_t i = 0; i < 2 * kSpread; ++i) {
    const auto offset = static_cast<int32_t>((first + i) % (int64_t{2} * kSpread)) - kSpread;
    filters.push_back({.min_amount = kMedianAmount + offset});
    filters.push_back({.min_risk = (kRiskScores / 2) + offset});
  }
  return filters;
}

}  // namespace

Json measure_new_filters(Setup& setup, const RunOptions& options, int calls) {
  setup.settle();
  const Ledger ledger(setup.state.ledger);
  const Traffic traffic(ledger, options.traffic);
  const Progress progress{setup.state.rows, setup.state.rows};
  Caller caller(setup.target, traffic, progress, {.deadline_ms = kDeadlineMs});
  Random random(options.traffic.seed, 1);
  const std::vector<Filter> filters = halving_filters(random);

  Json report = {{"seed", options.traffic.seed}};
  size_t used = 0;
  for (const int days : {30, 365}) {
    for (const Route route : {Route::kSummary, Route::kTopAccounts, Route::kTopMerchants}) {
      Call call{.type = 'N', .route = route};
      std::vector<double> times_ms;
      std::vector<std::string> refusals;
      while (std::ssize(times_ms) < calls) {
        std::this_thread::sleep_for(kRest);
        call.filter = filters.at(used++);
        call.set_window(sliding_window(random, {ledger.clock(0), caller.present_us()}, days * kDayUs));
        const Record& record = caller.call(call);
        times_ms.push_back(1000 * seconds(record.latency_us));
        if (!record.answered) refusals.push_back(record.text);
      }
      fmt::print("{:<14}{:>4} days: {:8.1f} ms  {}\n", call.route_name(), days, fmt::join(times_ms, " "),
                 fmt::join(refusals, " "));
      report["points"].push_back(
          {{"route", call.route_name()}, {"days", days}, {"ms", times_ms}, {"refusals", refusals}});
    }
  }
  report["check"] = check_answers(traffic, caller.records(), options.check);
  report["void"] = report["check"]["wrong"] != 0;
  print_check(report["check"]);
  return report;
}

}  // namespace tallybench
