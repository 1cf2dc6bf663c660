#include "cli/descriptors.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace th {

Result<Pipe> Pipe::make() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("make", "a pipe", errno);
  fcntl(ends[0], F_SETPIPE_SZ, static_cast<int>(1_MiB));
  return Pipe{Descriptor(ends[0]), Descriptor(ends[1])};
}

Result<Descriptor> make_temporary_file() {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  std::string name = folder / "tallyhost-load-XXXXXX";
  Descriptor file(error ? -1 : mkostemp(name.data(), O_CLOEXEC));
  if (file && unlink(name.c_str()) == 0) return file;
  return system_failure("keep its rows, until all are read, in TMPDIR", folder, error ? error.value() : errno);
}

Result<> write_fully(const Descriptor& file, std::string_view bytes, std::string_view title) {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size()));
    if (written < 0) return system_failure("write to", title, errno);
    bytes.remove_prefix(static_cast<std::size_t>(written));
  }
  return {};
}

}  // namespace th
