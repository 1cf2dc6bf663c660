#include "cluster/placement/load_model.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace th::cluster {
namespace {

// Five minutes. The speed of a virtual machine wanders by a sixth over one.
constexpr unsigned kWindowsAveraged = 75;
// Runs account for at least this share of all work, and so do rows. It keeps a poor fit from making either free.
constexpr double kLeastShare = 0.1;
// As a factor, up or down. Virtual machines of one kind differ by up to two.
constexpr double kBeyondWandering = 2.2;
// Part of a host's time goes to each order, however many partitions it has. So one that leads many seems fast, and
// would be given ever more, until its caches overflow. One that leads few seems slow, and would lose them all. Among
// nine like machines, that left one with 252 partitions and one with 17. So no host counts as much faster than the
// typical one, and one with less than this share of the typical work never gets slower.
constexpr double kLeastSlowness = 0.8;
constexpr double kLeastTellingWork = 0.7;
constexpr std::size_t kFewestToCompare = 3;  // Of a host's partitions. The median of two is one of them.
// In a guess, the cost of an empty partition in the mean one's rows. With stored sums a wide call costs the same for
// any number of rows. Lists, writes and new filters, which go by the rows, were a quarter of a true host's work.
constexpr double kGuessedRunCost = 3;
// Of the busy share that a window needs. A loop that is busy with writes does not make a few calls a measurement.
constexpr double kLeastShareOfCalls = 0.25;

double real(auto count) { return static_cast<double>(count); }

double median(const auto& numbers) {
  std::vector<double> values(numbers.begin(), numbers.end());
  if (values.empty()) return 0;
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// A run that is too short for the clock still counts.
double time_of(const PartitionSample& sample) { return real(sample.run_us + sample.runs); }

double span_of(const HostSample& host) { return real(std::max<std::int64_t>(host.span_us, 1)); }

double share_of(const HostSample& host, std::int64_t busy_us) {
  return real(busy_us) / span_of(host) / std::max(host.cores, 1U);
}

// A partition's share of the cluster's work, from its runs and rows.
class Tariff {
 public:
  explicit Tariff(const Samples& samples) {
    each(samples, [&](const PartitionSample& led, double span) {
      runs_ += real(led.runs) / span;
      rows_ += real(led.rows) / span;
      time_ += time_of(led) / span;
    });
    if (rows_ == 0) return;
    // The least-squares fit of: share of time = share of runs + by_rows_ * (share of rows - share of runs).
    double covariance = 0;
    double variance = 0;
    each(samples, [&](const PartitionSample& led, double span) {
      const double runs = real(led.runs) / span / runs_;
      const double more_rows = real(led.rows) / span / rows_ - runs;
      covariance += more_rows * (time_of(led) / span / time_ - runs);
      variance += more_rows * more_rows;
    });
    by_rows_ = std::clamp(variance > 0 ? covariance / variance : 0, kLeastShare, 1 - kLeastShare);
  }

  double work_of(const PartitionSample& led, const HostSample& host) const {
    if (led.runs == 0) return 0;
    const double by_rows = led.rows > 0 ? by_rows_ * real(led.rows) / rows_ : 0;
    return ((1 - by_rows_) * real(led.runs) / runs_ + by_rows) / span_of(host);
  }

  double share_of_rows(const PartitionSample& led, const HostSample& host) const {
    return led.rows > 0 ? real(led.rows) / rows_ / span_of(host) : 0;
  }

 private:
  static void each(const Samples& samples, auto visit) {
    for (const auto& [node, host] : samples) {
      for (const auto& [id, led] : host.led) visit(led, span_of(host));
    }
  }

  double runs_ = 0;  // A microsecond, as are the next two.
  double rows_ = 0;
  double time_ = 0;
  double by_rows_ = 0;
};

}  // namespace

void LoadModel::Mean::add(double sample) {
  samples_ = std::min(samples_ + 1, kWindowsAveraged);
  value_ += (sample - value_) / samples_;
}

void LoadModel::Level::add(double sample) {
  const bool few = recent_.size() < kWindowsInMedian;
  if (!few) recent_.pop_front();
  recent_.push_back(sample);
  const double lately = median(recent_);
  if (few || lately > kBeyondWandering * mean_.get() || mean_.get() > kBeyondWandering * lately) mean_ = {};
  mean_.add(lately);
}

// Returns the host's work.
double LoadModel::weigh(const HostSample& host, const std::map<PartitionId, double>& counted) {
  std::vector<double> paces;
  for (const auto& [id, work] : counted) {
    if (work > 0) paces.push_back(time_of(host.led.at(id)) / work);
  }
  const double usual_pace = median(paces);
  double total = 0;
  for (const auto& [id, work] : counted) {
    Partition& partition = partitions_[id.value];
    if (work > 0 && paces.size() >= kFewestToCompare) {
      partition.dearness.add(time_of(host.led.at(id)) / work / usual_pace);
    }
    const double weight = work * partition.dearness.get_or(1);
    partition.weight.add(weight);
    total += weight;
  }
  return total;
}

// The busiest partition has a host to itself, so nothing shows which of the two is slow. Moving it to find out would
// put the partition that bounds the cluster on colder caches. So it takes the blame, unless the change is sudden.
bool LoadModel::blame_lone_partitions(const HostSample& host, double times_expected) {
  const auto is_known = [this](PartitionId id) { return id.value < partitions_.size(); };
  if (host.led.size() >= kFewestToCompare || !std::ranges::all_of(host.led | std::views::keys, is_known)) return false;
  const auto is_weighed = [this](PartitionId id) { return partitions_[id.value].dearness.get_or(0) > 0; };
  if (times_expected > kBeyondWandering && std::ranges::all_of(host.led | std::views::keys, is_weighed)) return false;
  for (const auto& [id, led] : host.led) {
    Level& dearness = partitions_[id.value].dearness;
    dearness.add(times_expected * dearness.get_or(1));
  }
  return true;
}

bool LoadModel::observe(const Samples& samples, std::size_t partitions, double least_busy) {
  const auto works = [&](const HostSample& host) {
    return host.scan_us > 0 && share_of(host, host.scan_us) >= kLeastShareOfCalls * least_busy &&
           share_of(host, host.loop_us + host.scan_us) >= least_busy;
  };
  if (std::ranges::none_of(samples | std::views::values, works)) return false;

  partitions_.resize(partitions);
  const Tariff tariff(samples);
  std::map<NodeId, HostCost> costs;
  std::map<NodeId, double> amounts;
  std::vector<double> bases;
  std::vector<double> slownesses;
  for (const auto& [node, host] : samples) {
    std::map<PartitionId, double> counted;
    for (const auto& [id, led] : host.led) {
      if (id.value >= partitions) continue;
      counted[id] = tariff.work_of(led, host);
      partitions_[id.value].covered_rows.add(tariff.share_of_rows(led, host));
    }
    const double work = weigh(host, counted);
    if (work == 0 || host.scan_us <= 0) continue;
    amounts[node] = work;
    costs[node] = {bases.emplace_back(share_of(host, host.loop_us)),
                   slownesses.emplace_back(share_of(host, host.scan_us) / work)};
  }
  if (costs.empty()) return false;

  ++window_;
  typical_ = {median(bases), median(slownesses)};
  const double telling = kLeastTellingWork * median(amounts | std::views::values);
  for (const auto& [node, cost] : costs) {
    Host& host = hosts_[node];
    const double seeming = std::max(cost.slowness / typical_.slowness, kLeastSlowness);
    const double believed = host.slowness.get_or(kLeastSlowness);
    if (amounts[node] < telling) {
      host.slowness.add(std::min(seeming, host.slowness.get_or(seeming)));
    } else {
      const bool is_theirs = blame_lone_partitions(samples.at(node), cost.slowness / typical_.slowness / believed);
      host.slowness.add(is_theirs ? believed : seeming);
    }
    host.extra_base.add((cost.base - typical_.base) / typical_.slowness);
    host.window = window_;
  }
  // A host that leads nothing shows nothing. In time it counts as typical, and so gets another chance.
  std::erase_if(hosts_, [&](const auto& host) { return host.second.window + kWindowsAveraged < window_; });
  return true;
}

Loads LoadModel::loads() const {
  Loads loads{.typical = typical_};
  for (const Partition& partition : partitions_) {
    loads.weights.push_back(partition.weight.get_or(0));
    loads.covered_rows.push_back(partition.covered_rows.get_or(0));
  }
  for (const auto& [node, host] : hosts_) {
    loads.hosts[node] = {std::max(0.0, typical_.base + host.extra_base.get() * typical_.slowness),
                         host.slowness.get_or(1) * typical_.slowness};
  }
  return loads;
}

Loads guess_loads(const std::vector<std::uint64_t>& stored_rows) {
  const double mean = real(std::reduce(stored_rows.begin(), stored_rows.end())) / real(stored_rows.size());
  Loads loads;
  for (const std::uint64_t rows : stored_rows) {
    // A giant also bounds every scan and every cold start, so it gets more room than its steady cost needs.
    loads.weights.push_back(real(rows) + std::max(kGuessedRunCost * mean, real(rows)));
    loads.covered_rows.push_back(real(rows));
  }
  return loads;
}

}  // namespace th::cluster
