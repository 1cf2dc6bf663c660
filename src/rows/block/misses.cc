#include "rows/block/misses.h"

namespace th::rows {

Result<bool> Misses::read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out) {
  if (is_patient_) TH_TRY(file->read(offset, out));
  const bool is_filled = is_patient_ || file->read_cached(offset, out);
  is_empty_ = is_empty_ && is_filled;
  return is_filled;
}

std::unexpected<Error> missed() { return std::unexpected(Error{Code::unavailable, kNotCached, "not read yet"}); }

}  // namespace th::rows
