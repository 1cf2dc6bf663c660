#pragma once

#include "archive/format.h"

namespace th::archive {

// Each attempt of a purge copies all blocks into an era of its own. These are the eras that no span uses.
struct StrayEras {
  std::vector<Epoch> unfinished;  // A head could name one only after a fence, which its writer can pass no more.
  std::vector<Epoch> whole;       // A head that names one may be on its way.

  bool empty() const { return unfinished.empty() && whole.empty(); }
};

// `bases` and `eras` are what a new writer finds in kBases and kBlocks. No purge has begun `first`.
StrayEras find_stray_eras(const Head& head, const std::vector<std::string>& bases, const std::vector<std::string>& eras,
                          Epoch first = {});

}  // namespace th::archive
