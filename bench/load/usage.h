#pragma once

#include <map>

#include "util.h"

namespace tallybench {

// Measures the processor time of this process, and of the local nodes listed in a cluster.json, from its creation.
class Usage {
 public:
  // `cluster_file` may be empty.
  explicit Usage(std::filesystem::path cluster_file);

  // Call it often: what a node uses between the last sample and its death is not counted.
  void sample();
  // {"driver_cores"}, and {"cluster_cores", "cluster_peak_mib"} for a local cluster.
  Json report() const;

 private:
  std::filesystem::path cluster_file_;
  std::map<int, double> cpu_s_;  // by pid
  double cluster_s_ = 0;
  double driver_start_s_ = 0;
  int64_t peak_bytes_ = 0;
  int64_t start_us_ = now_us();
};

}  // namespace tallybench
