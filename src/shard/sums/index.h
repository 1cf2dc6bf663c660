#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "shard/sums/series.h"

namespace th::sums {

// A block, a stretch or the crown, with the series that it has.
struct Node {
  // Null unless a making has been tried.
  const Series* find(std::uint64_t family) const {
    std::size_t& place = last_place();
    if (place >= series.size() || series[place].family != family)
      place = std::ranges::lower_bound(series, family, {}, &Series::family) - series.begin();
    return place < series.size() && series[place].family == family ? &series[place] : nullptr;
  }
  // A hint to the CPU, for the family that this thread has last found.
  void prefetch_series() const {
    if (last_place() < series.size()) rows::prefetch(&series[last_place()], sizeof(Series));
  }
  // Null unless it can be read.
  const Series* usable(std::uint64_t family) const {
    const Series* const found = find(family);
    return found != nullptr && found->is_usable() ? found : nullptr;
  }

  // Nearly all nodes have the same families, and a search would miss the CPU's cache five times.
  static std::size_t& last_place() {
    thread_local std::size_t place = 0;
    return place;
  }

  std::uint64_t name = 0;              // A block's checksum, or a hash of the members' names.
  std::vector<std::uint64_t> members;  // Empty in a block.
  std::vector<Series> series;          // By family.
};

// The nodes of one table of one replica. Whatever it holds is true of the blocks that it names, so it serves any
// version. Immutable once it is shared.
struct Index {
  using Nodes = absl::btree_map<std::uint64_t, std::shared_ptr<const Node>>;
  enum class Level : std::uint8_t { block, stretch, crown };

  // Null if there is none.
  const Node* find(Level level, std::uint64_t name) const;
  Nodes& at(Level level) { return levels[std::to_underlying(level)]; }
  const Nodes& at(Level level) const { return levels[std::to_underlying(level)]; }
  // The first of those that put() would replace above the blocks, or null.
  const Node* rival(Level level, std::span<const std::uint64_t> members) const;
  // It replaces the node of that name, and all others of its level that share a member with it.
  void put(Level level, Node node);
  // The files on the disk, by number.
  absl::btree_map<std::uint64_t, const SumsFile*> files() const;

  // Without the series that are in memory or could not be made.
  Bytes encode() const;
  // The bytes are untrusted. `file_of` gives null for a file that is gone.
  using FileOf = absl::FunctionRef<std::shared_ptr<const SumsFile>(std::uint64_t number, std::uint64_t size_bytes)>;
  static Result<Index> decode(std::string_view bytes, FileOf file_of);

  std::array<Nodes, 3> levels;
  absl::btree_set<std::uint64_t> complete;  // The families that have once been made for all nodes.
  absl::btree_set<std::uint64_t> large;     // Those that have too many keys for usual series. See LargeSums.
  absl::btree_set<std::uint64_t> coarse;    // Those that were coarse at the last step. It is not stored.
};

}  // namespace th::sums
