#include "base/check.h"

#include <cstdlib>
#include <mutex>

#include "base/log.h"

namespace th {
namespace {

struct Probes {
  std::mutex mutex;
  std::map<std::string, std::atomic<std::uint64_t>> counters;
};

Probes& probes() {
  static auto* const all = new Probes;  // Never destroyed: threads may pass a probe during exit.
  return *all;
}

}  // namespace

void check_failed(const char* condition, const char* file, int line) {
  log::error("invariant broken at {}:{}: {}", file, line, condition);
  std::abort();
}

std::atomic<std::uint64_t>& probe_counter(const char* name) {
  const std::lock_guard lock(probes().mutex);
  return probes().counters[name];
}

std::map<std::string, std::uint64_t> probe_counts() {
  const std::lock_guard lock(probes().mutex);
  std::map<std::string, std::uint64_t> counts;
  for (const auto& [name, counter] : probes().counters) counts[name] = counter.load();
  return counts;
}

}  // namespace th
