#pragma once

#include <absl/container/node_hash_map.h>

#include <mutex>

#include "base/limits.h"
#include "shard/sums/series.h"
#include "shard/timeline/sheet.h"

namespace th::recent {

using timeline::Sheet;

// Every size in rows that the copy of recent rows goes by. The comments give those at the default Limits::block_rows.
struct Sizes {
  static constexpr std::uint32_t kFanOut = 4;
  static constexpr std::uint32_t kUsualStep = 128;

  explicit Sizes(const Limits& limits)
      : layer(limits.block_rows), most_rows(static_cast<double>(limits.partial_cache_bytes) / 512) {}

  std::uint32_t layer;                              // 131,072: a full one.
  std::uint32_t leaf = std::max(layer / 64, 2U);    // 2,048: the fewest that are sorted by another column.
  std::uint32_t fold = std::max(layer / 512, 2U);   // 256 changes are taken from the log into a layer.
  std::uint32_t step = std::max(layer / 1024, 1U);  // 128: the shortest of a series.
  double most_rows;  // 2.6 million. With all its sorted parts a row takes 100 to 200 bytes.
};

// Some recent rows in their order, and what orders have kept wanting of them: parts that are sorted by another column,
// and series of prefix sums. The rows never change. Safe from any thread.
class Layer {
 public:
  // A run of the rows, sorted by a column.
  struct Part {
    std::uint32_t axis = 0;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };
  template <class Made>
  struct Wished {
    const Made* found = nullptr;  // It lasts as long as the layer.
    bool is_to_be_made = false;   // The caller is the one to make it, and owes a put().
  };

  Layer(Sheet::Shared by_order, Instant now)
      : used(now), rows_(std::move(by_order)), size_bytes_(rows_->size_bytes()) {}

  const Sheet::Shared& rows() const { return rows_; }
  // Each counts a wish if it finds nothing. The caller is chosen only if it `may_make`.
  Wished<Sheet::Shared> sheet(Part part, bool may_make);
  Wished<sums::Series> series(Part part, std::uint64_t family, bool may_make);
  // These give null for a null sheet or an error. Nobody tries again, unless the error was only the caller's.
  const Sheet::Shared* put(Part part, Sheet::Shared sheet);
  const sums::Series* put(Part part, std::uint64_t family, Result<sums::Series> series);
  std::uint64_t size_bytes() const { return size_bytes_; }

  std::atomic<Instant> used;

 private:
  using Key = std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, std::optional<std::uint64_t>>;
  struct Slot {
    Sheet::Shared sheet;
    sums::Series series;
    std::uint32_t wishes = 0;  // It stays at the highest once a maker is chosen.
  };

  static Key key_of(Part part, std::optional<std::uint64_t> family = {}) {
    return {part.axis, part.begin, part.end, family};
  }
  Slot* slot_of(const Key& key);

  const Sheet::Shared rows_;
  std::atomic<std::uint64_t> size_bytes_;
  std::mutex mutex_;
  absl::node_hash_map<Key, Slot> slots_;
};

}  // namespace th::recent
