#pragma once

#include <absl/container/inlined_vector.h>

#include "sandbox/columns.h"
#include "shard/sums/top_extract.h"
#include "shard/sums/top_slots.h"

namespace th::sums {

inline auto beyond_64_bits() { return fail(Code::budget, "overflow", "a stored sum is beyond 64 bits"); }

// The slot of each code of a block's strings, for one pass that meets them again and again. One thread.
struct KnownSlots {
  std::uint64_t edition = 0;                        // See EmittedTexts.
  std::vector<std::vector<std::uint32_t>> by_code;  // For each top of one layout.
};

// The rows of a group, as PlacedRows gave them, in the fewest bytes.
struct PlacedColumn {
  std::vector<std::uint16_t> cells;
  std::vector<std::int32_t> narrow_values;  // One of these two is empty.
  std::vector<std::int64_t> values;
};
using PlacedColumns = absl::InlinedVector<PlacedColumn, 1>;

// The cell that each row of a chunk adds to in each measure of a function's tops, and what it adds. Finding those takes
// five times as long as adding them, so a pass for many filters finds them once. One thread.
class PlacedRows {
 public:
  // The layout outlives it.
  explicit PlacedRows(const TopLayout& layout);

  // False unless each of these rows has one entry in each top, with one value for each measure, and no sum over some of
  // the rows of all chunks so far can overflow.
  bool set(const Emitted& emitted, std::uint32_t rows);
  // In its WatchList, by row.
  std::span<const std::uint32_t> slots(std::size_t top) const { return slots_[top]; }
  // Appends so many rows to the wide values of a column for each measure. The layout's cells fit.
  void append_to(PlacedColumns& columns, std::uint32_t rows) const;

 private:
  friend class TopCells;

  struct Column {
    std::array<std::uint32_t, Emitted::kMostRows> cells;
    std::array<std::int64_t, Emitted::kMostRows> values;
  };

  const TopLayout& layout_;
  KnownSlots known_;
  std::vector<std::array<std::uint32_t, Emitted::kMostRows>> slots_;
  std::vector<Column> columns_;
  Int128 magnitude_ = 0;
};

// What some rows add to the tops of a function: exact sums for the watched keys, and for each bucket the positive
// scores of the other keys. All of it adds and subtracts in any order. One thread.
//
// A `sign` is 1 or -1. After an error, such as a sum beyond 64 bits, the cells are of no use until clear().
class TopCells {
 public:
  // The layout outlives it.
  explicit TopCells(const TopLayout& layout) : layout_(&layout), cells_(layout.cells()) {}

  // Takes the layout's tallies, and ignores the others. The extract gets them too.
  Result<> add(const Emitted& emitted, int sign, KnownSlots* known = nullptr, TopExtract* extract = nullptr);
  // For cells that get no other rows than those of this object.
  void add(const PlacedRows& placed, std::span<const std::uint32_t> rows);
  // The rows of a run, or only those of its mask's set bits. That may be null.
  Result<> add(const PlacedColumn& placed, rows::Run run, const std::uint64_t* mask, int sign);
  Result<> add(const TopCells& other);
  // The record is untrusted, and anything may follow it.
  Result<> add(std::string_view record, int sign);
  void clear();

  // Raises their buckets to multiples of a unit in which their total fits two bytes, as a fine record then stores it.
  // They have one layout, and are upper bounds from then on.
  static Result<> round_up_buckets(std::span<TopCells* const> members);

  // Appends a record. A `fine` one is exact, and any other has its buckets in floating bytes. Not for cells that have
  // taken such a record: theirs are upper bounds, which cannot be subtracted again.
  void write(Bytes& out, bool fine) const;
  // A record of any cells that is only ever added. Its buckets grow by up to a sixteenth, unless they are as another
  // such record has left them.
  Bytes packed() const;

  // See TopLayout::Top.
  std::span<const std::int64_t> cells() const { return cells_; }
  // Of the top with this number. It fails if a bucket is negative. A few emitted rows later, it reads few cells again.
  Result<std::int64_t> highest_bucket(std::size_t top) const;
  std::uint64_t size_bytes() const { return sizeof *this + std::span(cells_).size_bytes(); }

 private:
  // No bucket of a top has more than `sum`, which is what this cell had.
  struct Highest {
    std::size_t cell = 0;
    std::int64_t sum = 0;
  };

  void append_runs(Bytes& out, bool fine) const;

  const TopLayout* layout_;
  std::vector<std::int64_t> cells_;
  mutable absl::InlinedVector<Highest, 1> highest_;  // By top, or empty.
  bool is_rounded_ = false;
};

}  // namespace th::sums
