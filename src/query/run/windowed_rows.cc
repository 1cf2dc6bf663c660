#include "query/run/windowed_rows.h"

#include "query/run/compute.h"
#include "query/run/window.h"

namespace th::query {
namespace {

// A batch has whole keys, and at least so many rows unless it is a partition's last.
constexpr Row kBatchRows = abi::kChunkRows - 256;

template <class Stored>
Stored stored_at(const CellColumn& cells, Row row) {
  return static_cast<const Stored*>(cells.values)[row];
}

std::string_view text_at(const CellColumn& cells, Row row) {
  const std::uint32_t code =
      cells.has_wide_codes() ? stored_at<std::uint32_t>(cells, row) : stored_at<std::uint16_t>(cells, row);
  return {cells.text + cells.bounds[code], cells.bounds[code + 1] - cells.bounds[code]};
}

std::int64_t number_at(const CellColumn& cells, abi::ColumnType type, Row row) {
  if (type == abi::ColumnType::int32) return stored_at<std::int32_t>(cells, row);
  if (type == abi::ColumnType::boolean) return stored_at<std::uint8_t>(cells, row);
  return type == abi::ColumnType::float64 ? ordered(stored_at<double>(cells, row))
                                          : stored_at<std::int64_t>(cells, row);
}

// A part of one column of a relation, as a scan would give it.
class ChunkColumn {
 public:
  CellColumn fill(const Values& column, Row first, Row rows) {
    flags_.assign(&column.flags[first], &column.flags[first] + rows);
    if (column.type.kind == Kind::text) return fill_texts(column, first, rows);
    const std::span<const Int128> cells = std::span(column.cells).subspan(first, rows);
    if (column.type.is_float()) {
      reals_.resize(rows);
      std::ranges::transform(cells, reals_.begin(), real_of);
      return {reals_.data(), flags_.data()};
    }
    numbers_.resize(rows);
    for (Row at = 0; at < rows; ++at) {
      numbers_[at] = static_cast<std::int64_t>(cells[at]);
      if (numbers_[at] != cells[at]) flags_[at] = kOverflow;
    }
    return {numbers_.data(), flags_.data()};
  }

 private:
  CellColumn fill_texts(const Values& column, Row first, Row rows) {
    texts_.clear();
    codes_.clear();
    for (Row at = 0; at < rows; ++at)
      codes_.push_back(texts_.append(flags_[at] == 0 ? column.text_at(first + at) : ""));
    return {codes_.data(), flags_.data(), rows, texts_.from(0).bounds, texts_.from(0).text};
  }

  std::vector<std::uint8_t> flags_;
  std::vector<std::int64_t> numbers_;
  std::vector<double> reals_;
  std::vector<std::uint16_t> codes_;
  TextList texts_;
};

class WindowedRows final : public ColumnSource {
 public:
  WindowedRows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance)
      : plan_(plan), source_(source), work_(allowance), chunk_(plan.columns.size()) {}

  Result<bool> next_partition() override {
    work_.meter().restart_cpu_limit();
    partition_rows_ = 0;
    has_ended_ = false;
    return source_.next_partition();
  }

  Result<std::uint32_t> next_columns(std::uint32_t /*input*/, std::span<CellColumn> columns) override {
    while (given_ == batch_.rows && !has_ended_) TH_TRY(run_batch());
    const Row rows = std::min<Row>(batch_.rows - given_, abi::kChunkRows);
    out_.resize(columns.size());
    for (std::size_t at = 0; at < columns.size() && rows != 0; ++at)
      columns[at] = out_[at].fill(batch_[at], given_, rows);
    given_ += rows;
    return rows;
  }

 private:
  Result<> run_batch() {
    batch_ = {};
    given_ = 0;
    work_.hold_only(0);
    batch_ = TH_TRY(compute(plan_.by_partition->before_windows, TH_TRY(read_batch()), work_));
    for (const WindowPlan& window : plan_.by_partition->windows)
      batch_ = TH_TRY(add_windows(window, std::move(batch_), work_));
    return {};
  }

  Result<Relation> read_batch() {
    std::vector<ColumnBuilder> columns;
    for (const abi::ColumnUse& use : plan_.columns)
      columns.push_back(TH_TRY(ColumnBuilder::make(type_of(use.type, use.scale), abi::kChunkRows, work_)));
    Relation read;
    for (; TH_TRY(has_row()); ++read.rows, ++next_) {
      if (read.rows >= kBatchRows - 1 && is_new_key() && read.rows >= kBatchRows) break;
      if (read.rows >= abi::kChunkRows) TH_TRY(work_.hold(2 * columns.size() * Values::kCellBytes));
      for (std::size_t at = 0; at < columns.size(); ++at) TH_TRY(copy_cell(at, columns[at]));
    }
    for (ColumnBuilder& column : columns) read.add(std::move(column).finish());
    return read;
  }

  Result<bool> has_row() {
    if (next_ < chunk_rows_) return true;
    next_ = 0;
    chunk_rows_ = TH_TRY(source_.next_columns(0, chunk_));
    if ((partition_rows_ += chunk_rows_) > work_.budget().rows) return too_many_rows(work_.budget());
    has_ended_ = chunk_rows_ == 0;
    return !has_ended_;
  }

  // Than that of the row for which it was last asked.
  bool is_new_key() {
    const abi::ColumnType type = plan_.columns[0].type;
    if (type != abi::ColumnType::string) {
      const std::int64_t key = number_at(chunk_[0], type, next_);
      return std::exchange(last_number_, key) != key;
    }
    const std::string_view key = text_at(chunk_[0], next_);
    return key != last_text_ && (last_text_ = key, true);
  }

  Result<> copy_cell(std::size_t column, ColumnBuilder& out) const {
    const CellColumn& cells = chunk_[column];
    const abi::ColumnType type = plan_.columns[column].type;
    const bool is_null = cells.nulls != nullptr && cells.nulls[next_] != 0;
    if (!is_null && type == abi::ColumnType::string) return out.append_text(text_at(cells, next_));
    is_null ? out.append(0, kNull) : out.append(number_at(cells, type, next_));
    return {};
  }

  const RowPlan& plan_;
  ColumnSource& source_;
  Work work_;
  std::uint64_t partition_rows_ = 0;
  bool has_ended_ = false;

  std::vector<CellColumn> chunk_;
  Row chunk_rows_ = 0;
  Row next_ = 0;
  std::int64_t last_number_ = 0;
  std::string last_text_;

  Relation batch_;
  Row given_ = 0;
  std::vector<ChunkColumn> out_;
};

}  // namespace

std::optional<std::vector<Type>> input_types(const RowPlan& plan) {
  std::vector<Type> types;
  for (const abi::ColumnUse& column : plan.columns) types.push_back(type_of(column.type, column.scale));
  if (plan.by_partition->windows.empty()) return types;
  const ComputePlan& before = plan.by_partition->before_windows;
  const auto is_term = [&](TermId id) { return id < before.terms.size(); };
  if (types.empty() || !are_sound(before.terms, types) || !is_term(before.where.value_or(0)) ||
      !std::ranges::all_of(before.outputs, is_term))
    return std::nullopt;
  types.clear();
  for (const TermId output : before.outputs) types.push_back(before.terms[output].type);
  for (const WindowPlan& window : plan.by_partition->windows) {
    const std::size_t columns = types.size();
    for (const WindowPlan::Call& call : window.calls) {
      const std::optional<Type> type = result_type(window, call, std::span(types).first(columns));
      if (!type) return std::nullopt;
      types.push_back(*type);
    }
    if (window.calls.empty() || types.size() > kMostTerms) return std::nullopt;
  }
  return types;
}

std::unique_ptr<ColumnSource> windowed_rows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance) {
  return std::make_unique<WindowedRows>(plan, source, allowance);
}

std::unexpected<Error> too_many_rows(const abi::Budget& budget) {
  return fail(Code::budget, "rows", "more than {} rows of one partition match", budget.rows);
}

}  // namespace th::query
