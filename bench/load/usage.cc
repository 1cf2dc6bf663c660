#include "usage.h"

#include <unistd.h>

#include <iterator>
#include <sstream>

namespace tallybench {
namespace {

struct ProcessUsage {
  double cpu_s = 0;
  int64_t resident_bytes = 0;
};

// Zeros for a process that has gone.
ProcessUsage usage_of(int pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), line);
  std::istringstream rest(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>{rest}, {});
  // proc(5) numbers these 14, 15 and 24, and the fields after the name start at 3.
  constexpr size_t kUser = 11;
  constexpr size_t kSystem = 12;
  constexpr size_t kResident = 21;
  if (fields.size() <= kResident) return {};
  return {(std::stod(fields[kUser]) + std::stod(fields[kSystem])) / static_cast<double>(sysconf(_SC_CLK_TCK)),
          std::stoll(fields[kResident]) * sysconf(_SC_PAGESIZE)};
}

}  // namespace

Usage::Usage(std::filesystem::path cluster_file)
    : cluster_file_(std::move(cluster_file)), driver_start_s_(usage_of(getpid()).cpu_s) {
  sample();
  cluster_s_ = 0;
}

void Usage::sample() {
  // Read anew each time, because a restarted node has another pid.
  const Json cluster = Json::parse(std::ifstream(cluster_file_), nullptr, false);
  if (!cluster.contains("nodes")) return;
  int64_t resident_bytes = 0;
  for (const Json& node : cluster["nodes"]) {
    if (!node.contains("pid") || !node["pid"].is_number()) continue;
    const ProcessUsage usage = usage_of(node["pid"]);
    double& seen_s = cpu_s_[node["pid"]];
    cluster_s_ += std::max(0.0, usage.cpu_s - seen_s);
    seen_s = std::max(seen_s, usage.cpu_s);
    resident_bytes += usage.resident_bytes;
  }
  peak_bytes_ = std::max(peak_bytes_, resident_bytes);
}

Json Usage::report() const {
  const double elapsed_s = seconds(now_us() - start_us_);
  Json report = {{"driver_cores", (usage_of(getpid()).cpu_s - driver_start_s_) / elapsed_s}};
  if (!cpu_s_.empty())
    report.update({{"cluster_cores", cluster_s_ / elapsed_s}, {"cluster_peak_mib", peak_bytes_ >> 20}});
  return report;
}

}  // namespace tallybench
