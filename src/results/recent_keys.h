#pragma once

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "base/hash.h"
#include "base/ids.h"

namespace th::results {

// The keys that a group's latest entries have taken.
//
// Looking for a new key among billions reads the disk. The leader has done that before it ran the call, say after entry
// 700. When the publication is applied as entry 705, each replica need only see that entries 701 to 704 did not take
// it.
class RecentKeys {
 public:
  // It is told of all keys that entries after this one take.
  explicit RecentKeys(LogIndex after = {}) : newer_{after}, older_{after} {}

  void add(const Digest& key, LogIndex entry) {
    newer_.names.insert(name_of(key));
    if (newer_.names.size() < kKeysInGeneration) return;
    older_ = std::exchange(newer_, {entry});
  }

  // Whether a key that was free after this entry is certain to be free still.
  bool is_still_free(const Digest& key, LogIndex free_at) const {
    return free_at >= older_.after && !newer_.names.contains(name_of(key)) && !older_.names.contains(name_of(key));
  }

 private:
  // Three seconds of one group at 25,000 calls/s, and so longer than most calls run. It takes 36 KiB.
  static constexpr std::size_t kKeysInGeneration = 3500;

  struct Generation {
    LogIndex after;
    absl::flat_hash_set<std::uint64_t> names;
  };

  static std::uint64_t name_of(const Digest& key) { return std::bit_cast<std::array<std::uint64_t, 4>>(key)[0]; }

  Generation newer_;
  Generation older_;
};

}  // namespace th::results
