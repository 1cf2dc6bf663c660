#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace th::sums {

// How many of a table's families one replica makes, in the menu's order, so that their files take about three times as
// much disk as its blocks at most. It goes by what the files take, since the size of a record depends on the rows.
class Room {
 public:
  // One pass makes this many.
  static constexpr std::size_t kFirstFamilies = 128;

  struct Use {
    std::size_t families = 0;  // That the replica was to make.
    std::uint64_t sums_bytes = 0;
    std::uint64_t blocks_bytes = 0;
  };

  // `stored` is how many it has already, as after a restart.
  std::size_t families(std::size_t stored) const { return families_.value_or(std::max(stored, kFirstFamilies)); }

  // After any step. If so, its files are to be removed, and half as many families made.
  bool is_overrun(const Use& use, Instant now) {
    if (use.sums_bytes <= bound_bytes(use) / 2 * 3) return false;
    families_ = use.families / 2;
    grows_from_ = now + kRestAfterOverrun;
    return true;
  }

  // Once all are made, and there are more. Returns whether it has taken some of those.
  bool grow(const Use& use, Instant now) {
    // The later ones are coarse, and far smaller.
    const Use before = use.families > grown_at_.families && use.sums_bytes > grown_at_.sums_bytes ? grown_at_ : Use();
    const std::uint64_t each_bytes =
        (use.sums_bytes - before.sums_bytes) / std::max<std::size_t>(use.families - before.families, 1) + 1;
    if (now < grows_from_ || use.sums_bytes + each_bytes > bound_bytes(use)) return false;
    families_ = use.families + std::min((bound_bytes(use) - use.sums_bytes) / each_bytes, 3 * use.families + 1);
    grown_at_ = use;
    return true;
  }

 private:
  static constexpr std::uint64_t kLeastBytes = 4_MiB;
  static constexpr Duration kRestAfterOverrun = 10min;

  static std::uint64_t bound_bytes(const Use& use) { return std::max(3 * use.blocks_bytes, kLeastBytes); }

  std::optional<std::size_t> families_;
  Use grown_at_;
  Instant grows_from_ = Instant::min();
};

}  // namespace th::sums
