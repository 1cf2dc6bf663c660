#include "cli/node_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"
#include "os/process/child_process.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kStopPatience = 15s;
constexpr Duration kDyingPatience = 5s;

std::string read_proc(int pid, std::string_view name) {
  return read_local_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

// A dying process loses its arguments first, and its files only with its last thread.
bool is_dying(int pid) {
  const std::string status = read_proc(pid, "status");
  if (status.empty() || status.contains("\nKthread:\t1") || !read_proc(pid, "cmdline").empty()) return false;
  return !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
}

template <class Test>
bool wait_while(Test test, Duration patience) {
  for (const auto deadline = Clock::now() + patience; test(); std::this_thread::sleep_for(5ms)) {
    if (Clock::now() >= deadline) return false;
  }
  return true;
}

}  // namespace

Result<int> spawn_self(std::vector<std::string> arguments, const fs::path& log) {
  std::error_code error;
  arguments.insert(arguments.begin(), fs::read_symlink("/proc/self/exe", error));
  if (error) return system_failure("find", "this program", error.value());
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor lines(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!lines) return system_failure("open", log, errno);
  const pid_t child = TH_TRY(start_child(
      std::move(arguments), {.input = nothing.get(), .output = lines.get(), .errors = lines.get(), .detached = true}));
  // For a moment after the call returns it has this program's arguments, and then none, before its own appear.
  const std::string inherited = read_proc(getpid(), "cmdline");
  wait_while([&] { return read_proc(child, "cmdline") == inherited || is_dying(child); }, kDyingPatience);
  return child;
}

bool is_running(const ClusterFile::Node& node) {
  if (node.pid <= 1) return false;
  const std::vector<std::string> arguments = absl::StrSplit(read_proc(node.pid, "cmdline"), '\0');
  const auto flag = std::ranges::find(arguments, "--data-dir");
  return arguments.end() - flag > 1 && arguments[1] == "node" && flag[1] == node.data_dir;
}

bool is_displaced(const ClusterFile::Node& node) {
  if (is_running(node)) return false;
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator("/proc", ignored), [&](const fs::directory_entry& process) {
    const std::vector<std::string> arguments =
        absl::StrSplit(read_local_file(process.path() / "cmdline").value_or(""), '\0');
    const auto value_of = [&arguments](std::string_view name) {
      const auto flag = std::ranges::find(arguments, name);
      return arguments.end() - flag > 1 ? flag[1] : "";
    };
    const std::string folder = value_of("--data-dir");
    return !folder.empty() && arguments[1] == "node" && node.url.ends_with("//" + value_of("--listen")) &&
           fs::exists(folder, ignored) && !fs::equivalent(folder, node.data_dir, ignored);
  });
}

bool await_exit(const ClusterFile::Node& node, Duration patience) {
  if (!wait_while([&] { return is_running(node); }, patience)) return false;
  wait_while([&] { return node.pid > 1 && is_dying(node.pid); }, kDyingPatience);
  return true;
}

Result<std::size_t> stop_nodes(const std::vector<ClusterFile::Node>& nodes) {
  std::size_t running = 0;
  for (const auto& node : nodes) {
    if (!is_running(node)) continue;
    ++running;
    if (kill(node.pid, SIGTERM) != 0 && errno != ESRCH) return system_failure("stop", node.data_dir, errno);
    kill(node.pid, SIGCONT);
  }
  wait_while([&] { return std::ranges::any_of(nodes, is_running); }, kStopPatience);
  for (const auto& node : nodes) {
    if (is_running(node)) kill(node.pid, SIGKILL);
    if (!await_exit(node, kDyingPatience)) {
      return fail(Code::failed, "stuck", "node {} (pid {}) does not stop", node.id, node.pid);
    }
  }
  return running;
}

Result<> check_port_free(std::uint16_t port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool taken =
      bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 && errno == EADDRINUSE;
  close(probe);
  if (taken) return fail(Code::conflict, "port", "port {} is in use; free it, or choose others with --base-port", port);
  return {};
}

}  // namespace th
