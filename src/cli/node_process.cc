#include "cli/node_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "os/local_files.h"
#include "os/posix_files.h"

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
  std::string program = fs::read_symlink("/proc/self/exe", error);
  if (error) return system_failure("find", "this program", error.value());
  std::vector<char*> argv{program.data()};
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t child = 0;
  const int refusal = posix_spawn(&child, program.c_str(), &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (refusal != 0) return system_failure("run", program, refusal);
  // Its arguments appear a moment after the call returns.
  wait_while([child] { return is_dying(child); }, kDyingPatience);
  return child;
}

bool is_running(const ClusterFile::Node& node) {
  if (node.pid <= 1) return false;
  const std::vector<std::string> arguments = absl::StrSplit(read_proc(node.pid, "cmdline"), '\0');
  const auto flag = std::ranges::find(arguments, "--data-dir");
  return arguments.end() - flag > 1 && arguments[1] == "node" && flag[1] == node.data_dir;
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
