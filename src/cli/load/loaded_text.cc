// How a CheckedFile shows that it has the very text, and so the values, of an earlier load.

#include <zlib.h>

#include "cli/load/checked_file.h"

namespace th::load {

std::uint32_t extend_crc(std::uint32_t crc, std::string_view more) {
  if (more.empty()) return crc;
  return static_cast<std::uint32_t>(crc32_z(crc, reinterpret_cast<const Bytef*>(more.data()), more.size()));
}

Result<TextStarts> CheckedFile::text_starts(std::set<std::uint64_t> sizes_bytes) const {
  constexpr std::uint64_t kStepBytes = 256_KiB;
  const Result<TextStarts> found = [&]() -> Result<TextStarts> {
    const Input input = packed_ ? TH_TRY(snapshot_->open(schema_, {})) : TH_TRY(snapshot_->open_bytes());
    TextStarts starts;
    TextSum sum;
    for (bool ended = false; !ended;) {
      const auto next = sizes_bytes.upper_bound(sum.size_bytes);
      const Bytes more = TH_TRY(
          input.text->read(next == sizes_bytes.end() ? kStepBytes : std::min(kStepBytes, *next - sum.size_bytes)));
      ended = more.empty();
      if (ended || sizes_bytes.contains(sum.size_bytes))
        starts[sum] = ended || more.front() == '\n' || more.front() == '\r' ? LineThere::ends : LineThere::goes_on;
      sum = {sum.size_bytes + more.size(), extend_crc(sum.crc, more)};
    }
    // Another file may have taken the name.
    if ((packed_ ? TH_TRY(snapshot_->extend_crc(0, 0, bytes_.size_bytes)) : sum.crc) != bytes_.crc) return changed();
    return starts;
  }();
  return found ? found : explain(fault_of_rereading(found.error()));
}

bool CheckedFile::is_intact() const { return snapshot_->extend_crc(0, 0, bytes_.size_bytes) == bytes_.crc; }

}  // namespace th::load
