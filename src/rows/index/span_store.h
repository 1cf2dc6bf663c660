#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <mutex>

#include "rows/index/key_span.h"

namespace th::rows {

// Bytes that follow from spans of rows, such as their sums, on one node. A name changes with its rows, so nothing here
// is ever stale, and nothing needs to be told of a write. It takes at most a fixed part of the row cache: when the
// young generation has half of that, the old one is dropped, and a hit moves from the old to the young. Safe from any
// thread.
class SpanStore {
 public:
  struct Key {
    std::array<std::uint64_t, 2> family{};  // A digest of the function and the filters.
    SpanName span;
    bool operator==(const Key&) const = default;
  };
  // Most spans of a rare key or of a new filter never come again, so only one that has is worth adding up apart.
  enum class Found : std::uint8_t { never_asked, asked_before, kept };

  SpanStore(std::shared_ptr<BlockCache> cache, std::uint64_t cache_one_in)
      : cache_(std::move(cache)), cache_one_in_(cache_one_in) {}
  SpanStore(const SpanStore&) = delete;
  SpanStore& operator=(const SpanStore&) = delete;
  ~SpanStore();

  // Has `copy` take the bytes if they are kept.
  Found find(const Key& key, absl::FunctionRef<void(std::string_view)> copy);
  void keep(const Key& key, std::string_view bytes);
  void forget(const Key& key);

 private:
  struct Hash {
    std::size_t operator()(const Key& key) const;
  };
  struct Generation {
    absl::flat_hash_map<Key, Bytes, Hash> entries;
    std::uint64_t used_bytes = 0;
    std::uint64_t charged_bytes = 0;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    Generation young;
    Generation old;
    std::vector<std::uint16_t> asked;  // Some bits of the latest key that each slot stands for.
  };

  void add(Shard& shard, std::unique_lock<std::mutex> lock, const Key& key, Bytes bytes);

  const std::shared_ptr<BlockCache> cache_;
  const std::uint64_t cache_one_in_;
  std::array<Shard, 16> shards_;
};

}  // namespace th::rows
