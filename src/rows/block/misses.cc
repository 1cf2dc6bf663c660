#include "rows/block/misses.h"

#include <algorithm>

#include "base/check.h"

namespace th::rows {
namespace {

// The edges and records of some ten partitions.
constexpr std::size_t kMostKeptBytes = 512_KiB;
constexpr std::size_t kMostKeptReads = 128;

}  // namespace

Result<bool> Misses::read(const std::shared_ptr<File>& file, std::uint64_t offset, std::span<char> out) {
  const auto known = std::ranges::find_if(kept_, [&](const Read& each) {
    return each.offset == offset && each.file == file && each.bytes.size() == out.size();
  });
  if (known != kept_.end() && known->has_come) {
    TH_PROBE("rows_read_kept");
    std::ranges::copy(known->bytes, out.begin());
    return true;
  }
  // A patient read tries this too, since it has a cold disk fetch the whole region.
  const bool has_come = file->read_cached(offset, out);
  if (is_patient_ && !has_come) TH_TRY(file->read(offset, out));
  if (is_patient_) return true;
  is_empty_ = is_empty_ && has_come;
  if (!is_empty_ && known == kept_.end() && has_room(out.size()))
    kept_.push_back({file, offset, Bytes(out.data(), out.size()), has_come});
  return has_come;
}

bool Misses::has_room(std::size_t size_bytes) {
  if (kept_.size() == kMostKeptReads || kept_bytes_ + size_bytes > kMostKeptBytes) return false;
  return lease_.grow_to(kept_bytes_ += size_bytes).has_value();
}

void Misses::try_again() {
  is_retry_ = is_empty_ = true;
  for (Read& each : is_patient_ ? std::span<Read>() : std::span(kept_)) {
    each.has_come = each.has_come || each.file->read_cached(each.offset, each.bytes);
    if (!each.has_come) return void(is_empty_ = false);
  }
}

std::unexpected<Error> missed() { return std::unexpected(Error{Code::unavailable, kNotCached, "not read yet"}); }

}  // namespace th::rows
