#include "rows/block/misses.h"

namespace th::rows {

Result<bool> Misses::read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out) {
  // A patient read tries this too, since it has a cold disk fetch the whole region.
  if (file->read_cached(offset, out)) return true;
  if (!is_patient_) return is_empty_ = false;
  TH_TRY(file->read(offset, out));
  return true;
}

std::unexpected<Error> missed() { return std::unexpected(Error{Code::unavailable, kNotCached, "not read yet"}); }

}  // namespace th::rows
