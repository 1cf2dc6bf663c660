#include "rows/block/misses.h"

#include <algorithm>

namespace th::rows {

Result<bool> Misses::read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out) {
  if (is_patient_) {
    TH_TRY(file->read(offset, out));
    return true;
  }
  const auto known = std::ranges::find_if(reads_, [&](const Read& read) {
    return read.file == file && read.offset == offset && read.bytes.size() == out.size();
  });
  if (known == reads_.end()) {
    if (file->read_cached(offset, out)) return true;
    reads_.push_back({file, offset, Bytes(out.size(), '\0')});
    return false;
  }
  if (std::cmp_greater_equal(known - reads_.begin(), waited_)) return false;
  TH_TRY(Result<>(known->outcome));
  std::ranges::copy(known->bytes, out.begin());
  return true;
}

void Misses::wait() {
  const std::span due = std::span(reads_).subspan(std::exchange(waited_, reads_.size()));
  for (const Read& read : due) read.file->will_read(read.offset, read.bytes.size());
  for (Read& read : due) read.outcome = read.file->read(read.offset, read.bytes);
}

std::unexpected<Error> missed() { return std::unexpected(Error{Code::unavailable, "not_cached", "not read yet"}); }

}  // namespace th::rows
