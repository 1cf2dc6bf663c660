#pragma once

#include <cstdint>

namespace th::slices {

// What the SliceStore holds beside slices. The kind of its key tells its type.
class Keepable {
 public:
  virtual ~Keepable() = default;
  virtual std::uint64_t size_bytes() const = 0;
};

}  // namespace th::slices
