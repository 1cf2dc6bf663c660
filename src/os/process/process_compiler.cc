#include "os/process/process_compiler.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/contains.h"
#include "base/log.h"
#include "os/disk/posix_files.h"
#include "os/process/child_process.h"

namespace th {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kDiagnosticBytes = 2_KiB;
constexpr int kPollMs = 50;
constexpr Duration kLongestLook = 500ms;
constexpr int kModuleRefused = 1;  // The tool's exit status.

// The child inherits no descriptor, signal setting or secret.
Result<pid_t> spawn(std::vector<std::string> command, const fs::path& folder, int output) {
  const char* path = std::getenv("PATH");
  std::vector<std::string> environment{"TMPDIR=" + folder.string(),
                                       fmt::format("PATH={}", path != nullptr ? path : "/usr/bin:/bin")};
  return start_child(std::move(command), {.output = output,
                                          .errors = output,
                                          .environment = std::move(environment),
                                          .detached = true,
                                          .default_signals = true});
}

// Another node may well compile the module, or this one later.
std::unexpected<Error> cannot_compile(std::string_view cause) {
  return fail(Code::unavailable, "compile_failed", "this node cannot compile the module now: {}", cause);
}

// Any other signal comes from outside, as when the machine runs out of memory.
bool hit_its_limits(int status) {
  return WIFSIGNALED(status) && contains(std::array{SIGSEGV, SIGABRT, SIGBUS, SIGXCPU, SIGXFSZ}, WTERMSIG(status));
}

std::string last_line(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  return std::string(text.substr(text.rfind('\n') + 1));
}

}  // namespace

ProcessCompiler::ProcessCompiler(const Limits& limits, const fs::path& scratch, fs::path tool)
    : limits_(limits), scratch_(fs::absolute(scratch)), tool_(std::move(tool)) {
  std::error_code ignored;
  fs::remove_all(scratch_, ignored);
}

fs::path ProcessCompiler::installed_tool() {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/exe", ignored).parent_path() / "tallyhost-compile";
}

Result<Bytes> ProcessCompiler::compile(std::string_view wasm) {
  const fs::path folder = scratch_ / std::to_string(++compiles_);
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error) fs::permissions(scratch_, fs::perms::owner_all, error);
  if (error) return cannot_compile(error.message());
  Result<Bytes> native = compile_in(folder, wasm);
  fs::remove_all(folder, error);
  if (!native && native.error().code != Code::bad_request && !native.error().retryable())
    return cannot_compile(native.error().detail);
  return native;
}

Result<Bytes> ProcessCompiler::compile_in(const fs::path& folder, std::string_view wasm) const {
  PosixFiles files(folder);
  TH_TRY(TH_TRY(files.open("in.wasm", FileSystem::Mode::create))->write(0, wasm));

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("make a pipe for", tool_, errno);
  const Descriptor from_child(ends[0]);
  const auto cpu_s = std::chrono::ceil<std::chrono::seconds>(limits_.compile_timeout).count() + 1;
  const pid_t child =
      TH_TRY(spawn({tool_, folder / "in.wasm", folder / "out.so", std::to_string(limits_.compile_memory_bytes),
                    std::to_string(cpu_s), std::to_string(cores_)},
                   folder, Descriptor(ends[1]).get()));
  const Result<std::string> said = read_until_exit(from_child.get());
  if (!said) kill(-child, SIGKILL);
  const int status = await_child(child);

  if (!said) return std::unexpected(said.error());
  if (status == 0) return read_file(files, "out.so");
  if (WIFEXITED(status) && WEXITSTATUS(status) == kModuleRefused) {
    return fail(Code::bad_request, "bad_module", "{}", last_line(*said));
  }
  log::warn("the compiler ended with status {}: {}", status, *said);
  if (hit_its_limits(status) || said->contains("out of memory") || said->contains("bad_alloc")) {
    return fail(Code::bad_request, "compile_limit", "the module is too large or too deeply nested to compile in {} MiB",
                limits_.compile_memory_bytes / 1_MiB);
  }
  return cannot_compile(WIFSIGNALED(status) ? "the compiler was killed" : last_line(*said));
}

// Returns the end of what the child wrote.
Result<std::string> ProcessCompiler::read_until_exit(int pipe) const {
  auto looked = std::chrono::steady_clock::now();
  std::chrono::nanoseconds spent{};
  std::string said;
  while (!stopped_) {
    // A pause of the node or the machine is not the module's doing.
    const auto before = std::exchange(looked, std::chrono::steady_clock::now());
    spent += std::min<std::chrono::nanoseconds>(looked - before, kLongestLook);
    if (spent >= limits_.compile_timeout) {
      return fail(Code::bad_request, "compile_limit", "the module did not compile within {} ms",
                  limits_.compile_timeout / 1ms);
    }
    pollfd readable{.fd = pipe, .events = POLLIN};
    if (poll(&readable, 1, kPollMs) <= 0) continue;
    std::array<char, kDiagnosticBytes> buffer{};
    const ssize_t count = read(pipe, buffer.data(), buffer.size());
    if (count == 0) return said;
    if (count > 0) said.append(buffer.data(), static_cast<std::size_t>(count));
    if (said.size() > kDiagnosticBytes) said.erase(0, said.size() - kDiagnosticBytes);
  }
  return fail(Code::unavailable, "stopping", "the node is stopping");
}

}  // namespace th
