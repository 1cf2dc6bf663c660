#include "cli/parquet_tool.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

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

ParquetTool::~ParquetTool() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  await_child(child_);
}

Result<> ParquetTool::start(std::vector<std::string> arguments, int input, int output) {
  errors_ = Descriptor(memfd_create("errors", MFD_CLOEXEC));
  if (!errors_) return system_failure("make", "a file in memory", errno);
  arguments.insert(arguments.begin(), find_tool());
  child_ = TH_TRY(start_child(std::move(arguments), {.input = input, .output = output, .errors = errors_.get()}));
  return {};
}

std::optional<std::string> ParquetTool::finish() {
  const int status = child_ == 0 ? 0 : await_child(std::exchange(child_, 0));
  if (status == 0) return std::nullopt;
  std::string cause(1_KiB, '\0');
  cause.resize(static_cast<std::size_t>(std::max<ssize_t>(pread(errors_.get(), cause.data(), cause.size(), 0), 0)));
  std::ranges::replace_if(cause, absl::ascii_iscntrl, ' ');  // It may quote a file.
  return cause;
}

}  // namespace th
