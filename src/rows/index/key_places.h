#pragma once

#include "rows/index/key_cover.h"

namespace th::rows {

// Finds ascending rows of a key file in its blocks.
class PartWalk {
 public:
  struct Found {
    std::size_t part = 0;
    std::uint32_t row = 0;  // In its block.
  };

  PartWalk(const Layout& layout, std::span<const KeyedPart> parts) : layout_(layout), parts_(parts) {}

  // Nothing if the row is dead or has gone.
  std::optional<Found> find_live(std::int64_t row) {
    while (at_ < parts_.size() && parts_[at_].rows.end <= row) ++at_;
    if (at_ == parts_.size() || row < parts_[at_].rows.begin || parts_[at_].drops(row)) return std::nullopt;
    const Found found{at_, parts_[at_].to_block(row)};
    return is_dead(layout_.segments[parts_[at_].segment].dead, found.row) ? std::nullopt : std::optional(found);
  }

 private:
  const Layout& layout_;
  std::span<const KeyedPart> parts_;
  std::size_t at_ = 0;
};

struct SegmentRows {
  std::uint32_t segment = 0;
  std::vector<std::uint32_t> rows;  // Ascending.
};

// The live rows of some sorted keys, which have these tokens, in each of the file's blocks that overlaps the window and
// has any.
Result<std::vector<SegmentRows>> find_in_key_file(const Layout& layout, const KeyCover::Entry& entry,
                                                  const abi::Values& keys, std::span<const std::int64_t> tokens,
                                                  Range window);

struct KeyPlaces {
  std::vector<SegmentRows> found;  // Ascending.
  std::vector<bool> searched;      // By segment.
};

// The live rows of some partition keys, in any order, as far as the table's key files tell. Once it has `enough` of
// them, it searches no further file.
KeyPlaces find_in_key_files(const TableVersion& version, abi::Values keys, std::size_t enough);

}  // namespace th::rows
