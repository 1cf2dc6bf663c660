#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>

#include "rows/index/key_span.h"

namespace th::rows {

// What spans of rows have added up to, on one node. A name changes with its rows, so nothing here is ever stale, and
// nothing needs to be told of a write. It takes at most a quarter of the row cache: when the young generation has half
// of that, the old one is dropped, and a hit moves from the old to the young. Safe from any thread.
class SpanStore {
 public:
  struct Key {
    std::array<std::uint64_t, 2> family{};  // A digest of the function and the filters.
    SpanName span;
    bool operator==(const Key&) const = default;
  };
  // Most spans of a rare key or of a new filter never come again, so only one that has is worth adding up apart.
  enum class Found : std::uint8_t { never_asked, asked_before, kept };

  explicit SpanStore(std::shared_ptr<BlockCache> cache) : cache_(std::move(cache)) {}
  SpanStore(const SpanStore&) = delete;
  SpanStore& operator=(const SpanStore&) = delete;
  ~SpanStore();

  // Sets `sums` if they are kept.
  Found find(const Key& key, Bytes& sums);
  void keep(const Key& key, std::string_view sums);

 private:
  struct Hash {
    std::size_t operator()(const Key& key) const;
  };
  struct Generation {
    absl::flat_hash_map<Key, Bytes, Hash> sums;
    std::uint64_t used_bytes = 0;
    std::uint64_t charged_bytes = 0;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    Generation young;
    Generation old;
    std::vector<std::uint16_t> asked;  // Some bits of the latest key that each slot stands for.
  };

  void add(Shard& shard, std::unique_lock<std::mutex> lock, const Key& key, Bytes sums);

  const std::shared_ptr<BlockCache> cache_;
  std::array<Shard, 16> shards_;
};

}  // namespace th::rows
