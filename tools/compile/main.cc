// tallyhost-compile IN.wasm OUT.so [MEMORY_BYTES CPU_SECONDS [CORES]]: turns a service into the native code that the
// sandbox loads. With limits, it and the compiler that it starts also run at low priority, and it ends with its parent.
// Exits with 1 if the module is at fault and with 2 for any other failure, and says why on standard error.

#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <iterator>

#include "clang.h"
#include "translate.h"

namespace th {
namespace {

namespace fs = std::filesystem;

constexpr int kNiceness = 10;
constexpr rlim_t kFileBytes = 1_GiB;

bool lower_limit(int resource, rlim_t value) {
  rlimit limit{};
  if (getrlimit(resource, &limit) != 0) return false;
  limit.rlim_cur = limit.rlim_max = std::min(value, limit.rlim_max);
  return setrlimit(resource, &limit) == 0;
}

bool confine(rlim_t memory_bytes, rlim_t cpu_s) {
  setpriority(PRIO_PROCESS, 0, kNiceness);  // Refused only if the priority is lower already.
  std::ofstream("/proc/self/oom_score_adj")
      << 1000;  // If memory runs out, the kernel ends the compiler and not the node.
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && lower_limit(RLIMIT_AS, memory_bytes) &&
         lower_limit(RLIMIT_CPU, cpu_s) && lower_limit(RLIMIT_FSIZE, kFileBytes) && lower_limit(RLIMIT_CORE, 0);
}

Result<> compile(const fs::path& input, const fs::path& output, const fs::path& work, std::size_t cores) try {
  std::ifstream file(input, std::ios::binary);
  if (!file) return fail(Code::io, "io", "cannot read {}", input.string());
  const Sources sources = TH_TRY(translate(std::string(std::istreambuf_iterator<char>(file), {})));
  fs::remove_all(work);
  fs::create_directory(work);
  fs::rename(TH_TRY(build_library(sources, work, cores)), output);
  return {};
} catch (const std::exception& error) {
  return fail(Code::io, "io", "{}", error.what());
}

}  // namespace
}  // namespace th

int main(int argc, char** argv) {
  if (argc != 3 && argc != 5 && argc != 6) {
    std::fputs("usage: tallyhost-compile IN.wasm OUT.so [MEMORY_BYTES CPU_SECONDS [CORES]]\n", stderr);
    return 2;
  }
  if (argc >= 5 && !th::confine(std::strtoull(argv[3], nullptr, 10), std::strtoull(argv[4], nullptr, 10))) {
    std::perror("cannot limit the compiler");
    return 2;
  }
  const std::string work = std::string(argv[2]) + ".work";
  const th::Result<> outcome = th::compile(argv[1], argv[2], work, argc == 6 ? std::strtoull(argv[5], nullptr, 10) : 1);
  std::error_code ignored;
  std::filesystem::remove_all(work, ignored);
  if (outcome) return 0;
  std::fprintf(stderr, "%s\n", outcome.error().detail.c_str());
  return outcome.error().code == th::Code::bad_request ? 1 : 2;
}
