#pragma once

// The layout of a block file (docs/internals/formats/blocks.md): a head, the columns, and a filter of primary keys.

#include <vector>

#include "rows/column/column.h"
#include "rows/column/shape.h"

namespace th::rows {

inline constexpr std::uint32_t kMaxBlockRows = 1U << 20;

// What a partition knows of a block without reading it.
struct BlockSummary {
  std::uint32_t rows = 0;
  std::uint32_t columns = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t sum = 0;  // Of the whole file.
  std::uint32_t head_bytes = 0;
  std::uint64_t head_sum = 0;
  std::uint32_t filter_lines = 0;  // Small blocks have none.
  Range order;                     // Of the order column; Range::all() without one.
  std::uint64_t text_bytes = 0;    // Of its strings before compression, or more.
  std::vector<Range> key_ranks;    // Of rank_of(), for each column of Shape::primary_key.
  Since<3, std::uint32_t> holes;   // When it was made. It may hold values of the columns that were dropped later.
};

// Where one column is.
struct Section {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t sum = 0;
};

// Whether the summary, which came from a disk or a peer, could be that of a block of this table.
bool plausible(const BlockSummary& summary, const Shape& shape);
// Whether the block was made before one of its columns was dropped.
bool has_dropped_values(const BlockSummary& summary, const Shape& shape);
// One section for each column, all inside the file.
Result<std::vector<Section>> parse_head(std::string_view head, const BlockSummary& summary);

struct BlockImage {
  BlockSummary summary;
  Bytes bytes;
};

// Takes each column of the shape in turn. The rows, at least one, are already sorted by the order column.
class BlockWriter {
 public:
  BlockWriter(const Shape& shape, std::uint32_t rows);
  void add(const ColumnValues& column);
  BlockImage finish() &&;

 private:
  void add_key(const ColumnValues& column);

  const Shape& shape_;
  BlockSummary summary_;
  std::vector<Section> sections_;
  std::vector<std::uint64_t> key_hashes_;
  Bytes body_;
};

}  // namespace th::rows
