#include <fmt/format.h>

#include "commands.h"
#include "report.h"
#include "usage.h"

namespace tallybench {
namespace {

constexpr int64_t kDeadlineMs = 60'000;  // the longest that a node allows by default
constexpr size_t kMinCalls = 3;
constexpr double kLongestS = 1800;  // the writes stop then
constexpr double kBusyCores = 0.2;  // the write stream of one host's share takes less
constexpr int kMostRests = 240;

// A call without its window.
struct Shape {
  const char* name;
  Route route;
  bool listed = false;
};

constexpr std::array kShapes = {
    Shape{.name = "summary", .route = Route::kSummary},
    Shape{.name = "top-accounts", .route = Route::kTopAccounts},
    Shape{.name = "top-merchants", .route = Route::kTopMerchants},
    Shape{.name = "summary of a list", .route = Route::kSummary, .listed = true},
};

// Makes one call at a time beside the write stream, and charges the calls what the hosts use beyond the stream's cost.
class Curve {
 public:
  Curve(const Setup& setup, const Traffic& traffic, Caller& caller, uint64_t seed, double point_s)
      : setup_(&setup), traffic_(&traffic), caller_(&caller), random_(seed, 1), point_s_(point_s) {}

  Json measure() {
    const auto rest = [&] { std::this_thread::sleep_for(std::chrono::duration<double>(2 * point_s_)); };
    rest();
    await_rest();
    resting_cores_ = host_cores(rest);
    Json report = {{"resting_cores", resting_cores_}, {"points", Json::array()}};
    fmt::print("{:<18}{:<10}{:>7}{:>7}{:>13}{:>10}\n", "route", "window", "days", "calls", "host CPU us", "p50 ms");
    for (const Shape& shape : kShapes) {
      for (const bool sliding : {true, false}) {
        for (const int64_t length_us : kLastLengthsUs) {
          if (length_us <= history().length_us()) report["points"].push_back(point(shape, sliding, length_us));
        }
      }
    }
    for (const Shape& shape : kShapes) report["new_threshold_30_days"][shape.name] = new_threshold(shape);
    return report;
  }

 private:
  Window history() const { return {traffic_->ledger().clock(0), caller_->present_us()}; }

  double host_cores(const std::function<void()>& work) const {
    Usage usage(setup_->cluster_file);
    work();
    usage.sample();
    return usage.report().value("/roles/hosts/cores"_json_pointer, 0.0);
  }

  // Hosts make slices and key files apart from any call. That is neither the stream's cost nor that of a later call.
  void await_rest() const {
    const auto rest = [] { std::this_thread::sleep_for(std::chrono::milliseconds(500)); };
    for (int i = 0; i < kMostRests; ++i) {
      if (host_cores(rest) < std::max(kBusyCores, 2 * resting_cores_)) return;
    }
  }

  Call draw(const Shape& shape, bool sliding, int64_t length_us) {
    Call call{.type = shape.listed ? 'E' : 'I', .route = shape.route, .listed = shape.listed};
    // An empty list never reaches a host.
    for (size_t tries = 0; call.listed && (tries == 0 || traffic_->selects_nothing(call)) && tries < 1000; ++tries) {
      call.list = traffic_->draw_list(random_);
    }
    call.set_window((sliding ? sliding_window : window_anywhere)(random_, history(), length_us));
    return call;
  }

  Json point(const Shape& shape, bool sliding, int64_t length_us) {
    std::vector<int64_t> latencies_us;
    std::map<std::string, int> refusals;
    double elapsed_s = 0;
    const auto keep_calling = [&] {
      latencies_us.clear();
      refusals.clear();
      const int64_t start_us = now_us();
      for (elapsed_s = 0; latencies_us.size() < kMinCalls || elapsed_s < point_s_;
           elapsed_s = seconds(now_us() - start_us)) {
        const Record& record = caller_->call(draw(shape, sliding, length_us));
        latencies_us.push_back(record.latency_us);
        if (!record.answered) ++refusals[record.text];
      }
    };
    keep_calling();
    await_rest();
    const double cores = std::max(0.0, host_cores(keep_calling) - resting_cores_);
    const double cpu_us = kSecondUs * cores * elapsed_s / static_cast<double>(latencies_us.size());
    const double days = static_cast<double>(length_us) / kDayUs;
    const char* placement = sliding ? "sliding" : "anywhere";
    const double p50_ms = percentiles(latencies_us)["p50_ms"];
    fmt::print("{:<18}{:<10}{:>7.3g}{:>7}{:>13.0f}{:>10.2f}  {}\n", shape.name, placement, days, latencies_us.size(),
               cpu_us, p50_ms, refusals.empty() ? "" : Json(refusals).dump());
    return {{"route", shape.name},
            {"placement", placement},
            {"days", days},
            {"calls", latencies_us.size()},
            {"host_cpu_us", std::lround(cpu_us)},
            {"p50_ms", p50_ms},
            {"refusals", refusals}};
  }

  Json new_threshold(const Shape& shape) {
    Call call = draw(shape, true, 30 * kDayUs);
    call.filter.min_amount = traffic_->new_threshold();
    const Record& record = caller_->call(call);
    const double ms = 1000 * seconds(record.latency_us);
    const std::string outcome = record.answered ? "answered" : record.text;
    fmt::print("a new threshold over 30 days, {}: {} in {:.1f} ms\n", shape.name, outcome, ms);
    return {{"ms", ms}, {"outcome", outcome}};
  }

  const Setup* setup_;
  const Traffic* traffic_;
  Caller* caller_;
  Random random_;
  double point_s_;
  double resting_cores_ = 0;
};

}  // namespace

Json measure_curve(Setup& setup, const RunOptions& options, double point_s) {
  setup.settle();
  const Writer::Options reserved = setup.reserve_writes(options, kLongestS);
  const Ledger ledger(setup.state.ledger);
  const Traffic traffic(ledger, options.traffic);
  const uint64_t seed = options.traffic.seed;
  Progress progress{setup.state.rows, setup.state.rows};
  const double bodies_s = options.rows_a_second(ledger.shape()) / static_cast<double>(reserved.body_rows);
  Writer writer(setup.target, ledger, progress,
                Arrivals({{bodies_s, std::llround(kLongestS * kSecondUs)}}, 1, 0, Random(seed, 2)), reserved);
  Caller caller(setup.target, traffic, progress, {.deadline_ms = kDeadlineMs});

  auto writing = std::async(std::launch::async, [&] { return writer.run(now_us()); });
  auto measuring =
      std::async(std::launch::async, [&] { return Curve(setup, traffic, caller, seed, point_s).measure(); });
  measuring.wait();
  writer.stop();
  writing.get();
  setup.record_writes(progress);
  Json report = measuring.get();
  report["check"] = check_answers(traffic, caller.records(), options.check);
  report.update({{"seed", seed}, {"void", report["check"]["wrong"] != 0}});
  print_check(report["check"]);
  return report;
}

}  // namespace tallybench
