#pragma once

#include <map>
#include <string>
#include <vector>

#include "wire/bus.h"

namespace th {

struct RouteActivity {
  std::string service;
  std::string route;
  std::uint64_t refused = 0;
  std::vector<std::uint64_t> buckets;  // Results by latency, between Metrics::latency_bounds_s().
  // By status and reason. An error that the service itself published has the reason "published".
  std::map<std::pair<unsigned, std::string>, std::uint64_t> errors;
};

// What has entered through one node since it started. The console adds these up.
struct Activity {
  std::vector<RouteActivity> routes;
  std::uint64_t written_rows = 0;
  std::uint32_t cold_replicas = 0;  // At present, by the metric sums_cold_replicas.
};

struct AskActivity {
  static constexpr MessageKind kKind{800, Lane::calls};
  using Reply = Activity;
};

}  // namespace th
