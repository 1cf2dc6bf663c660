#include "query/run/prepared_rows.h"

#include "query/run/compute.h"
#include "query/run/join.h"
#include "query/run/window.h"

namespace th::query {
namespace {

// A batch has at least so many rows, unless it is a partition's last.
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

// Reads one input of a stage into relations.
class InputReader {
 public:
  enum class Cut : std::uint8_t { anywhere, between_keys, never };

  InputReader(ColumnSource& source, std::uint32_t input, std::span<const abi::ColumnUse> uses, Work& work)
      : source_(source), input_(input), uses_(uses), work_(work), chunk_(uses.size()) {}

  void open_partition() {
    partition_rows_ = 0;
    has_ended_ = false;
  }
  bool has_ended() const { return has_ended_; }

  // Up to the first row at which it may end, or to the end of the partition.
  Result<Relation> read(Cut cut) {
    std::vector<ColumnBuilder> columns;
    for (const abi::ColumnUse& use : uses_)
      columns.push_back(TH_TRY(ColumnBuilder::make(type_of(use.type, use.scale), abi::kChunkRows, work_)));
    Relation read;
    for (; TH_TRY(has_row()); ++read.rows, ++next_) {
      if (cut != Cut::never && read.rows >= kBatchRows - 1 && (cut == Cut::anywhere || is_new_key()) &&
          read.rows >= kBatchRows)
        break;
      if (read.rows >= abi::kChunkRows) TH_TRY(work_.hold(2 * columns.size() * Values::kCellBytes));
      for (std::size_t at = 0; at < columns.size(); ++at) TH_TRY(copy_cell(at, columns[at]));
    }
    for (ColumnBuilder& column : columns) read.add(std::move(column).finish());
    return read;
  }

 private:
  Result<bool> has_row() {
    if (next_ < chunk_rows_) return true;
    next_ = 0;
    chunk_rows_ = TH_TRY(source_.next_columns(input_, chunk_));
    if ((partition_rows_ += chunk_rows_) > work_.budget().rows) return too_many_rows(work_.budget());
    has_ended_ = chunk_rows_ == 0;
    return !has_ended_;
  }

  // Than that of the row for which it was last asked.
  bool is_new_key() {
    const abi::ColumnType type = uses_[0].type;
    if (type != abi::ColumnType::string) {
      const std::int64_t key = number_at(chunk_[0], type, next_);
      return std::exchange(last_number_, key) != key;
    }
    const std::string_view key = text_at(chunk_[0], next_);
    return key != last_text_ && (last_text_ = key, true);
  }

  Result<> copy_cell(std::size_t column, ColumnBuilder& out) const {
    const CellColumn& cells = chunk_[column];
    const abi::ColumnType type = uses_[column].type;
    const bool is_null = cells.nulls != nullptr && cells.nulls[next_] != 0;
    if (!is_null && type == abi::ColumnType::string) return out.append_text(text_at(cells, next_));
    is_null ? out.append(0, kNull) : out.append(number_at(cells, type, next_));
    return {};
  }

  ColumnSource& source_;
  const std::uint32_t input_;
  const std::span<const abi::ColumnUse> uses_;
  Work& work_;
  std::uint64_t partition_rows_ = 0;
  bool has_ended_ = false;
  std::vector<CellColumn> chunk_;
  Row chunk_rows_ = 0;
  Row next_ = 0;
  std::int64_t last_number_ = 0;
  std::string last_text_;
};

class PreparedRows final : public ColumnSource {
 public:
  PreparedRows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance)
      : plan_(*plan.by_partition),
        source_(source),
        work_(allowance),
        rows_(source, 0, columns_of_input(plan, 0), work_),
        joined_rows_(source, 1, columns_of_input(plan, 1), work_) {}

  Result<bool> next_partition() override {
    work_.meter().restart_cpu_limit();
    rows_.open_partition();
    joined_rows_.open_partition();
    table_.reset();
    table_bytes_ = 0;
    return source_.next_partition();
  }

  Result<std::uint32_t> next_columns(std::uint32_t /*input*/, std::span<CellColumn> columns) override {
    while (given_ == batch_.rows && !rows_.has_ended()) TH_TRY(run_batch());
    const Row rows = std::min<Row>(batch_.rows - given_, abi::kChunkRows);
    out_.resize(columns.size());
    for (std::size_t at = 0; at < columns.size() && rows != 0; ++at)
      columns[at] = out_[at].fill(batch_[at], given_, rows);
    given_ += rows;
    return rows;
  }

 private:
  using Cut = InputReader::Cut;

  Result<> run_batch() {
    batch_ = {};
    given_ = 0;
    work_.hold_only(table_bytes_);
    batch_ = TH_TRY(compute(plan_.before, TH_TRY(rows_.read(plan_.joined ? Cut::anywhere : Cut::between_keys)), work_));
    if (batch_.rows == 0) return {};
    if (plan_.joined) TH_TRY(join(*plan_.joined));
    for (const WindowPlan& window : plan_.windows) batch_ = TH_TRY(add_windows(window, std::move(batch_), work_));
    return {};
  }

  Result<> join(const RowPlan::Joined& joined) {
    if (!table_) {
      Relation right = TH_TRY(compute(joined.before, TH_TRY(joined_rows_.read(Cut::never)), work_));
      table_.emplace(TH_TRY(JoinTable::make(joined.join, std::move(right), work_)));
      table_bytes_ = work_.held_bytes();
    }
    batch_ = TH_TRY(table_->join(batch_, work_));
    return {};
  }

  const RowPlan::ByPartition& plan_;
  ColumnSource& source_;
  Work work_;
  InputReader rows_;
  InputReader joined_rows_;
  std::optional<JoinTable> table_;  // Of the current partition.
  std::uint64_t table_bytes_ = 0;
  Relation batch_;
  Row given_ = 0;
  std::vector<ChunkColumn> out_;
};

std::vector<Type> types_of(std::span<const abi::ColumnUse> columns) {
  std::vector<Type> types;
  for (const abi::ColumnUse& column : columns) types.push_back(type_of(column.type, column.scale));
  return types;
}

std::optional<std::vector<Type>> output_types(const ComputePlan& plan, std::span<const abi::ColumnUse> columns) {
  const auto is_term = [&](TermId id) { return id < plan.terms.size(); };
  if (columns.empty() || !are_sound(plan.terms, types_of(columns)) || !is_term(plan.where.value_or(0)) ||
      !std::ranges::all_of(plan.outputs, is_term) || plan.outputs.size() > kMostTerms)
    return std::nullopt;
  std::vector<Type> types;
  for (const TermId output : plan.outputs) types.push_back(plan.terms[output].type);
  return types;
}

}  // namespace

std::span<const abi::ColumnUse> columns_of_input(const RowPlan& plan, std::uint32_t input) {
  const std::optional<RowPlan::Joined>& joined = plan.by_partition->joined;
  const std::size_t own = std::min(joined ? joined->first_column : SIZE_MAX, plan.columns.size());
  return input == 0 ? std::span(plan.columns).first(own) : std::span(plan.columns).subspan(own);
}

std::optional<std::vector<Type>> input_types(const RowPlan& plan) {
  if (!plan.by_partition->prepares_rows()) return types_of(plan.columns);
  std::optional<std::vector<Type>> left = output_types(plan.by_partition->before, columns_of_input(plan, 0));
  if (!left) return std::nullopt;
  std::vector<Type> types = *std::move(left);
  if (const std::optional<RowPlan::Joined>& joined = plan.by_partition->joined) {
    const std::optional<std::vector<Type>> right = output_types(joined->before, columns_of_input(plan, 1));
    if (!right || !is_sound(joined->join, types, *right)) return std::nullopt;
    types.insert(types.end(), right->begin(), right->end());
  }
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

std::unique_ptr<ColumnSource> prepared_rows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance) {
  return std::make_unique<PreparedRows>(plan, source, allowance);
}

std::unexpected<Error> too_many_rows(const abi::Budget& budget) {
  return fail(Code::budget, "rows", "more than {} rows of one partition match", budget.rows);
}

}  // namespace th::query
