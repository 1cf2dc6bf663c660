#pragma once

#include <map>
#include <set>

#include "util.h"

namespace tallybench {

// Measures the processor time of this process, and of the local nodes listed in a cluster.json, from its creation.
class Usage {
 public:
  // `cluster_file` may be empty.
  explicit Usage(std::filesystem::path cluster_file);

  // Call it often: what a node uses between the last sample and its death is not counted.
  void sample();
  // {"driver_cores"}, and for a local cluster {"cluster_cores", "cluster_peak_mib", "roles"}. The roles are "hosts" and
  // "gateways", each with {"cores", "peak_mib"}.
  Json report() const;

 private:
  struct Role {
    double cpu_s = 0;
    int64_t peak_bytes = 0;
  };

  std::filesystem::path cluster_file_;
  std::set<int> gateways_;
  std::map<std::string, Role> roles_;
  std::map<int, double> cpu_s_;  // by pid
  double driver_start_s_ = 0;
  int64_t peak_bytes_ = 0;
  int64_t start_us_ = now_us();
};

}  // namespace tallybench
