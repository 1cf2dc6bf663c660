#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/block/block.h"

namespace th::rows {

// Has the CPU fetch some cached parts of several blocks at once. To find a part waits for memory three times in a row,
// and a call wants some tens. The blocks outlive it. One thread.
class PartHints {
 public:
  void add(const Block& block, std::span<const PartId> ids) {
    block.prefetch_slots(ids);
    ids_.insert(ids_.end(), ids.begin(), ids.end());
    blocks_.emplace_back(&block, ids.size());
  }

  // After all were added.
  void prefetch() const {
    std::span<const PartId> rest = ids_;
    for (const auto& [block, count] : blocks_)
      block->prefetch_parts(std::exchange(rest, rest.subspan(count)).first(count));
  }

 private:
  absl::InlinedVector<PartId, 96> ids_;
  absl::InlinedVector<std::pair<const Block*, std::size_t>, 48> blocks_;
};

}  // namespace th::rows
