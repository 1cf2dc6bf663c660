#include "sim/sweep.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"

namespace th::sim {
namespace {

constexpr rlim_t kMostCpuSeconds = 300;

struct Child {
  std::uint64_t seed;
  int report_fd;
};

void store(int fd, const SeedReport& report) {
  const Bytes bytes = encode(report);
  TH_CHECK(ftruncate(fd, 0) == 0 && pwrite(fd, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
}

SeedReport load(int fd) {
  Bytes bytes(static_cast<std::size_t>(lseek(fd, 0, SEEK_END)), '\0');
  TH_CHECK(pread(fd, bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  close(fd);
  return decode<SeedReport>(bytes).value_or(SeedReport{});
}

[[noreturn]] void be_child(const Child& child, Fn<SeedReport(std::uint64_t)>& run) {
  const rlimit cpu{kMostCpuSeconds, kMostCpuSeconds};
  const rlimit core{0, 0};
  setrlimit(RLIMIT_CPU, &cpu);
  setrlimit(RLIMIT_CORE, &core);
  // If the child then aborts, the last error says why.
  log::set_sink(log::Level::error,
                [&child](log::Level, std::string_view line) { store(child.report_fd, {std::string(line)}); });
  store(child.report_fd, run(child.seed));
  std::_Exit(0);
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

void collect_one(std::map<pid_t, Child>& children, SweepReport& total) {
  int status = 0;
  rusage usage{};
  const auto ended = children.extract(wait4(-1, &status, 0, &usage));
  TH_CHECK(!ended.empty());
  SeedReport report = load(ended.mapped().report_fd);
  if (status != 0) report.violation = fmt::format("died with status {:#x}: {}", status, report.violation);
  const double cpu_s = seconds(usage.ru_utime) + seconds(usage.ru_stime);
  total.cpu_s += cpu_s;
  total.dearest = std::max(total.dearest, {cpu_s, ended.mapped().seed});
  for (const auto& [name, count] : report.counts) total.counts[name] += count;
  if (report.violation.empty()) {
    ++total.passed;
    return;
  }
  fmt::print("seed {} FAILED: {}\n", ended.mapped().seed, report.violation);
  total.failures[ended.mapped().seed] = report.violation;
}

}  // namespace

SweepReport sweep(const SweepOptions& options, Fn<SeedReport(std::uint64_t)> run) {
  SweepReport total;
  std::map<pid_t, Child> children;
  for (std::uint64_t seed = options.first_seed; total.failures.size() < options.most_failures; ++seed) {
    const Child child{seed, memfd_create("report", MFD_CLOEXEC)};
    TH_CHECK(child.report_fd >= 0 && std::fflush(stdout) == 0);
    const pid_t pid = fork();
    TH_CHECK(pid >= 0);
    if (pid == 0) be_child(child, run);
    children.emplace(pid, child);
    if (seed == options.last_seed) break;
    if (children.size() >= options.jobs) collect_one(children, total);
  }
  while (!children.empty()) collect_one(children, total);
  return total;
}

}  // namespace th::sim
