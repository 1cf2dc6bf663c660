#pragma once

#include "rows/column/search.h"
#include "rows/scan/row_selector.h"

namespace th::rows {

// Asks the CPU for the memory that a RowSelector is about to need for all keys of several partitions. Opening one
// partition follows a chain of some twenty pointers and probes, each a cache miss that waits for the one before. This
// walks the chains of all the partitions in step, one link at a time, so that their misses overlap. It loads nothing
// into the row cache and has no effect on any result. One thread.
class Prefetcher {
 public:
  using Target = const TableVersion*;

  // The selector outlives the prefetcher.
  explicit Prefetcher(const RowSelector& selector) : selector_(selector) {}

  void run(std::span<const Target> targets);

 private:
  struct Visit {
    const Segment* segment = nullptr;
    std::shared_ptr<CachedBlock> cached;
  };

  // A run of one block, with the search for where the scan starts.
  struct Probe {
    const Visit* visit = nullptr;
    const Packed* sorted = nullptr;  // Null if there is nothing to search for.
    Search search;
    std::uint32_t end = 0;
  };

  void fetch_layouts(std::span<const Target> targets) const;
  void fetch_memory_table(const Target& target) const;
  void list_visits(const Target& target);
  void fetch_cached_blocks();
  void list_probe(const Visit& visit);
  void fetch_guesses();
  void fetch_rows(const Probe& probe) const;

  const RowSelector& selector_;
  std::vector<Visit> visits_;
  std::vector<Probe> probes_;
};

}  // namespace th::rows
