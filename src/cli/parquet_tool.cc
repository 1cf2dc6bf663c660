#include "cli/parquet_tool.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <mutex>

#include "os/process/child_process.h"

namespace th {
namespace {

namespace fs = std::filesystem;

// A bundle keeps it in a folder of its own, with its libraries.
fs::path find_tool() {
  std::error_code ignored;
  const fs::path folder = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  const fs::path bundled = folder.parent_path() / "parquet/bin/tallyhost-parquet";
  return fs::exists(bundled, ignored) ? bundled : folder / "tallyhost-parquet";
}

}  // namespace

class ParquetProcess {
 public:
  ParquetProcess() = default;
  ParquetProcess(const ParquetProcess&) = delete;
  ~ParquetProcess() {
    if (child_ == 0) return;
    kill(child_, SIGKILL);
    await_child(child_);
  }

  Result<> start() {
    errors_ = Descriptor(memfd_create("errors", MFD_CLOEXEC));
    if (!errors_) return system_failure("make", "a file in memory", errno);
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
      return system_failure("make", "a socket", errno);
    socket_ = Descriptor(ends[0]);
    const Descriptor its_end(ends[1]);
    const ChildOptions files{.input = its_end.get(), .output = errors_.get(), .errors = errors_.get()};
    child_ = TH_TRY(start_child({find_tool()}, files));
    return {};
  }

  // False if the process has gone.
  bool give_job(std::string_view words, std::array<int, 2> files) const {
    std::uint64_t size_bytes = words.size();
    iovec head{&size_bytes, sizeof size_bytes};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> attached{};
    const msghdr message{
        .msg_iov = &head, .msg_iovlen = 1, .msg_control = attached.data(), .msg_controllen = attached.size()};
    cmsghdr* const rights = CMSG_FIRSTHDR(&message);
    *rights = {.cmsg_len = CMSG_LEN(sizeof files), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), files.data(), sizeof files);
    if (TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &message, MSG_NOSIGNAL)) != sizeof size_bytes) return false;
    while (!words.empty()) {
      const ssize_t sent = TEMP_FAILURE_RETRY(send(socket_.get(), words.data(), words.size(), MSG_NOSIGNAL));
      if (sent < 0) return false;
      words.remove_prefix(static_cast<std::size_t>(sent));
    }
    return true;
  }

  bool await_success() const {
    char answer = 0;
    return TEMP_FAILURE_RETRY(read(socket_.get(), &answer, 1)) == 1;
  }

  std::string complaint() const {
    std::string cause(1_KiB, '\0');
    cause.resize(static_cast<std::size_t>(std::max<ssize_t>(pread(errors_.get(), cause.data(), cause.size(), 0), 0)));
    std::ranges::replace_if(cause, absl::ascii_iscntrl, ' ');  // It may quote a file.
    return cause;
  }

 private:
  pid_t child_ = 0;
  Descriptor socket_;
  Descriptor errors_;
};

namespace {

std::mutex idle_mutex;
std::vector<std::unique_ptr<ParquetProcess>> idle_processes;  // At most as many as have worked at once.

std::unique_ptr<ParquetProcess> take_idle_process() {
  const std::scoped_lock lock(idle_mutex);
  if (idle_processes.empty()) return nullptr;
  std::unique_ptr<ParquetProcess> process = std::move(idle_processes.back());
  idle_processes.pop_back();
  return process;
}

}  // namespace

ParquetTool::ParquetTool() = default;
ParquetTool::~ParquetTool() = default;

Result<> ParquetTool::start(const std::vector<std::string>& arguments, int input, int output) {
  std::string words;
  for (const std::string& argument : arguments) words.append(argument) += '\0';
  while ((process_ = take_idle_process())) {
    if (process_->give_job(words, {input, output})) return {};
  }
  process_ = std::make_unique<ParquetProcess>();
  TH_TRY(process_->start());
  if (process_->give_job(words, {input, output})) return {};
  return fail(Code::io, "io", "cannot run {}: {}", find_tool().string(), process_->complaint());
}

std::optional<std::string> ParquetTool::finish() {
  std::unique_ptr<ParquetProcess> process = std::move(process_);
  if (!process) return std::nullopt;
  if (!process->await_success()) return process->complaint();
  const std::scoped_lock lock(idle_mutex);
  idle_processes.push_back(std::move(process));
  return std::nullopt;
}

}  // namespace th
