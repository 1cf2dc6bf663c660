#pragma once

#include "rows/block/block_reader.h"
#include "rows/column/scan_spec.h"
#include "rows/version/table_version.h"
#include "sandbox/columns.h"

namespace th {

// One block while its sums are made. Each column is decoded once, however many families need it. Nothing goes into
// the row cache. One thread.
class BlockRows {
 public:
  // Both outlive it. The shape is the table's, which may have more columns than the block's.
  // The edition tells the codes of its strings from those of other blocks that go into the same sink.
  BlockRows(const rows::Segment& segment, const rows::Shape& shape, std::uint64_t edition);

  const rows::Shape& shape() const { return shape_; }
  std::uint32_t rows() const { return segment_.rows; }
  std::uint64_t edition() const { return edition_; }
  // It lasts as long as this.
  Result<const rows::ColumnView*> column(ColumnId id);
  // Each function will get only a few of the rows. So Portions decodes no others of a column of numbers.
  void expect_few() { expects_few_ = true; }
  bool expects_few() const { return expects_few_; }
  // Those ascending rows of the column, or nothing if it is better taken whole.
  Result<std::optional<rows::OwnedColumn>> picked(ColumnId id, std::span<const std::uint32_t> rows);
  // A bit for each row, which is set if it is live and passes.
  Result<std::vector<std::uint64_t>> mask_of(const std::vector<BoundFilter>& filters);
  // The rows of a mask, ascending.
  std::vector<std::uint32_t> list(std::span<const std::uint64_t> mask) const;
  // The live rows that pass and are not `taken`, ascending. That is empty or a mask, and becomes that of all who pass.
  Result<std::vector<std::uint32_t>> select(const std::vector<BoundFilter>& filters, std::vector<std::uint64_t>& taken);
  // Enough for a column of strings that was decoded. It stays the same while the SharedDictionary grows.
  std::uint32_t shared_codes(ColumnId id);

 private:
  const rows::Segment& segment_;
  const rows::Shape& shape_;
  const std::uint64_t edition_;
  rows::BlockReader reader_;
  std::map<ColumnId, rows::OwnedColumn> columns_;
  std::map<ColumnId, std::uint32_t> shared_codes_;
  bool expects_few_ = false;
  // As they are stored. Each lies in its reader.
  std::map<ColumnId, std::pair<rows::BlockReader, std::string_view>> stored_;
};

// Gives a `row` function some rows of a block, in *portions*. One thread.
class Portions final : public ColumnSource {
 public:
  using Portion = std::span<const std::uint32_t>;

  // `ended` is called for each portion in turn, once all that it emitted has been added.
  Portions(std::span<const Portion> portions, absl::FunctionRef<Result<>(std::uint32_t rows)> ended)
      : portions_(portions), ended_(ended) {}
  // All of a block's rows, as one.
  Portions(std::uint32_t rows, absl::FunctionRef<Result<>(std::uint32_t rows)> ended) : ended_(ended), rest_{0, rows} {}
  Result<> open(BlockRows& block, const ScanSpec& input);

  Result<bool> next_partition() override { return !std::exchange(opened_, true); }
  Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) override;

 private:
  struct Output {
    const rows::ColumnView* view;
    ColumnType type;
    std::uint8_t width = 8;  // Of what is copied.
    const Column* narrowed = nullptr;
    std::unique_ptr<const rows::OwnedColumn> picked;  // If set, the view has only the portions' rows.
    CellColumn cells;
    rows::Buffer values;
    rows::Buffer nulls;
    // For strings that are too many for the codes of a chunk: those of the chunk's rows.
    std::vector<std::uint32_t> bounds;
    std::string text;
  };

  static void finish(Output& output, std::uint32_t rows);

  std::span<const Portion> portions_;
  absl::FunctionRef<Result<>(std::uint32_t)> ended_;
  rows::Run rest_;  // Of all rows.
  std::vector<Output> outputs_;
  bool opened_ = false;
  std::size_t portion_ = 0;
  std::uint32_t given_ = 0;  // Of its rows.
  std::uint32_t all_given_ = 0;
};

}  // namespace th
