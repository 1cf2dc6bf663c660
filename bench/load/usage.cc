#include "usage.h"

#include <unistd.h>

#include <ctime>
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
  // proc(5) numbers it 24, and the fields after the name start at 3.
  constexpr size_t kResident = 21;
  clockid_t clock = 0;
  timespec used{};
  if (fields.size() <= kResident || clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0)
    return {};
  return {static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9),
          std::stoll(fields[kResident]) * sysconf(_SC_PAGESIZE)};
}

}  // namespace

Usage::Usage(std::filesystem::path cluster_file)
    : cluster_file_(std::move(cluster_file)), driver_start_s_(usage_of(getpid()).cpu_s) {
  const Json settings = Json::parse(std::ifstream(cluster_file_.parent_path() / "settings.json"), nullptr, false);
  if (settings.contains("gateways")) gateways_ = settings["gateways"].get<std::set<int>>();
  sample();
  for (auto& [name, role] : roles_) role.cpu_s = 0;
}

void Usage::sample() {
  // Read anew each time, because a restarted node has another pid.
  const Json cluster = Json::parse(std::ifstream(cluster_file_), nullptr, false);
  if (!cluster.contains("nodes")) return;
  int64_t resident_bytes = 0;
  std::map<std::string, int64_t> role_bytes;
  for (const Json& node : cluster["nodes"]) {
    if (!node.contains("pid") || !node["pid"].is_number()) continue;
    const ProcessUsage usage = usage_of(node["pid"]);
    double& seen_s = cpu_s_[node["pid"]];
    const std::string role = gateways_.contains(node.value("id", 0)) ? "gateways" : "hosts";
    roles_[role].cpu_s += std::max(0.0, usage.cpu_s - seen_s);
    roles_[role].peak_bytes = std::max(roles_[role].peak_bytes, role_bytes[role] += usage.resident_bytes);
    seen_s = std::max(seen_s, usage.cpu_s);
    resident_bytes += usage.resident_bytes;
  }
  peak_bytes_ = std::max(peak_bytes_, resident_bytes);
}

Json Usage::report() const {
  const double elapsed_s = seconds(now_us() - start_us_);
  Json report = {{"driver_cores", (usage_of(getpid()).cpu_s - driver_start_s_) / elapsed_s}};
  double cluster_s = 0;
  for (const auto& [name, role] : roles_) {
    report["roles"][name] = {{"cores", role.cpu_s / elapsed_s}, {"peak_mib", role.peak_bytes >> 20}};
    cluster_s += role.cpu_s;
  }
  if (!roles_.empty())
    report.update({{"cluster_cores", cluster_s / elapsed_s}, {"cluster_peak_mib", peak_bytes_ >> 20}});
  return report;
}

}  // namespace tallybench
