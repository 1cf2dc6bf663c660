#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "cli/load/source.h"
#include "os/child_process.h"
#include "os/posix_files.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

// A bundle keeps it in a folder of its own, with its libraries.
fs::path find_converter() {
  std::error_code ignored;
  const fs::path folder = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  const fs::path bundled = folder.parent_path() / "parquet/bin/tallyhost-parquet";
  return fs::exists(bundled, ignored) ? bundled : folder / "tallyhost-parquet";
}

class ParquetSource final : public Source {
 public:
  ParquetSource(pid_t child, Descriptor output) : child_(child), output_(std::move(output)) {}
  ParquetSource(const ParquetSource&) = delete;
  ~ParquetSource() override {
    if (child_ == 0) return;
    kill(child_, SIGKILL);
    await_child(child_);
  }

  Result<> read_row_count() {
    std::string line;
    while (!line.ends_with('\n') && line.size() < 32 && child_ != 0) line += TH_TRY(read(1));
    lines_ = 0;
    if (!absl::SimpleAtod(line, &rows_)) return unreadable();
    return {};
  }

  Result<std::size_t> read_some(std::span<char> buffer) override {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(output_.get(), buffer.data(), buffer.size()));
    if (size < 0) return system_failure("read", "it", errno);
    if (size == 0 && child_ != 0 && await_child(std::exchange(child_, 0)) != 0) return unreadable();
    lines_ += std::ranges::count(buffer.first(static_cast<std::size_t>(size)), '\n');
    return static_cast<std::size_t>(size);
  }

  std::optional<double> progress() const override { return static_cast<double>(lines_) / std::max(rows_, 1.0); }

 private:
  static std::unexpected<Error> unreadable() {
    return fail(Code::bad_request, "damaged", "the Parquet file cannot be read");
  }

  pid_t child_;
  Descriptor output_;
  double rows_ = 0;
  std::int64_t lines_ = 0;
};

}  // namespace

Result<std::unique_ptr<Source>> convert_parquet(int descriptor) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("make", "a pipe", errno);
  Descriptor output(ends[0]);
  fcntl(output.get(), F_SETPIPE_SZ, static_cast<int>(1_MiB));
  const pid_t child =
      TH_TRY(start_child({find_converter()}, {.input = descriptor, .output = Descriptor(ends[1]).get()}));
  auto source = std::make_unique<ParquetSource>(child, std::move(output));
  TH_TRY(source->read_row_count());
  return source;
}

}  // namespace th::load
