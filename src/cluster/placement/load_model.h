#pragma once

#include <deque>

#include "catalog/leader_balancer.h"
#include "cluster/routing/protocol.h"

namespace th::cluster {

using Samples = std::map<NodeId, HostSample>;

// Tells heavy partitions from slow hosts. Time alone cannot, as it is their product. But runs and rows are the same on
// any machine, so they say how much work a partition is, and a host's time for its work says how slow it is. A
// partition that takes longer for its runs and rows than the others on its host is dear, and weighs more wherever it
// goes. It does no IO.
class LoadModel {
 public:
  // A stall or a burst that spoils three windows, 12 s, moves no median. A change that lasts for four is believed.
  static constexpr unsigned kWindowsInMedian = 7;
  static constexpr unsigned kWindowsToBelieve = kWindowsInMedian / 2 + 1;

  // Takes one window. False if it had too little work to learn from: no host with scans was `least_busy`.
  bool observe(const Samples& samples, std::size_t partitions, double least_busy);
  // In shares of a host's time, at the latest window's rate of calls.
  Loads loads() const;

 private:
  // The mean of about the last five minutes, over which the speed of a virtual machine wanders up and down.
  class Mean {
   public:
    void add(double sample);
    double get() const { return value_; }

   private:
    double value_ = 0;
    unsigned samples_ = 0;
  };
  // The same, but blind to a stall or a burst, and quick to follow a change that is too large for wandering.
  class Level {
   public:
    void add(double sample);
    double get_or(double unknown) const { return recent_.empty() ? unknown : mean_.get(); }

   private:
    std::deque<double> recent_;
    Mean mean_;
  };
  // Relative to the window's typical host, so that they hold at any rate.
  struct Host {
    Level slowness;
    Mean extra_base;
    std::uint64_t window = 0;  // The last in which it did any work.
  };
  struct Partition {
    Level dearness;
    Level weight;  // About its share of the cluster's work.
    Level covered_rows;
  };

  double weigh(const HostSample& host, const std::map<PartitionId, double>& counted);
  bool blame_lone_partitions(const HostSample& host, double times_expected);

  std::vector<Partition> partitions_;  // By PartitionId.
  std::map<NodeId, Host> hosts_;
  HostCost typical_;
  std::uint64_t window_ = 0;
};

// A guess from the rows stored, for want of calls.
Loads guess_loads(const std::vector<std::uint64_t>& stored_rows);

}  // namespace th::cluster
