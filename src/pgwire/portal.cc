#include "pgwire/portal.h"

namespace th::pgwire {

Bytes Rows::take(std::uint64_t count) {
  taken_ += count;
  if (left() == 0) {
    memory_ = {};
    Bytes all = std::exchange(reply_.messages, {});
    all.erase(0, std::exchange(taken_bytes_, 0));
    return all;
  }
  const std::size_t start = taken_bytes_;
  for (const std::string_view all = reply_.messages; count > 0; --count)
    taken_bytes_ += 1 + Reader(all.substr(taken_bytes_ + 1)).number<std::uint32_t>();
  return reply_.messages.substr(start, taken_bytes_ - start);
}

Result<std::uint64_t> Portal::next_rows(std::uint64_t wanted) const {
  const std::uint64_t left = rows ? rows->left() : 0;
  if (too_large && wanted > left) return std::unexpected(*too_large);
  return std::min(wanted, left);
}

}  // namespace th::pgwire
