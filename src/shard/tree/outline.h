#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <mutex>

#include "rows/version/table_version.h"
#include "shard/tree/sizes.h"

namespace th::slices {

using rows::Range;

// The dead rows of a part, ascending. Those of a group are numbered on from child to child. Null if they are too many
// to be worth subtracting.
using DeadList = std::shared_ptr<const std::vector<std::uint32_t>>;

// The shape of the tree over one layout's blocks, which is the same for all families. Immutable.
//
// The blocks are in the sequence of their first orders, and each has a hash. A group ends with every part whose hash is
// below those of both its neighbours, and takes that hash to the next level. So groups have at least two children and
// three on average, and a block that comes or goes changes only those near it. If the blocks a to g have the hashes 5,
// 2, 7, 6, 1, 4 and 3, the roots are (a b), (c d e), f and g.
class Outline {
 public:
  struct Part {
    bool is_block() const { return children.empty(); }
    // Or lies inside one. See Grain.
    bool is_atom(double grain_rows) const { return is_block() || static_cast<double>(rows) <= grain_rows; }

    std::uint64_t name = 0;   // A hash of its blocks.
    std::uint64_t stamp = 0;  // A hash of their dead rows.
    Range orders;
    std::uint64_t rows = 0;  // Dead ones too.
    absl::InlinedVector<std::uint32_t, 6> children;
    std::optional<std::uint32_t> parent;
    std::uint32_t level = 0;    // One more than that of its children.
    std::uint32_t segment = 0;  // Of a block.
    bool is_sliced = true;      // A small block is not, if it is likely to be merged soon.
    DeadList dead;
  };

  // Each block that overlaps the window is in exactly one of these.
  struct Cover {
    absl::InlinedVector<const Part*, 24> inside;  // The largest parts that lie wholly inside, the newest first.
    absl::InlinedVector<const Part*, 8> cut;      // The atoms that reach outside, and blocks too small for a slice.
  };

  // `earlier` is null, or spares listing the dead rows that have not changed.
  Outline(const std::shared_ptr<const rows::Layout>& layout, const Sizes& sizes, const Outline* earlier);

  bool is_of(const std::shared_ptr<const rows::Layout>& layout) const {
    return !layout_.owner_before(layout) && !layout.owner_before(layout_);
  }
  bool is_past() const { return layout_.expired(); }

  // The blocks in the order of the layout, and then the groups.
  std::span<const Part> parts() const { return parts_; }
  Cover cover(Range window, double grain_rows = 0) const;
  // In the sequence in which its rows are numbered.
  absl::InlinedVector<const Part*, 16> blocks_of(const Part& part) const;
  // Of each leaf of the block but its last. Zero if it is no larger than one. In a very large partition, a block stands
  // in for its leaves, and this is all its rows.
  std::uint32_t leaf_rows(const Part& block) const;
  // At most 64, and none in those two cases.
  absl::InlinedVector<rows::Run, 8> leaves(const Part& block) const;

 private:
  using Earlier = absl::flat_hash_map<const rows::RowSet*, const Part*>;  // Blocks by their dead rows.

  void add_block(const rows::Segment& segment, const Earlier& earlier);
  void add_groups(std::vector<std::uint32_t> level);
  std::uint32_t add_group(std::span<const std::uint32_t> children);
  void cover(const Part& part, Range window, double grain_rows, Cover& found) const;

  std::weak_ptr<const rows::Layout> layout_;
  std::uint32_t leaf_rows_;
  std::uint32_t most_leaves_;
  std::vector<Part> parts_;
  std::vector<rows::DeadRows> dead_;  // By block.
  std::vector<std::uint32_t> roots_;
};

// The latest few outlines of each table in each partition. Safe from any thread.
class Outlines {
 public:
  std::shared_ptr<const Outline> of(PartitionId partition, const std::shared_ptr<const rows::Layout>& layout,
                                    const Sizes& sizes);
  void drop_past();

 private:
  std::mutex mutex_;
  std::map<std::pair<TableId, PartitionId>, std::vector<std::shared_ptr<const Outline>>> latest_;
};

// A run of rows as whole steps, and what is left before and after them. The last step of all may be short.
struct Steps {
  Steps(rows::Run run, std::uint32_t step_rows, std::uint32_t all_rows);

  rows::Run before;  // All of the run, if no step fits.
  rows::Run whole;
  rows::Run after;
};

}  // namespace th::slices
