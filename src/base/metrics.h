#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <memory>
#include <string>

namespace prometheus {
class Registry;
}

namespace th {

// One node's Prometheus series. Safe from any thread. A look-up takes a lock, so hot paths keep the reference, which
// lives as long as this object. Names get the prefix "tallyhost_".
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  Metrics();
  ~Metrics();

  prometheus::Counter& counter(const std::string& name, const std::string& help, const Labels& labels = {});
  prometheus::Gauge& gauge(const std::string& name, const std::string& help, const Labels& labels = {});
  // A histogram of durations in seconds.
  prometheus::Histogram& latency(const std::string& name, const std::string& help, const Labels& labels = {});

  static const std::vector<double>& latency_bounds_s();

  // The text exposition format.
  std::string text() const;

 private:
  std::unique_ptr<prometheus::Registry> registry_;
};

}  // namespace th
