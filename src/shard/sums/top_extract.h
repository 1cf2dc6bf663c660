#pragma once

#include <absl/functional/function_ref.h>

#include "base/limits.h"
#include "rows/column/packed.h"
#include "sandbox/columns.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// The key and values of each entry that some rows add to a function's tops. A block keeps them under a filter that
// passes few of its rows. A top that its buckets do not prove then reads these, and not a hundred times as many rows.
// One thread.
class TopExtract {
 public:
  // Whether it pays for a block in which so many rows pass a filter. Buckets fail only for windows with few rows in the
  // whole cluster, which are the shorter the more partitions it has.
  static bool is_wanted(std::uint64_t matched_rows, std::uint64_t block_rows, std::uint32_t partitions,
                        const Limits& limits);

  // The layout outlives it.
  explicit TopExtract(const TopLayout& layout) : layout_(&layout), tops_(layout.tops().size()) {}

  // After TopCells::add() has taken it.
  void add(const Emitted& emitted);
  // Null stands for rows that have no extract.
  void add(const TopExtract* more);

  // The extract of a block, from those of its steps. It is empty if they were too large, or lack some rows.
  static Bytes write(std::span<const TopExtract* const> steps);
  // Gives `use` each top's entries of these steps, as rows of a tally whose keys repeat. The bytes are untrusted.
  using Use = absl::FunctionRef<Result<>(std::size_t top, const abi::TallyView& entries, rows::Run rows)>;
  static Result<> read(const TopLayout& layout, std::string_view bytes, rows::Run steps, Use use);

 private:
  struct Entries {
    std::vector<std::int64_t> keys;  // Or the sizes of byte keys.
    Bytes key_bytes;
    std::vector<std::int64_t> values;  // Entry by entry.
  };

  bool add(const TopLayout::Top& top, const Emitted& emitted, Entries& entries);

  const TopLayout* layout_;
  std::vector<Entries> tops_;  // Empty once it has given up.
  std::size_t size_bytes_ = 0;
};

}  // namespace th::sums
