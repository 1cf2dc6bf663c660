#include "archive/stray_eras.h"

#include <absl/strings/numbers.h>

#include "base/contains.h"

namespace th::archive {

StrayEras find_stray_eras(const Head& head, const std::vector<std::string>& bases, const std::vector<std::string>& eras,
                          Epoch first) {
  const Epoch used = head.spans.empty() ? Epoch() : head.spans.back().era;  // All spans have the same.
  StrayEras stray;
  for (const std::string& name : eras) {
    Epoch era;
    if (!absl::SimpleAtoi(name, &era.value) || era == used) continue;
    if (era > used && era != first && !contains(bases, name)) {
      stray.unfinished.push_back(era);
    } else if (!head.spans.empty()) {  // Otherwise the heads may be lost, and this the only copy.
      stray.whole.push_back(era);
    }
  }
  return stray;
}

}  // namespace th::archive
