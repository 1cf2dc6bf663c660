#include "cli/follow/file_queue.h"

#include <unistd.h>

#include "base/check.h"

namespace th::follow {
namespace {

constexpr const char* kTitle = "a temporary file";

}  // namespace

Result<> FileQueue::push(std::string_view bytes) {
  if (empty()) file_ = TH_TRY(make_temporary_file());
  const Result<> written = write_fully(file_, bytes, kTitle);
  if (written) sizes_bytes_.push_back(bytes.size());
  if (empty()) file_ = Descriptor();
  return written;
}

Result<Bytes> FileQueue::pop() {
  TH_CHECK(!empty());
  Bytes bytes(sizes_bytes_.front(), '\0');
  const ssize_t read = pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(taken_bytes_));
  if (read != std::ssize(bytes)) return system_failure("read", kTitle, read < 0 ? errno : EIO);
  taken_bytes_ += bytes.size();
  sizes_bytes_.pop_front();
  if (empty()) *this = {};
  return bytes;
}

}  // namespace th::follow
