#include "api/call_metrics.h"

#include "api/problem.h"

namespace th {
namespace {

// Enough to tell a tenth from none, and few enough that a busy route's trouble shows and clears within moments.
constexpr std::size_t kRecentCalls = 64;
constexpr Duration kRecent = 20s;  // Time for a person who saw calls fail to ask for the status.

}  // namespace

CallMetrics::RouteSeries& CallMetrics::series(const std::string& service, const std::string& route) {
  const auto [entry, added] = routes_.try_emplace({service, route});
  RouteSeries& series = entry->second;
  if (!added) return series;
  series.labels = {{"service", service}, {"route", route}};
  series.latency = &metrics_.latency("call_seconds", "Time to a published result", series.labels);
  series.rows = &row_counts_.counter("call_rows_total", "Rows that calls matched", series.labels);
  series.network_bytes = &row_counts_.counter("call_network_bytes_total", "Plans and partials sent", series.labels);
  for (const CallStage& stage : kCallStages) {
    Metrics::Labels labels = series.labels;
    labels["stage"] = stage.name;
    series.stages.push_back(&metrics_.counter("call_stage_seconds_total", "Calls' time by stage", labels));
  }
  return series;
}

void CallMetrics::record(const std::string& service, const CallOutcome& outcome, Duration took, Instant now) {
  RouteSeries& route = series(service, outcome.route);
  std::string code = outcome.replayed ? "replayed" : "published";
  std::string reason;
  if (!outcome.result) {
    ++route.refused;
    code = public_code(outcome.result.error().code);
    reason = outcome.result.error().reason;
  }
  const unsigned status = outcome.result ? outcome.result->response.status : status_of(outcome.result.error().code);
  if (status >= 400) ++route.errors[{status, outcome.result ? "published" : reason}];
  route.latest.push_back({now});
  if (status >= 500)
    route.latest.back().failure = outcome.result ? fmt::format("the service's own {}", status) : reason;
  if (route.latest.size() > kRecentCalls) route.latest.pop_front();
  prometheus::Counter*& counter = route.outcomes[code + reason];
  if (counter == nullptr) {
    Metrics::Labels labels = route.labels;
    labels.insert({{"outcome", code}, {"reason", reason}});
    counter = &metrics_.counter("calls_total", "Calls by how they ended", labels);
  }
  counter->Increment();
  if (!outcome.result) return;

  // Calls that were refused before their route was known have no successes of their own to push them out.
  if (const auto unrouted = routes_.find({service, ""}); unrouted != routes_.end() && !outcome.route.empty())
    unrouted->second.latest.clear();
  route.latency->Observe(std::chrono::duration<double>(took).count());
  route.rows->Increment(static_cast<double>(outcome.timing.rows));
  route.network_bytes->Increment(static_cast<double>(outcome.timing.network_bytes));
  for (std::size_t i = 0; i < kCallStages.size(); ++i)
    route.stages[i]->Increment(outcome.timing.*kCallStages[i].time_us / 1e6);
}

std::map<std::string, RecentCalls> CallMetrics::recent(Instant now) const {
  std::map<std::string, RecentCalls> all;
  for (const auto& [name, series] : routes_) {
    RecentCalls calls;
    for (const Ending& ending : series.latest) {
      if (now - ending.at > kRecent) continue;
      ++calls.count;
      if (!ending.failure.empty()) ++calls.failures[ending.failure];
    }
    const auto& [service, route] = name;
    if (calls.count > 0 && !service.empty()) all[service + (route.empty() ? "" : " ") + route] = std::move(calls);
  }
  return all;
}

std::vector<RouteActivity> CallMetrics::activity() const {
  std::vector<RouteActivity> all;
  for (const auto& [name, series] : routes_) {
    RouteActivity& route = all.emplace_back(name.first, name.second, series.refused);
    route.errors = series.errors;
    std::uint64_t faster = 0;
    for (const auto& bucket : series.latency->Collect().histogram.bucket) {
      route.buckets.push_back(bucket.cumulative_count - std::exchange(faster, bucket.cumulative_count));
    }
  }
  return all;
}

}  // namespace th
