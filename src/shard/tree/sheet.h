#pragma once

#include <atomic>

#include "rows/scan/row_selector.h"
#include "shard/tree/moment.h"

namespace th::slices {

// The rows of some orders in all the members of a moment, sorted by one column, its *axis*. The rows between two values
// of the axis are then one run, however many partitions they came from. Those with a null there are left out. Its rows
// are immutable, and it is safe from any thread.
class Sheet {
 public:
  // `columns` are ascending and include the axis. Null if a member lacks one, cannot be read or has too many rows, or
  // if the axis has too many strings to give them shared codes.
  static std::unique_ptr<const Sheet> make(const Moment& moment, rows::Range orders,
                                           std::span<const std::uint32_t> columns, std::uint32_t axis, double most_rows,
                                           std::uint64_t serial);

  std::uint64_t serial() const { return serial_; }
  std::uint32_t rows() const { return rows_; }
  bool has(std::span<const std::uint32_t> columns) const { return std::ranges::includes(positions_, columns); }
  const std::vector<rows::ColumnView>& views() const { return views_; }
  // The rows with these values on the axis.
  rows::Run run_of(rows::Range values) const;
  std::uint64_t size_bytes() const;

  // Counts changes that had to be read beside it, and returns how many that makes.
  std::uint64_t count_changes(std::uint64_t rows) const { return read_changes_ += rows; }

 private:
  std::vector<std::uint32_t> positions_;
  std::vector<rows::OwnedColumn> columns_;
  std::vector<rows::ColumnView> views_;  // By position in the table.
  std::vector<std::int64_t> fences_;     // The axis at even steps, so that a search stays within a few cache lines.
  std::uint32_t axis_ = 0;
  std::uint32_t rows_ = 0;
  std::uint64_t serial_ = 0;
  mutable std::atomic<std::uint64_t> read_changes_ = 0;
};

}  // namespace th::slices
