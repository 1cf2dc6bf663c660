#pragma once

#include <map>

#include "shard/sums/maker.h"

namespace th::sums {

// The series that the blocks of one stretch have of coarse families. They lie in memory, and only until the stretch
// has been added up from them. One thread at a time.
class PassingBlocks {
 public:
  // Makes those of one block that the stretch lacks. If there is none, it returns false, and has set Above::passing.
  // A threshold starts from the sums of the next narrower one among `all` that the stretch's `stored` node has.
  // That may be null.
  Result<bool> make_next(const Limits& limits, Above& stretch, const Node* stored, std::span<const Recipe> recipes,
                         std::span<const Recipe> all);
  // Once the stretch has been made. It keeps the series of the families that are still to come.
  void forget(const Made& made);
  void clear() { nodes_.clear(); }

 private:
  std::map<std::uint64_t, Node> nodes_;  // By name.
};

}  // namespace th::sums
