#pragma once

#include "shard/sums/changes.h"
#include "shard/sums/index.h"

namespace th::sums {

// A node as one version of the table sees it. One that the version lacks has no orders and no members.
struct Part {
  // What a plan needs of a member that it passes over or takes whole, in a quarter of the cache lines.
  struct Outline {
    rows::Range orders;
    std::uint32_t rows = 0;
    bool is_whole = false;
    bool is_clean = false;
  };

  const Node* node = nullptr;          // Null for a block that the index lacks.
  const rows::Block* block = nullptr;  // Null above the blocks.
  const rows::RowSet* dead = nullptr;
  std::vector<Part> members;
  std::vector<Outline> outlines;  // Of those.
  rows::Range orders;
  std::uint64_t rows = 0;
  std::uint32_t segment = 0;    // Of a block, in the layout.
  std::uint32_t first_row = 0;  // Of a block. Those before it have expired.
  Index::Level level = Index::Level::block;
  bool is_tiny = false;     // Too small for sums.
  bool is_scanned = false;  // Its dead rows are not in Cover::removed, so no sums of it may be used.
  bool is_whole = false;    // The version has all that its series count, but for the rows of Cover::removed.
  bool is_clean = false;    // It has no dead row either.
};

// An index, matched to one layout of its table. Each block of the layout is in it once. Immutable.
struct Cover {
  // `earlier` may be null. It spares the matching if only dead rows differ, as they do after a correction.
  Cover(std::shared_ptr<const Index> known, const std::shared_ptr<const rows::Layout>& blocks,
        std::shared_ptr<const Delta> changes, const Cover* earlier = nullptr);

  std::shared_ptr<const Index> index;
  std::weak_ptr<const rows::Layout> layout;  // Whoever uses the parts holds it. A purge waits until nobody does.
  std::shared_ptr<const Delta> delta;
  std::uint64_t blocks_hash;  // Of the layout.
  std::vector<Part> parts;
  std::vector<Part> removed;  // The copies of dead rows.
};

}  // namespace th::sums
