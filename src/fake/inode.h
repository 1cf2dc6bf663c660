#pragma once

#include <vector>

#include "fake/random.h"

namespace th::fake {

// One file's content, both as programs see it and as a power loss would leave it.
class Inode {
 public:
  const Bytes& content() const { return cached_; }

  void write(std::uint64_t offset, std::string_view bytes);
  void truncate(std::uint64_t size_bytes);
  void sync();
  // Like Linux after a failed fsync: the writes can still be read, but no later sync will store them.
  void fail_sync() { dirty_.clear(); }
  // Keeps none, all, a torn prefix or some sectors of what was not synced.
  void lose_power(Random& random);
  void flip_bit(std::uint64_t offset, unsigned bit);

 private:
  struct Range {
    std::uint64_t from;
    std::uint64_t to;
  };

  void store(Range range);

  Bytes cached_;
  Bytes durable_;
  std::vector<Range> dirty_;
};

}  // namespace th::fake
