#pragma once

#include <absl/functional/function_ref.h>

#include "rows/scan/row_selector.h"
#include "shard/timeline/moment.h"

namespace th::timeline {

// Rows of any partitions, sorted by one column, its *axis*. The rows between two values of the axis are then one run.
// Those with a null there are left out. Immutable.
class Sheet {
 public:
  using Shared = std::shared_ptr<const Sheet>;
  using ShapePtr = std::shared_ptr<const rows::Shape>;

  // `columns` are positions, ascending, and include the axis. All give null if a column is lacking or cannot be read.

  // By order. Null also if there are more rows.
  static Shared of_moment(const Moment& moment, rows::Range orders, std::span<const std::uint32_t> columns,
                          double most_rows);
  // The same for one version, without waiting for the disk: null also if it would have to.
  static Shared of_version(const rows::TableVersion& version, rows::Range orders,
                           std::span<const std::uint32_t> columns, std::uint32_t most_rows);
  // Null also if the axis has too many strings to give them shared codes.
  static Shared of_stretches(const ShapePtr& shape, std::span<const rows::Stretch> stretches,
                             std::span<const std::uint32_t> columns, std::uint32_t axis);
  // The same for a run of another sheet. Rows with one value on the axis keep their order.
  static Shared of_run(const ShapePtr& shape, const Shared& from, rows::Run run, std::uint32_t axis);

  static rows::Stretch stretch(const Shared& sheet, rows::Run run) { return {{sheet, &sheet->views_}, run}; }

  std::uint32_t rows() const { return rows_; }
  rows::Range values() const { return values_; }
  std::int64_t value_at(std::uint32_t row) const { return views_[axis_].values[row]; }
  // The rows with these values on the axis.
  rows::Run run_of(rows::Range values) const;
  // Those of these rows that have these values in another column, along which they ascend within `bounds`.
  rows::Run narrow(rows::Run run, std::uint32_t column, rows::Range bounds, rows::Range values) const;
  std::uint64_t size_bytes() const;

 private:
  // `open_next` opens one source after another, and is false once there is none.
  static Shared make(const ShapePtr& shape, absl::FunctionRef<bool(rows::RowSelector&)> open_next,
                     std::span<const std::uint32_t> columns, std::uint32_t axis, double most_rows);
  std::vector<std::uint32_t> lay_out(std::span<const std::int64_t> along);
  std::uint32_t rows_below(std::int64_t value) const;

  std::uint32_t axis_ = 0;
  std::uint32_t rows_ = 0;
  rows::Range values_;                    // Of the axis.
  std::vector<std::int64_t> fences_;      // The axis at even steps, so that a search stays within a few cache lines.
  std::vector<std::int64_t> far_fences_;  // Likewise, of those.
  std::vector<rows::ColumnView> views_;   // By position in the table.
  std::vector<std::uint32_t> positions_;
  std::vector<rows::OwnedColumn> columns_;
};

}  // namespace th::timeline
