#pragma once

#include "rows/block/block_search.h"
#include "rows/column/row_batch.h"
#include "rows/index/locators.h"

namespace th::rows {

// Where a live row is stored.
struct Place {
  static constexpr std::uint32_t kMemory = ~0U;
  std::uint32_t segment = kMemory;
  std::uint32_t row = 0;
  auto operator<=>(const Place&) const = default;
};

// What is known of one row of a batch.
struct Match {
  std::uint64_t hash = 0;       // Its hash_key().
  std::uint32_t first = 0;      // The first row of the batch with this primary key. The rest is set for that row only.
  std::optional<Place> stored;  // The stored row with this primary key.
  std::optional<bool> equal;    // Whether that has the same values, if they have been compared.
};

// With `values`, a row is compared with the stored one if that is in a file which the search has open anyway.
enum class Comparing : std::uint8_t { keys, values };

// Looks up the primary keys of a batch. Blocks that are in a locator are asked all at once. Of the others, most are
// ruled out by the ranges of their keys or by their filter, and of the rest it reads the strips that may hold a key.
// For the thread that appends to the table.
Result<std::vector<Match>> find_rows(const TableVersion& version, Locators& locators, const RowBatch& batch,
                                     Comparing comparing = Comparing::keys);

// Reads stored rows, at least cost if their places ascend. Strings stay valid until the next call.
class RowReader {
 public:
  explicit RowReader(const TableVersion& version) : version_(version) {}
  // Valid until another segment is read.
  BlockSearch& open(std::uint32_t segment);
  Result<Value> cell(Place place, std::uint32_t position);
  // Whether the stored row has these values outside its primary key.
  Result<bool> equals(Place place, std::span<const Value> row);

 private:
  const TableVersion& version_;
  std::uint32_t open_segment_ = Place::kMemory;
  std::optional<BlockSearch> block_;
  std::uint32_t differed_ = 0;  // The rows of one write mostly change the same column, so comparing starts there.
};

}  // namespace th::rows
