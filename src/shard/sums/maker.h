#pragma once

#include <map>

#include "rows/version/table_version.h"
#include "shard/sums/family.h"
#include "shard/sums/index.h"
#include "shard/sums/steps.h"

// Makes the series of one node for some families. It blocks, and may run guests. An error is one that may pass, such as
// a lack of memory. A family whose function fails, or whose tallies are too large, just gets no place.
namespace th::sums {

struct Made {
  Bytes bytes;                                                               // Of a SumsFile.
  std::vector<std::pair<std::uint64_t, std::optional<SeriesPlace>>> places;  // For each family,
  std::vector<Digest> slow;          // but for some of these functions, which have just proved slow.
  std::vector<std::uint64_t> large;  // The families that need large series. A stretch has no entry for them.
};

// By family. They are only hints, and have no masks.
using StoredBases = std::map<std::uint64_t, StoredBase>;

// From all of a block's rows, dead ones too. The shape is the table's. The buckets of a series that starts from a
// stored base are rounded up, so it is good only for adding up a stretch.
Result<Made> make_block(const Limits& limits, const rows::Block& block, const rows::Shape& shape,
                        std::span<const Recipe> recipes, const StoredBases& bases = {});

// A stretch or the crown.
struct Above {
  // Null if the member has no series of its own, or one that is damaged.
  const Series* series_of(std::size_t member, std::uint64_t family) const;
  // If the node that it replaces has that member, and usual sums of the family.
  std::optional<std::uint32_t> place_in_replaced(std::size_t member, std::uint64_t family) const;
  // Null unless the layout has it.
  const rows::Segment* block_of(std::size_t member) const;

  std::uint64_t name = 0;
  std::span<const std::uint64_t> names;  // Of the members.
  std::vector<const Node*> members;      // Some may be null.
  std::vector<const Node*> passing;      // Empty, or more series for each. See PassingBlocks.
  // May be null. The members that it shares are taken from its file, in one read of the disk for all of them.
  const Node* replaced = nullptr;
  const rows::Layout* layout = nullptr;  // Of a stretch. It has the blocks.
};

// Each recipe that is_large takes a pass over all the rows of the stretch.
Result<Made> make_above(const Limits& limits, const Above& node, std::span<const Recipe> recipes,
                        rows::OpenFiles& files);

inline Cells cells_for(const abi::Stage& stage, const TopLayout* layout) {
  return {stage, [layout](std::uint32_t tally) { return layout != nullptr && layout->has(tally); }};
}

}  // namespace th::sums
