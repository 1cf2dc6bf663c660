#include "fake/inode.h"

#include <algorithm>

namespace th::fake {
namespace {

constexpr std::uint64_t kSectorBytes = 512;

}  // namespace

void Inode::write(std::uint64_t offset, std::string_view bytes) {
  if (offset + bytes.size() > cached_.size()) truncate(offset + bytes.size());
  bytes.copy(cached_.data() + offset, bytes.size());
  dirty_.push_back({offset, offset + bytes.size()});
}

void Inode::truncate(std::uint64_t size_bytes) {
  if (size_bytes < cached_.size()) dirty_.push_back({size_bytes, cached_.size()});
  cached_.resize(size_bytes);
}

void Inode::sync() {
  durable_.resize(cached_.size());
  for (const Range range : dirty_) store(range);
  dirty_.clear();
}

void Inode::lose_power(Random& random) {
  if (!dirty_.empty() || cached_.size() != durable_.size()) {
    const auto [shorter, longer] = std::minmax({cached_.size(), durable_.size()});
    durable_.resize(random.one_of({shorter, longer, random.between(shorter, longer)}));
    const double kept_share = random.one_of({0.0, 0.0, 0.5, 0.9, 1.0});
    for (const Range range : dirty_) {
      const std::uint64_t end = random.chance(0.3) ? random.between(range.from, range.to) : range.to;
      for (std::uint64_t from = range.from; from < end;) {
        const std::uint64_t to = std::min(end, (from / kSectorBytes + 1) * kSectorBytes);
        if (random.chance(kept_share)) store({from, to});
        from = to;
      }
    }
    dirty_.clear();
  }
  cached_ = durable_;
}

void Inode::flip_bit(std::uint64_t offset, unsigned bit) {
  for (Bytes* copy : {&cached_, &durable_}) {
    if (offset < copy->size()) (*copy)[offset] = static_cast<char>((*copy)[offset] ^ (1 << bit));
  }
}

void Inode::store(Range range) {
  const std::uint64_t to = std::min({range.to, cached_.size(), durable_.size()});
  if (range.from < to) cached_.copy(durable_.data() + range.from, to - range.from, range.from);
}

}  // namespace th::fake
