#pragma once

#include <absl/functional/function_ref.h>

#include "rows/scan/row_selector.h"
#include "shard/tree/keepable.h"
#include "shard/tree/moment.h"

namespace th::slices {

// Rows of any partitions, sorted by one column, its *axis*. The rows between two values of the axis are then one run.
// Those with a null there are left out. Immutable.
class Sheet final : public Keepable {
 public:
  // Sorting a row into a sheet costs as much as reading this many.
  static constexpr double kCostOfSorting = 8;

  // `columns` are ascending, and include the axis. Both give null if a column is lacking or cannot be read.

  // By order. Null also if there are more rows.
  static std::unique_ptr<const Sheet> of_moment(const Moment& moment, rows::Range orders,
                                                std::span<const std::uint32_t> columns, double most_rows,
                                                std::uint64_t serial);
  // Null also if the axis has too many strings to give them shared codes.
  static std::unique_ptr<const Sheet> of_stretches(const std::shared_ptr<const rows::Shape>& shape,
                                                   std::span<const rows::Stretch> stretches,
                                                   std::span<const std::uint32_t> columns, std::uint32_t axis,
                                                   std::uint64_t serial);
  // The same for a run of another sheet.
  static std::unique_ptr<const Sheet> of_run(const std::shared_ptr<const rows::Shape>& shape,
                                             const std::shared_ptr<const Sheet>& from, rows::Run run,
                                             std::uint32_t axis, std::uint64_t serial);

  static rows::Stretch stretch(const std::shared_ptr<const Sheet>& sheet, rows::Run run) {
    return {{sheet, &sheet->views_}, run};
  }

  std::uint64_t serial() const { return serial_; }
  std::uint32_t rows() const { return rows_; }
  std::uint32_t axis() const { return axis_; }
  std::span<const std::uint32_t> columns() const { return positions_; }
  bool has(std::span<const std::uint32_t> columns) const { return std::ranges::includes(positions_, columns); }
  // The rows with these values on the axis.
  rows::Run run_of(rows::Range values) const;
  // Those of these rows that have these values in another column, along which they ascend within `bounds`. Rows with
  // one value on the axis keep the order of their source.
  rows::Run narrow(rows::Run run, std::uint32_t column, rows::Range bounds, rows::Range values) const;
  // Hints to the CPU, ahead of run_of() from this value and of reading there. Each of the depths reads what the one
  // before has fetched.
  static constexpr int kDepths = 3;
  void prefetch(std::int64_t value, int depth) const;
  // The rows with the same value there as this one.
  rows::Run run_like(std::uint32_t row) const { return run_of({value_at(row), value_at(row)}); }
  std::uint64_t size_bytes() const override;

 private:
  // `open_next` opens one source after another, and is false once there is none.
  static std::unique_ptr<const Sheet> make(const std::shared_ptr<const rows::Shape>& shape,
                                           absl::FunctionRef<bool(rows::RowSelector&)> open_next,
                                           std::span<const std::uint32_t> columns, std::uint32_t axis, double most_rows,
                                           std::uint64_t serial);
  std::vector<std::uint32_t> lay_out(std::span<const std::int64_t> along);
  std::span<const std::int64_t> fences_near(std::int64_t value) const;
  rows::Run rows_near(std::int64_t value) const;
  std::uint32_t rows_below(std::int64_t value) const;
  std::int64_t value_at(std::uint32_t row) const { return views_[axis_].values[row]; }

  std::uint64_t serial_ = 0;
  std::uint32_t axis_ = 0;
  std::uint32_t rows_ = 0;
  rows::Range values_;                    // Of the axis.
  std::vector<std::int64_t> fences_;      // The axis at even steps, so that a search stays within a few cache lines.
  std::vector<std::int64_t> far_fences_;  // Likewise, of those.
  std::vector<rows::ColumnView> views_;   // By position in the table.
  std::vector<std::uint32_t> positions_;
  std::vector<rows::OwnedColumn> columns_;
};

}  // namespace th::slices
