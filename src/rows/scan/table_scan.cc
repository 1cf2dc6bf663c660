#include "rows/scan/table_scan.h"

#include "base/check.h"

namespace th::rows {
namespace {

// Lent strings end the chunk where their source ends. A chunk takes as long as copying this many strings.
constexpr std::uint32_t kLeastRowsToLend = 32;

std::size_t index_of(Positions& positions, std::uint32_t position) {
  const auto index = static_cast<std::size_t>(std::ranges::find(positions, position) - positions.begin());
  if (index == positions.size()) positions.push_back(position);
  return index;
}

}  // namespace

Result<std::unique_ptr<TableScan>> TableScan::bind(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape,
                                                   std::uint64_t most_grouped_rows) {
  Columns columns;
  for (const ColumnId id : spec.columns) columns.positions.push_back(TH_TRY(position_of(*shape, id)));
  for (const BoundFilter& filter : spec.filters) {
    const std::uint32_t position = TH_TRY(position_of(*shape, filter.column));
    TH_TRY(check_filter(shape->schema.columns[position], filter.compare, filter.values));
  }
  if (spec.grouped) {
    columns.group_key = index_of(columns.positions, shape->partition);
    if (shape->order) columns.group_order.push_back(index_of(columns.positions, *shape->order));
    for (const ColumnId id : shape->schema.primary_key) {
      if (id == shape->schema.partition_by) continue;
      columns.group_order.push_back(index_of(columns.positions, TH_TRY(position_of(*shape, id))));
    }
  }
  return std::unique_ptr<TableScan>(new TableScan(spec, shape, std::move(columns), most_grouped_rows));
}

TableScan::TableScan(const ScanSpec& spec, const std::shared_ptr<const Shape>& shape, Columns columns,
                     std::uint64_t most_grouped_rows)
    : shape_(shape),
      columns_(std::move(columns)),
      grouped_(spec.grouped),
      key_order_(spec.keys_ascend ? RowList::KeyOrder::ascending : RowList::KeyOrder::any),
      most_grouped_rows_(most_grouped_rows),
      selector_(shape, columns_.positions, spec.filters),
      writer_(*shape, std::span(columns_.positions).first(spec.columns.size()), spec) {}

Result<> TableScan::open(const TableVersion& version, const abi::Values* keys, Range within) {
  if (keys != nullptr) TH_TRY(check_values(shape_->schema.columns[shape_->partition], *keys));
  const auto* integers = std::get_if<std::vector<std::int64_t>>(keys);
  if (integers != nullptr && within.contains(Range::all()) && open_located(version, *integers)) return {};
  located_ = false;
  forget_source();
  selector_.open(version, keys, within);
  list_.clear();
  started_ = false;
  return {};
}

Result<> TableScan::open(const Segment& segment, Run rows) {
  open(std::span<const Stretch>());
  return selector_.open(segment, rows);
}

void TableScan::open(std::span<Portion> portions) {
  open(std::span<const Stretch>());
  selector_.open(portions);
}

void TableScan::open_memory(const TableVersion& version, Range within) {
  open(std::span<const Stretch>());
  selector_.open_memory(version, within);
}

void TableScan::open(std::span<const Stretch> stretches) {
  located_ = false;
  forget_source();
  selector_.open(stretches);
  list_.clear();
  started_ = false;
}

std::optional<std::uint64_t> TableScan::open_located(const TableVersion& version, std::span<const std::int64_t> keys) {
  located_ = !grouped_;
  return grouped_ ? std::nullopt : key_scan_.open(version, keys);
}

Result<std::uint32_t> TableScan::next(std::span<std::byte> buffer, absl::FunctionRef<bool(std::uint32_t)> go_on) {
  TH_TRY(writer_.begin(buffer));
  if (located_) {
    writer_.lend({});
    copy_located(go_on);
    return writer_.finish();
  }
  if (grouped_ && !std::exchange(started_, true)) TH_TRY(list_groups());
  if (list_.rest().empty()) {
    list_.clear();
    TH_TRY(copy_runs());
  }
  if (writer_.rows() == 0 && !list_.rest().empty())
    writer_.gather(list_, lends_ ? ChunkWriter::Texts::repeated : ChunkWriter::Texts::distinct);
  return writer_.finish();
}

void TableScan::forget_source() {
  held_back_ = {};
  // Stretches have no owner, and last only for their own scan.
  if (!lender_) writer_.lend({});
}

void TableScan::copy_located(absl::FunctionRef<bool(std::uint32_t)> go_on) {
  const std::uint32_t enough_rows = writer_.room() - writer_.room() / 8;
  while (writer_.rows() < enough_rows) {
    if (const Piece piece = key_scan_.next(writer_.room()); piece.selected > 0) {
      writer_.append(key_scan_.columns(), piece);
    } else if (!go_on(writer_.rows())) {
      return;
    }
  }
}

Result<> TableScan::copy_runs() {
  // Filling the last of a chunk through a selective filter would take many short pieces.
  const std::uint32_t enough_rows = writer_.room() - writer_.room() / 4;
  while (writer_.rows() < enough_rows) {
    const Piece piece =
        held_back_.selected > 0 ? std::exchange(held_back_, {}) : TH_TRY(selector_.next(writer_.room()));
    if (piece.selected == 0) break;
    if (!writer_.takes_runs(selector_.columns())) {
      if (writer_.rows() > 0) {
        held_back_ = piece;
        break;
      }
      if (!lends_ || piece.run.size() < kLeastRowsToLend || !writer_.can_lend(selector_.columns())) {
        writer_.lend({});
        TH_TRY(list_.add(selector_, piece));
        return list_rows(enough_rows);
      }
      TH_PROBE("rows_texts_lent");
      writer_.lend(selector_.columns());
      lender_ = selector_.owner();
    }
    writer_.append(selector_.columns(), piece);
  }
  return {};
}

Result<> TableScan::list_rows(std::uint64_t rows) {
  while (list_.rest().size() < rows) {
    const Piece piece = TH_TRY(selector_.next(kMaskRows));
    if (piece.selected == 0) break;
    TH_TRY(list_.add(selector_, piece));
  }
  return {};
}

Result<> TableScan::list_groups() {
  TH_TRY(list_rows(most_grouped_rows_ + 1));
  if (list_.rest().size() > most_grouped_rows_) {
    return fail(Code::budget, "rows", "a grouped input takes at most {} rows of one partition", most_grouped_rows_);
  }
  return list_.group(columns_.group_key, columns_.group_order, key_order_);
}

}  // namespace th::rows
