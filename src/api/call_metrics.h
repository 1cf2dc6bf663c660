#pragma once

#include <array>
#include <deque>
#include <map>

#include "api/activity.h"
#include "base/metrics.h"
#include "call/call.h"
#include "cluster/routing/report.h"

namespace th {

// Counts the calls that entered through this node, by route, stage and refusal. Loop thread only.
class CallMetrics {
 public:
  explicit CallMetrics(Metrics& metrics) : metrics_(metrics) {}

  void record(const std::string& service, const CallOutcome& outcome, Duration took, Instant now);
  // The last few calls of each route that has just had some, by service and route.
  std::map<std::string, RecentCalls> recent(Instant now) const;
  std::vector<RouteActivity> activity() const;
  // The series whose growth tells how many rows a call matched. Safe from any thread.
  const Metrics& row_counts() const { return row_counts_; }

 private:
  struct Ending {
    Instant at;
    std::string failure;  // Its reason, if the status was 500 or more.
  };

  struct RouteSeries {
    Metrics::Labels labels;
    prometheus::Histogram* latency;
    prometheus::Counter* rows;
    prometheus::Counter* network_bytes;
    std::vector<prometheus::Counter*> stages;
    std::map<std::string, prometheus::Counter*> outcomes;
    std::uint64_t refused = 0;
    decltype(RouteActivity::errors) errors;
    std::deque<Ending> latest;
  };

  RouteSeries& series(const std::string& service, const std::string& route);

  Metrics& metrics_;
  Metrics row_counts_;
  std::map<std::pair<std::string, std::string>, RouteSeries> routes_;
};

struct CallStage {
  const char* name;
  std::uint32_t CallTiming::* time_us;
};

inline constexpr std::array<CallStage, 5> kCallStages{{{"handle", &CallTiming::handle_us},
                                                       {"scan", &CallTiming::scan_us},
                                                       {"merge", &CallTiming::merge_us},
                                                       {"reduce", &CallTiming::reduce_us},
                                                       {"publish", &CallTiming::publish_us}}};

}  // namespace th
