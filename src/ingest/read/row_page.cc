#include "ingest/read/row_page.h"

#include <map>

#include "rows/block/block_reader.h"
#include "rows/column/scan_spec.h"

namespace th {
namespace {

// The loops of two nodes copy each page, and calls wait meanwhile. A full block of a ledger has a little more.
constexpr std::size_t kEnoughBytes = 512_KiB;
// Testing a column of these takes about a millisecond.
constexpr std::uint64_t kEnoughTestedRows = 500'000;
// Of one part. A block with wide rows is cut to fit both.
constexpr std::uint64_t kMostPackedBytes = 4_MiB;
constexpr std::uint64_t kMostUnpackedBytes = 32_MiB;

std::uint32_t rows_at_once(const rows::BlockSummary& block, std::uint32_t columns) {
  const std::uint64_t unpacked_bytes = block.text_bytes + std::uint64_t{block.rows} * columns * sizeof(std::int64_t);
  const std::uint64_t parts = 1 + std::max(block.size_bytes / kMostPackedBytes, unpacked_bytes / kMostUnpackedBytes);
  return static_cast<std::uint32_t>((block.rows + parts - 1) / parts);
}

class PageMaker {
 public:
  PageMaker(const rows::TableVersion& table, std::uint32_t columns, RowTest test)
      : table_(table), shape_(*table.layout->shape), columns_(columns), test_(std::move(test)) {}

  bool has_enough() const { return size_bytes_ >= kEnoughBytes || tested_rows_ >= kEnoughTestedRows; }
  std::vector<PackedRows> finish() && { return std::move(parts_); }

  // Returns the row at which it stopped.
  Result<std::uint32_t> add(const rows::Segment& segment, std::uint32_t first) {
    if (!test_.window().overlaps(segment.order)) return segment.rows;
    const rows::Block& block = *segment.block;
    const rows::Run run = rows::Run{first, segment.rows}.first(rows_at_once(block.summary(), columns_));
    rows::BlockReader reader(block);
    std::vector<std::uint32_t> selected;
    const bool takes_all =
        test_.positions().empty() && segment.live_rows() == segment.rows && run.size() == segment.rows;
    if (!takes_all) selected = TH_TRY(select(segment, reader, run));
    const rows::OnlyRows only = takes_all ? rows::OnlyRows() : selected;
    PackedRows part{takes_all ? segment.rows : static_cast<std::uint32_t>(selected.size())};
    for (std::uint32_t position = 0; position < columns_ && part.rows > 0; ++position) {
      if (shape_.is_hole(position)) continue;
      if (part.rows == segment.rows && position < block.summary().columns) {
        part.columns.emplace_back(TH_TRY(reader.read_column(position)));
      } else {
        const ColumnType type = shape_.type(position);
        rows::encode_column(TH_TRY(block.read_column(position, type, only)), type, part.columns.emplace_back());
      }
    }
    keep(std::move(part), segment.rows);
    return run.end;
  }

  void add_memory() {
    if (table_.memory_rows == 0) return;
    const auto column = [this](std::uint32_t position) -> const rows::ColumnView& {
      return position < table_.memory->columns() ? table_.memory->column(position) : rows::null_column();
    };
    const std::vector<std::uint32_t> selected = test_.select(table_.memory_rows, table_.memory_dead, column);
    PackedRows part{static_cast<std::uint32_t>(selected.size())};
    for (std::uint32_t position = 0; position < columns_ && part.rows > 0; ++position) {
      if (shape_.is_hole(position)) continue;
      const ColumnType type = shape_.type(position);
      rows::encode_column(rows::ColumnValues::of(column(position), table_.memory_rows, type).picked(selected), type,
                          part.columns.emplace_back());
    }
    keep(std::move(part), table_.memory_rows);
  }

 private:
  Result<std::vector<std::uint32_t>> select(const rows::Segment& segment, rows::BlockReader& reader, rows::Run run) {
    std::map<std::uint32_t, rows::OwnedColumn> tested;
    for (const std::uint32_t position : test_.positions()) {
      if (position < segment.block->summary().columns) tested.emplace(position, TH_TRY(reader.read_whole(position)));
    }
    std::vector<std::uint32_t> selected =
        test_.select(segment.rows, segment.dead, [&](std::uint32_t position) -> const rows::ColumnView& {
          return tested.contains(position) ? tested.at(position).view() : rows::null_column();
        });
    std::erase_if(selected, [run](std::uint32_t row) { return row < run.begin || row >= run.end; });
    return selected;
  }

  void keep(PackedRows part, std::uint32_t tested_rows) {
    tested_rows_ += tested_rows;
    size_bytes_ += part.size_bytes();
    if (part.rows > 0) parts_.push_back(std::move(part));
  }

  const rows::TableVersion& table_;
  const rows::Shape& shape_;
  std::uint32_t columns_;
  RowTest test_;
  std::vector<PackedRows> parts_;
  std::size_t size_bytes_ = 0;
  std::uint64_t tested_rows_ = 0;
};

double progress_at(const rows::TableVersion& table, PageCursor cursor) {
  double before = cursor.row;
  double all = table.memory_rows + 1;
  for (std::uint32_t at = 0; const rows::Segment& segment : table.layout->segments) {
    if (at++ < cursor.segment) before += segment.rows;
    all += segment.rows;
  }
  return before / all;
}

}  // namespace

std::size_t PackedRows::size_bytes() const {
  std::size_t total = 0;
  for (const Bytes& column : columns) total += column.size();
  return total;
}

Result<std::vector<rows::ColumnValues>> PackedRows::unpack(const Schema& schema) const {
  if (columns.size() != schema.columns.size() || rows == 0 || rows > rows::kMaxBlockRows)
    return fail(Code::corrupt, "bad_page", "a page of rows does not fit its table");
  std::vector<rows::ColumnValues> values;
  for (const Column& column : schema.columns)
    values.push_back(TH_TRY(rows::decode_column(columns[values.size()], rows, column.type)));
  return values;
}

Value value_at(const rows::ColumnValues& column, ColumnType type, std::size_t row) {
  if (!column.nulls.empty() && column.nulls[row] != 0) return {};
  const std::int64_t number = column.numbers[row];
  if (type == ColumnType::string) return column.texts[static_cast<std::size_t>(number)];
  return type == ColumnType::float64 ? Value(std::bit_cast<double>(rows::flip_float_bits(number))) : Value(number);
}

Result<RowPage> read_row_page(const rows::TableVersion& table, const PageQuestion& question) {
  const rows::Shape& shape = *table.layout->shape;
  if (question.columns > shape.columns())
    return fail(Code::unavailable, "schema_behind", "a new column has not reached this partition yet");
  if (*question.known_change > shape.last_change)
    return fail(Code::unavailable, "schema_behind", "a change of a column has not reached this partition yet");
  if (*question.known_change < shape.last_change)
    return fail(Code::conflict, kColumnsChanged, "a column of the table has been changed meanwhile; run this again");
  PageMaker maker(table, question.columns, TH_TRY(RowTest::bind(question.condition, shape)));
  const std::vector<rows::Segment>& segments = table.layout->segments;
  for (PageCursor at = question.from; at.segment < segments.size();) {
    if (maker.has_enough()) return RowPage{std::move(maker).finish(), at, progress_at(table, at)};
    const rows::Segment& segment = segments[at.segment];
    if (at.row < segment.rows) at.row = TH_TRY(maker.add(segment, at.row));
    if (at.row >= segment.rows) at = {at.segment + 1, 0};
  }
  maker.add_memory();
  return RowPage{std::move(maker).finish(), std::nullopt, 1};
}

}  // namespace th
