#include <fmt/format.h>

#include "commands.h"
#include "report.h"

namespace tallybench {
namespace {

constexpr uint32_t kListSize = 50;
constexpr int kWarmupCalls = 5;
constexpr size_t kExactAnswers = 30;

struct Probe {
  const char* name;
  std::string_view type;
  int64_t window_us = 0;  // 0: the class's own
  bool replay = false;
};

constexpr std::array kProbes = {
    Probe{.name = "summary_all", .type = "B"},
    Probe{.name = "summary_all_1_minute", .type = "B", .window_us = kMinuteUs},
    Probe{.name = "summary_50_accounts", .type = "A"},
    Probe{.name = "top_accounts", .type = "C"},
    Probe{.name = "top_merchants", .type = "D"},
    Probe{.name = "velocity", .type = "V"},
    Probe{.name = "replayed_key", .type = "A", .replay = true},
};

Json run_probe(const Probe& probe, const Traffic& traffic, Caller& caller, Random& random, int calls) {
  std::vector<int64_t> latencies_us;
  std::map<std::string, int> refusals;
  for (int i = -kWarmupCalls; i < calls; ++i) {
    Call call = traffic.draw(random, probe.type, caller.present_us(), false);
    if (probe.window_us > 0) call.from_us = call.to_us - probe.window_us - random.between(0, kSecondUs);
    if (probe.replay) caller.call(call);
    const Record& record = caller.call(call, probe.replay);
    if (i < 0) continue;
    record.answered ? latencies_us.push_back(record.latency_us) : void(++refusals[record.text]);
  }
  Json result = percentiles(latencies_us);
  result["refusals"] = refusals;
  fmt::print("{:<22} p50 {:8.2f} ms  p99 {:8.2f} ms  {}\n", probe.name, result["p50_ms"].get<double>(),
             result["p99_ms"].get<double>(), refusals.empty() ? "" : result["refusals"].dump());
  return result;
}

}  // namespace

Json measure_idle(Setup& setup, const RunOptions& options, int calls) {
  setup.settle();
  const Ledger ledger(setup.state.ledger);
  TrafficShape shape = options.traffic;
  shape.min_list = shape.max_list = kListSize;
  const Traffic traffic(ledger, shape);
  const Progress progress{setup.state.rows, setup.state.rows};
  Caller caller(setup.target, traffic, progress, options.policy);
  Random random(shape.seed, 1);

  Json report = {{"seed", shape.seed}};
  for (const Probe& probe : kProbes) report["probes"][probe.name] = run_probe(probe, traffic, caller, random, calls);
  report["check"] =
      check_answers(traffic, caller.records(), {.exact = kExactAnswers, .threads = options.check.threads});
  report["void"] = report["check"]["wrong"] != 0;
  print_check(report["check"]);
  return report;
}

}  // namespace tallybench
