#pragma once

#include <deque>

#include "cli/descriptors.h"

namespace th::follow {

// Strings that wait in a temporary file, which goes with the last of them. One thread.
class FileQueue {
 public:
  bool empty() const { return sizes_bytes_.empty(); }
  // After a failure, the earlier ones can still be taken, but no more be added until then.
  Result<> push(std::string_view bytes);
  Result<Bytes> pop();

 private:
  Descriptor file_;
  std::deque<std::size_t> sizes_bytes_;
  std::uint64_t taken_bytes_ = 0;
};

}  // namespace th::follow
