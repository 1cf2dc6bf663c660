#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <optional>
#include <set>

#include "base/hash.h"

namespace th::sums {

// Finds the blocks in which a coarse family should have steps after all. Most windows end in a few places, such as 30
// days ago or at the start of a month. So a block is *refined* for a set of filters once the edges that orders have
// read there come to what a pass over it costs. That at most doubles the work, whatever the windows. Safe from any
// thread.
class Cuts {
 public:
  struct Cut {
    std::uint64_t block = 0;  // Its checksum.
    Digest filters{};         // As in SumsKey. One pass serves all their functions.

    auto operator<=>(const Cut&) const = default;
  };

  // An order has read so many of the block's rows.
  void note(const Cut& cut, std::uint32_t rows, std::uint32_t block_rows);

  bool has_wanted() const;
  // It counts as refined from now on. Beyond `most_refined`, the earliest no longer does, and may be wanted again.
  std::optional<Cut> take_wanted(std::size_t most_refined);
  bool is_refined(const Cut& cut) const;
  std::size_t counts_bytes() const;
  // Their blocks are then refined that much later.
  void forget_counts();

 private:
  mutable std::mutex mutex_;
  // By a hash of the cut. Two that share one at worst cost a needless pass.
  absl::flat_hash_map<std::uint32_t, std::uint32_t> read_rows_;
  std::deque<Cut> wanted_;
  std::deque<Cut> refined_;  // The earliest first.
  std::set<Cut> chosen_;     // Those two.
};

}  // namespace th::sums
