#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace th {
namespace {

template <class Builder>
auto& family(Builder builder, prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return builder.Name("tallyhost_" + name).Help(help).Register(registry);
}

}  // namespace

Metrics::Metrics() : registry_(std::make_unique<prometheus::Registry>()) {}
Metrics::~Metrics() = default;

prometheus::Counter& Metrics::counter(const std::string& name, const std::string& help, const Labels& labels) {
  return family(prometheus::BuildCounter(), *registry_, name, help).Add(labels);
}

prometheus::Gauge& Metrics::gauge(const std::string& name, const std::string& help, const Labels& labels) {
  return family(prometheus::BuildGauge(), *registry_, name, help).Add(labels);
}

prometheus::Histogram& Metrics::latency(const std::string& name, const std::string& help, const Labels& labels) {
  return family(prometheus::BuildHistogram(), *registry_, name, help).Add(labels, latency_bounds_s());
}

const std::vector<double>& Metrics::latency_bounds_s() {
  // Steps of 50 ms up to the default deadline, where it matters how much room is left.
  static const std::vector<double> bounds_s{.0005, .001, .002, .005, .01, .02, .03, .05, .075, .1,
                                            .15,   .2,   .25,  .3,   .35, .4,  .45, .5,  .55,  .6,
                                            .65,   .7,   .75,  .8,   1,   1.5, 2,   5,   10};
  return bounds_s;
}

std::string Metrics::text() const { return prometheus::TextSerializer().Serialize(registry_->Collect()); }

}  // namespace th
