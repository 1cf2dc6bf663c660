#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "rows/block/block_reader.h"
#include "rows/column/row_batch.h"

namespace th::rows {

// Looks for primary keys in one block, and reads only the strips that may hold them. It leaves no rows in the cache, so
// sending a file again pushes nothing out. The block outlives it. One thread.
class BlockSearch {
 public:
  using Key = std::span<const Value>;  // A row, of which only the primary key counts.

  explicit BlockSearch(const Block& block);

  BlockReader& reader() { return reader_; }

  // Both plan a search: for one key in some rows of one strip, or for keys in each strip whose ranges allow one of
  // them. Keys are named by their rows in the batch. The second returns the rows that it planned for the first key.
  void plan_rows(const RowBatch& batch, std::uint32_t key, Run rows);
  Result<std::uint32_t> plan_strips(const RowBatch& batch, std::span<const std::uint32_t> keys);
  // Visits each of the planned rows that has a planned key, and perhaps others, but may leave out the keys that are no
  // longer `sought`. It starts with the last strip: of those whose range allows an ascending key, the earlier ones
  // mostly do so for the sake of a late row.
  Result<> find(absl::FunctionRef<bool(std::uint32_t)> sought, absl::FunctionRef<Result<>(std::uint32_t, Key)> visit);

  // A string stays valid until the next call for its column. Ascending rows cost least.
  Result<Value> cell(std::uint32_t row, std::uint32_t position, ColumnType type);

 private:
  struct OpenStrip {
    std::optional<std::uint32_t> index;
    std::optional<OwnedColumn> rows;  // Nothing if only one row of it has been asked for,
    ColumnValues lone_row;            // which is this.
  };
  struct Token {
    std::int64_t value = 0;  // Of the lead column.
    std::uint32_t key = 0;
  };
  struct Probe {
    Run rows;
    Run tokens;  // In `tokens_`, where they ascend.
  };

  // Adds the rows whose lead column has one of the tokens. `column` starts at the block's row `first`.
  void match(const Probe& probe, const ColumnView& column, std::uint32_t first, std::vector<std::uint32_t>& rows) const;
  Result<const ColumnView*> strip_at(std::uint32_t position, std::uint32_t index);
  // Of rank_of(), by strip.
  Result<std::shared_ptr<const std::vector<Range>>> ranks_of(std::uint32_t position);

  const Block& block_;
  BlockReader reader_;
  const std::uint32_t lead_;  // The column of the primary key that is compared first.
  std::vector<Token> tokens_;
  std::vector<Probe> probes_;
  absl::node_hash_map<std::uint32_t, OpenStrip> open_;  // By position.
};

}  // namespace th::rows
