#pragma once

#include <set>

#include "archive/format.h"

namespace th::archive {

// Looks whether the store still has what a restore of the latest state needs. Each step looks at the newest segments,
// and at one more folder each of the logs and of the base, so its cost does not grow with the archive. Steps block, and
// must not overlap.
class Audit {
 public:
  // Names something that is missing, or is empty. `head` is growing, and was the last to be stored.
  Result<std::string> step(ObjectStore& store, const Head& head, const std::set<Digest>& modules);

 private:
  Epoch base_;
  std::vector<std::vector<std::string>> unseen_;  // The base's objects that this pass has yet to look for, by folder.
  std::uint64_t steps_ = 0;
};

}  // namespace th::archive
