#pragma once

#include <cstdint>
#include <vector>

#include "base/contains.h"

namespace th::follow {

// The keys of rejected messages whose rows no later message has given whole. Such a message may have changed a long
// value, so the stored one cannot stand for a placeholder. It is saved with the positions.
struct RejectedKeys {
  static constexpr std::size_t kMost = 64;  // A note has no room for more.

  std::vector<std::uint32_t> hashes;
  bool lacks_some = false;

  void add(std::uint32_t hash) {
    if (contains(hashes, hash)) return;
    if (hashes.size() < kMost) return hashes.push_back(hash);
    lacks_some = true;
  }
  bool operator==(const RejectedKeys&) const = default;
};

}  // namespace th::follow
