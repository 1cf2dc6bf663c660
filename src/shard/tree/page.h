#pragma once

#include "rows/scan/row_selector.h"
#include "shard/tree/moment.h"

namespace th::slices {

// The rows of one slice in all the members of a moment, sorted by one column, its *axis*. Rows that lie close together
// on the axis are then one run, however many partitions they came from. Immutable.
class Page : public std::enable_shared_from_this<Page> {
 public:
  // `columns` are ascending and include the axis. Null if a member lacks one, cannot be read or has too many rows.
  static std::shared_ptr<const Page> make(const Moment& moment, rows::Range orders,
                                          std::span<const std::uint32_t> columns, std::uint32_t axis, double most_rows);

  // Holds all the rows with these values on the axis, and few others.
  rows::Stretch around(rows::Range values) const;
  std::uint32_t rows() const { return rows_; }
  std::uint64_t size_bytes() const;

 private:
  std::vector<rows::OwnedColumn> columns_;
  std::vector<rows::ColumnView> views_;  // By position in the table.
  std::vector<std::int64_t> fences_;     // The axis at even steps, so that a search stays within a few cache lines.
  std::uint32_t rows_ = 0;
};

}  // namespace th::slices
