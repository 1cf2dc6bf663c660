#include <fmt/format.h>

#include "commands.h"
#include "report.h"

namespace tallybench {
namespace {

constexpr double kRequiredShare = 0.999;
constexpr double kMinRate = 5;
constexpr double kMaxRate = 1'000'000;
constexpr double kHoldWarmUpS = 4;  // checking the last trial has left the cluster idle for many seconds
constexpr int kMaxHolds = 6;
constexpr size_t kProbeSample = 200;
constexpr size_t kProbeExact = 10;

class Search {
 public:
  Search(Setup& setup, RunOptions run, bool check_probes)
      : setup_(&setup), run_(std::move(run)), check_probes_(check_probes) {}

  bool passes(double rate, double length_s, bool probe) {
    RunOptions run = run_;
    // A new menu of filters would need a new warm-up, so the trials of one search share theirs.
    if (run.is_history()) run.traffic.menu_seed = run.traffic.menu_seed.value_or(run.traffic.seed);
    run.traffic.edits_seed = run.traffic.seed;  // Its edits go on from one trial to the next.
    if (run.is_history() && !trials_.empty()) run.warmup_s = std::min(run.warmup_s, kHoldWarmUpS);
    run.traffic.seed += trials_.size();
    run.schedule = {{rate, std::llround(length_s * kSecondUs)}};
    if (!probe) run.warmup_s = std::max(run.warmup_s, kHoldWarmUpS);
    if (probe) {
      run.checked = check_probes_;
      run.min_exact = 0;
      run.check.sample = kProbeSample;
      run.check.exact = kProbeExact;
    }
    last_ = measure(*setup_, run);
    const Json& overall = last_["overall"];
    const double share = overall["on_time_share"];
    const bool passed = share >= kRequiredShare && last_["writes"]["abandoned"] == 0 && !is_void();
    const std::string stage = probe ? "probe" : "hold";
    fmt::print("{} {:.0f}/s: {:.3f}% on time, p99 {:.1f} ms: {}\n", stage, rate, 100 * share,
               overall["latency"]["p99_ms"].get<double>(), passed ? "pass" : "fail");
    trials_.push_back({{"stage", stage}, {"rate", rate}, {"passed", passed}, {"overall", overall}});
    return passed;
  }

  bool is_void() const { return last_.value("void", false); }

  Json result(double goodput) {
    print_run(last_);
    fmt::print("goodput: {:.0f} calls/s\n", goodput);
    last_.update({{"goodput", goodput}, {"trials", trials_}});
    return last_;
  }

 private:
  Setup* setup_;
  RunOptions run_;
  bool check_probes_;
  Json last_ = Json::object();
  Json trials_ = Json::array();
};

}  // namespace

Json find_goodput(Setup& setup, RunOptions run, const GoodputOptions& options) {
  Search search(setup, std::move(run), options.check_probes);
  double good = 0;
  double bad = 0;
  for (double rate = options.start_rate; rate >= kMinRate && rate <= kMaxRate && !search.is_void();) {
    (search.passes(rate, options.probe_s, true) ? good : bad) = rate;
    if (good > 0 && bad > 0 && bad <= std::max(good + 1, good * (1 + options.precision))) break;
    if (good == 0 || bad == 0) {
      rate = std::round(good == 0 ? rate / options.step : rate * options.step);
    } else {
      rate = std::round(std::sqrt(good * bad));
    }
  }
  // A short probe hides a slowly growing queue, so each failed hold takes a larger step down.
  for (int hold = 1; hold <= kMaxHolds && good >= kMinRate && !search.is_void(); ++hold) {
    if (search.passes(good, options.hold_s, false)) return search.result(good);
    good = std::floor(good / (1 + (hold * options.precision)));
  }
  return search.result(0);
}

}  // namespace tallybench
