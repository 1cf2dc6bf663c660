#include "report.h"

#include <fmt/format.h>

namespace tallybench {
namespace {

constexpr int64_t kTenthUs = kSecondUs / 10;
constexpr std::array kActionNames = {"replaces", "deletes", "backdated"};

class Tally {
 public:
  void add(const Record& record, int64_t deadline_ms) {
    attempts_ += record.attempts;
    refused_attempts_ += record.refusals;
    lags_us_.push_back(record.lag_us);
    if (record.answered) answers_us_.push_back(record.latency_us);
    if (record.refusals > 0) refusals_us_.push_back(record.refused_after_us);
    if (!record.answered) {
      if (++misses_[record.text] == 1) details_[record.text] = record.detail;
    } else if (record.latency_us > deadline_ms * kMillisecondUs) {
      ++misses_["late"];
    } else {
      ++on_time_;
    }
  }

  Json json(int64_t length_us) const {
    const int64_t offered = std::ssize(lags_us_);
    return {{"offered", offered},
            {"on_time", on_time_},
            {"missed", offered - on_time_},
            {"on_time_share", static_cast<double>(on_time_) / static_cast<double>(std::max<int64_t>(1, offered))},
            {"on_time_s", static_cast<double>(on_time_) / seconds(length_us)},
            {"attempts", attempts_},
            {"refused_attempts", refused_attempts_},
            {"misses", misses_},
            {"first_details", details_},
            {"latency", percentiles(answers_us_)},
            {"refusal_latency", percentiles(refusals_us_)},
            {"driver_lag", percentiles(lags_us_)}};
  }

  Json brief() const {
    return {{"missed", std::ssize(lags_us_) - on_time_}, {"p50_ms", percentiles(answers_us_)["p50_ms"]}};
  }

 private:
  int64_t on_time_ = 0, attempts_ = 0, refused_attempts_ = 0;
  std::map<std::string, int64_t> misses_;
  std::map<std::string, std::string> details_;
  std::vector<int64_t> answers_us_, refusals_us_, lags_us_;
};

double number(const Json& value, const char* pointer) { return value.value(Json::json_pointer(pointer), 0.0); }

std::string counts_text(const Json& counts) {
  std::string text;
  for (const auto& [name, count] : counts.items()) text += fmt::format("  {}={}", name, count.dump());
  return text;
}

void print_class(const std::string& name, const Json& tally) {
  fmt::print("{:<6}{:>9.0f}{:>9.3f}%{:>9.1f}{:>9.1f}{:>9.1f}{:>13.1f}{:>13.0f}\n", name, number(tally, "/offered"),
             100 * number(tally, "/on_time_share"), number(tally, "/latency/p50_ms"), number(tally, "/latency/p99_ms"),
             number(tally, "/latency/p999_ms"), number(tally, "/refusal_latency/p99_ms"),
             number(tally, "/rows_matched"));
}

}  // namespace

Json percentiles(std::vector<int64_t> samples_us) {
  std::ranges::sort(samples_us);
  const auto at_ms = [&](size_t per_mille) {
    return samples_us.empty() ? 0 : 1000 * seconds(samples_us[((samples_us.size() * per_mille + 999) / 1000) - 1]);
  };
  return {{"p50_ms", at_ms(500)}, {"p99_ms", at_ms(990)}, {"p999_ms", at_ms(999)}, {"max_ms", at_ms(1000)}};
}

Json summarise_calls(const Records& records, int64_t length_us, int64_t deadline_ms) {
  Tally overall;
  std::map<char, Tally> classes;
  std::vector<Tally> timeline((length_us + kSecondUs - 1) / kSecondUs);
  std::vector<Tally> tenths(10 * timeline.size());
  for (const Record& record : records) {
    if (!record.timed) continue;
    tenths.at(record.scheduled_us / kTenthUs).add(record, deadline_ms);
    overall.add(record, deadline_ms);
    classes[record.question.call.type].add(record, deadline_ms);
    timeline.at(record.scheduled_us / kSecondUs).add(record, deadline_ms);
  }
  Json report = {{"overall", overall.json(length_us)}, {"classes", Json::object()}};
  for (const auto& [type, tally] : classes) report["classes"][std::string(1, type)] = tally.json(length_us);
  for (const Tally& second : timeline) report["timeline"].push_back(second.json(kSecondUs));
  for (const Tally& tenth : tenths) report["tenths"].push_back(tenth.brief());
  return report;
}

void add_writes(Json& report, const WriteLog& log, int64_t body_rows, int64_t length_us) {
  std::vector<int64_t> all_us;
  std::vector<std::vector<int64_t>> by_second(report["timeline"].size());
  for (const auto [scheduled_us, latency_us] : log.acks) {
    all_us.push_back(latency_us);
    by_second.at(scheduled_us / kSecondUs).push_back(latency_us);
  }
  for (size_t i = 0; i < by_second.size(); ++i) report["timeline"][i]["write_latency"] = percentiles(by_second[i]);
  report["writes"] = {{"rows_s", static_cast<double>(std::ssize(all_us) * body_rows) / seconds(length_us)},
                      {"latency", percentiles(all_us)},
                      {"refusals", log.refusals},
                      {"abandoned", log.abandoned}};
  for (const auto& [action, acks] : log.correction_acks) {
    std::vector<int64_t> latencies_us;
    for (const WriteLog::Ack& ack : acks) latencies_us.push_back(ack.latency_us);
    const int64_t rows = log.corrected_rows.at(action);
    report[kActionNames.at(std::to_underlying(action))] = {{"rows", rows},
                                                           {"rows_s", static_cast<double>(rows) / seconds(length_us)},
                                                           {"latency", percentiles(latencies_us)}};
  }
}

void add_cpu_a_call(Json& report) {
  const double calls_s = number(report, "/overall/on_time_s");
  if (!report.contains("roles") || calls_s == 0) return;
  for (Json& role : report["roles"]) role["cpu_us_a_call"] = kSecondUs * number(role, "/cores") / calls_s;
}

void add_check(Json& report, const Json& check) {
  double rows = 0;
  for (const auto& [name, tally] : report["classes"].items()) {
    tally["rows_matched"] = check["classes"].value(name, Json::object()).value("rows_matched", 0);
    rows += number(tally, "/rows_matched") * number(tally, "/offered");
  }
  report["overall"]["rows_matched"] = std::llround(rows / std::max(1.0, number(report, "/overall/offered")));
  report["check"] = check;
}

void print_timeline(const Json& report) {
  fmt::print("second  offered  on time   missed   p50 ms   p99 ms  write p99  misses\n");
  for (int second = 0; const Json& tally : report["timeline"]) {
    fmt::print("{:>6}{:>9.0f}{:>9.0f}{:>9.0f}{:>9.1f}{:>9.1f}{:>11.1f}{}\n", second++, number(tally, "/offered"),
               number(tally, "/on_time"), number(tally, "/missed"), number(tally, "/latency/p50_ms"),
               number(tally, "/latency/p99_ms"), number(tally, "/write_latency/p99_ms"), counts_text(tally["misses"]));
  }
}

void print_run(const Json& report) {
  fmt::print("class   offered   on time   p50 ms   p99 ms p99.9 ms  refusal p99  rows a call\n");
  for (const auto& [name, tally] : report["classes"].items()) print_class(name, tally);
  print_class("all", report["overall"]);
  fmt::print("calls: {:.0f}/s on time, {:.0f} missed, {:.0f} retries, seed {}{}\n",
             number(report, "/overall/on_time_s"), number(report, "/overall/missed"),
             number(report, "/overall/attempts") - number(report, "/overall/offered"), report["seed"].dump(),
             counts_text(report["overall"]["misses"]));
  fmt::print("writes: {:.0f} rows/s, p50 {:.1f} ms, p99 {:.1f} ms, {:.0f} bodies abandoned{}\n",
             number(report, "/writes/rows_s"), number(report, "/writes/latency/p50_ms"),
             number(report, "/writes/latency/p99_ms"), number(report, "/writes/abandoned"),
             counts_text(report["writes"]["refusals"]));
  for (const char* name : kActionNames) {
    if (!report.contains(name)) continue;
    fmt::print("{}: {:.1f} rows/s, p50 {:.1f} ms, p99 {:.1f} ms\n", name, number(report[name], "/rows_s"),
               number(report[name], "/latency/p50_ms"), number(report[name], "/latency/p99_ms"));
  }
  const Json roles = report.value("roles", Json::object());
  for (const auto& [name, role] : roles.items()) {
    fmt::print("{}: {:.2f} cores, {:.0f} us of CPU a call on time, {:.0f} MiB\n", name, number(role, "/cores"),
               number(role, "/cpu_us_a_call"), number(role, "/peak_mib"));
  }
  if (report.contains("cluster_cores")) {
    fmt::print("cluster: {:.1f} cores, {:.0f} MiB; ", number(report, "/cluster_cores"),
               number(report, "/cluster_peak_mib"));
  }
  fmt::print("driver: {:.2f} cores, send lag p99 {:.2f} ms\n", number(report, "/driver_cores"),
             number(report, "/overall/driver_lag/p99_ms"));
  print_check(report["check"]);
}

void print_check(const Json& check) {
  if (check["classes"].empty()) return fmt::print("no answer was checked\n");
  for (const Json& example : check["examples"]) {
    const std::string request = example["request"];
    fmt::print("WRONG at {:.3f} s: {} {:.300}\n  got      {}\n  expected {}\n", number(example, "/scheduled_s"),
               example["path"].get<std::string>(), request, example["got"].get<std::string>(),
               example["expected"].get<std::string>());
  }
  fmt::print("checked in {:.1f} s (exact/bounds/order):", number(check, "/seconds"));
  for (const auto& [name, tally] : check["classes"].items()) {
    fmt::print(" {} {}/{}/{}", name, tally["exact"].dump(), tally["bounds"].dump(), tally["shape"].dump());
  }
  fmt::print("; {} wrong{}\n", check["wrong"].dump(), check["wrong"] == 0 ? "" : ": THE RUN IS VOID");
}

}  // namespace tallybench
