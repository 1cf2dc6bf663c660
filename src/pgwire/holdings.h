#pragma once

#include "pgwire/sqlstate.h"

namespace th::pgwire {

// Counts the memory that a session keeps from one message to the next: statements, portals, rows and savepoints.
class Holdings {
 public:
  // Given back when it is destroyed, which is before its Holdings are.
  class Part {
   public:
    Part() = default;
    Part(Part&& other) noexcept : total_(other.total_), size_bytes_(std::exchange(other.size_bytes_, 0)) {}
    Part& operator=(Part other) noexcept {
      std::swap(total_, other.total_);
      std::swap(size_bytes_, other.size_bytes_);
      return *this;
    }
    ~Part() {
      if (size_bytes_ != 0) *total_ -= size_bytes_;
    }

   private:
    friend Holdings;
    std::uint64_t* total_ = nullptr;
    std::uint64_t size_bytes_ = 0;
  };

  // `fits` is asked before the total grows.
  explicit Holdings(Fn<bool(std::uint64_t)> fits) : fits_(std::move(fits)) {}
  Holdings(const Holdings&) = delete;

  Result<Part> take(std::uint64_t size_bytes) {
    constexpr std::uint64_t kBytesOfAnEntry = 256;
    size_bytes += kBytesOfAnEntry;
    if (!fits_(total_bytes_ + size_bytes)) {
      return refuse("out_of_memory",
                    "this node has no room for {} bytes beside the {} of this session's statements and cursors",
                    size_bytes, total_bytes_);
    }
    Part part;
    part.total_ = &total_bytes_;
    total_bytes_ += part.size_bytes_ = size_bytes;
    return part;
  }

  std::uint64_t total_bytes() const { return total_bytes_; }

 private:
  Fn<bool(std::uint64_t)> fits_;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace th::pgwire
