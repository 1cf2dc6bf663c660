#include "os/disk/local_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "os/disk/posix_files.h"

namespace th {

// Not through a stream, which would pass a failed read off as the end of the file.
Result<std::string> read_local_file(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("read", path, errno);
  std::string content;
  for (std::array<char, 16_KiB> piece{};;) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), piece.data(), piece.size()));
    if (count < 0) return system_failure("read", path, errno);
    if (count == 0) return content;
    content.append(piece.data(), count);
  }
}

Result<> write_private_file(const std::filesystem::path& path, std::string_view content) {
  PosixFiles folder(std::filesystem::absolute(path).parent_path());
  return write_file(folder, path.filename(), content);
}

}  // namespace th
