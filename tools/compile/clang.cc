#include "clang.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <future>
#include <ranges>
#include <vector>

#include "split.h"

namespace th {
namespace {

namespace fs = std::filesystem;

// Strict aliasing, signed overflow, fused arithmetic and loops that never end must all behave as they do in Wasm.
// Functions stay whole and keep their frames, so that a trap can name them. Stack probes keep frames out of the guard.
constexpr std::string_view kCommonFlags =
    "-O2 -march=x86-64-v3 -std=gnu11 -w -fPIC -fvisibility=hidden -ffreestanding -nostdlibinc -I. "
    "-fno-strict-aliasing -fwrapv -ffp-contract=off -fno-math-errno -fno-finite-loops -fno-delete-null-pointer-checks "
    "-fno-optimize-sibling-calls -fno-omit-frame-pointer -fno-asynchronous-unwind-tables -fstack-clash-protection";
// Blocks may nest as deeply as wabt reads them. With __SCE__, clang's immintrin.h declares only the instructions that
// the target has, which saves a quarter of a second a file.
constexpr std::string_view kGuestFlags =
    "-fbracket-depth=20000 -D__SCE__ -finline-hint-functions -flto -Xclang -disable-llvm-passes";
// A module has been optimised once already, so a few passes do nearly all that -O2 would, in half the time. Only the
// linker can be given a list of passes, and it also generates code on several cores. Conditional moves stay as they
// are, since guests use them for branches that rows make unpredictable.
constexpr std::string_view kCodeFlags =
    "-nostdlib -fuse-ld=lld -Wl,--threads=1,-mllvm,-x86-cmov-converter=false "
    "-Xlinker --lto-newpm-passes=function(lower-expect,sroa,simplifycfg),cgscc(inline),globaldce,"
    "function(sroa,early-cse<memssa>,simplifycfg,instcombine<no-verify-fixpoint>,lower-constant-intrinsics,"
    "simplifycfg,early-cse<memssa>,simplifycfg,loop-mssa(loop-rotate,licm),loop-vectorize,simplifycfg)";
constexpr std::string_view kLinkFlags =
    "-shared memory.c switch.s -o guest.so -Wl,-z,defs,--gc-sections,-z,nostart-stop-gc,--lto-partitions=4";

struct Toolchain {
  std::string clang = "clang-19";
  fs::path simde = TH_SIMDE_FOLDER;
};

Toolchain find_toolchain() {
  const fs::path bundled = fs::read_symlink("/proc/self/exe").parent_path().parent_path() / "toolchain";
  if (!fs::exists(bundled / "bin/clang-19")) return {};
  return {.clang = bundled / "bin/clang-19", .simde = bundled / "include/simde"};
}

Result<> run_clang(const std::string& clang, std::string_view flags, const fs::path& work) {
  std::vector<std::string> words{clang};
  for (const std::string_view group : {kCommonFlags, flags}) {
    for (const auto word : std::views::split(group, ' ')) words.emplace_back(word.begin(), word.end());
  }
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, work.c_str());
  pid_t child = 0;
  const int refusal = posix_spawnp(&child, clang.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (refusal != 0) return fail(Code::io, "no_compiler", "cannot run {}: {}", clang, std::strerror(refusal));
  int status = 0;
  if (waitpid(child, &status, 0) == child && status == 0) return {};
  const bool killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  return fail(Code::io, "compiler_failed", "{} {}", clang,
              killed ? "was killed, perhaps for lack of memory" : "failed");
}

Result<> write_sources(const Sources& sources, const fs::path& work) {
  for (const auto& [name, text] : sources) {
    std::ofstream file(work / name);
    if (!(file << text).flush()) return fail(Code::io, "io", "cannot write {}", (work / name).string());
  }
  return {};
}

}  // namespace

Result<fs::path> build_library(Sources translated, const fs::path& work, std::size_t cores) {
  const std::vector<std::string> parts = split_guest(translated, cores);
  const Toolchain toolchain = find_toolchain();
  TH_TRY(write_sources(runtime_sources(), work));
  TH_TRY(write_sources(translated, work));
  fs::create_directory_symlink(toolchain.simde, work / "simde");
  std::vector<std::future<Result<>>> compiles;
  std::string objects;
  for (const std::string& part : parts) {
    const std::string stage = parts.size() > 1 ? fmt::format("-r {}", kCodeFlags) : "-c";
    const std::string flags = fmt::format("{0} {1} {2}.c -o {2}.o", kGuestFlags, stage, part);
    compiles.push_back(std::async(compiles.empty() ? std::launch::deferred : std::launch::async, run_clang,
                                  toolchain.clang, flags, work));
    objects += part + ".o ";
  }
  for (auto& compile : compiles) TH_TRY(compile.get());
  TH_TRY(run_clang(toolchain.clang, fmt::format("{}{} {}", objects, kCodeFlags, kLinkFlags), work));
  return work / "guest.so";
}

}  // namespace th
