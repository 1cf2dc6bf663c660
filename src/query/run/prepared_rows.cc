#include "query/run/prepared_rows.h"

#include <map>

#include "query/run/compute.h"
#include "query/run/join.h"
#include "query/run/sent_rows.h"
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
  return type == abi::ColumnType::float64 ? cell_of(stored_at<double>(cells, row))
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
    second_.reset();
    second_bytes_ = 0;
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
    work_.hold_only(sent_bytes_ + second_bytes_);
    batch_ = TH_TRY(rows_.read(plan_.has_windows() ? Cut::between_keys : Cut::anywhere));
    for (const auto& step : plan_.steps) {
      if (batch_.rows == 0) break;
      batch_ = TH_TRY(std::visit([this](const auto& plan) { return run(plan); }, step));
    }
    return {};
  }

  Result<Relation> run(const ComputePlan& plan) { return compute(plan, batch_, work_); }
  Result<Relation> run(const WindowPlan& plan) { return add_windows(plan, batch_, work_); }

  Result<Relation> run(const RowPlan::Joined& plan) {
    std::optional<JoinTable>& table = plan.sent ? sent_[&plan] : second_;
    if (!table) {
      const std::uint64_t held_bytes = work_.held_bytes();
      Relation right = TH_TRY(plan.sent ? from_sent(*plan.sent, work_) : joined_rows_.read(Cut::never));
      for (const ComputePlan& step : plan.before) right = TH_TRY(compute(step, right, work_));
      table.emplace(TH_TRY(JoinTable::make(plan.join, std::move(right), work_)));
      (plan.sent ? sent_bytes_ : second_bytes_) += work_.held_bytes() - held_bytes;
    }
    return table->join(batch_, work_);
  }

  const RowPlan::ByPartition& plan_;
  ColumnSource& source_;
  Work work_;
  InputReader rows_;
  InputReader joined_rows_;
  std::map<const RowPlan::Joined*, std::optional<JoinTable>> sent_;
  std::uint64_t sent_bytes_ = 0;
  std::optional<JoinTable> second_;  // Of the current partition.
  std::uint64_t second_bytes_ = 0;
  Relation batch_;
  Row given_ = 0;
  std::vector<ChunkColumn> out_;
};

std::vector<Type> types_of(std::span<const abi::ColumnUse> columns) {
  std::vector<Type> types;
  for (const abi::ColumnUse& column : columns) types.push_back(type_of(column.type, column.scale));
  return types;
}

// Follows the types of the columns through the steps. Each gives false if it is not sound.
struct TypeCheck {
  bool operator()(const ComputePlan& plan) {
    const auto is_term = [&](TermId id) { return id < plan.terms.size(); };
    if (!are_sound(plan.terms, types) || (plan.where && !is_term(*plan.where)) ||
        !std::ranges::all_of(plan.outputs, is_term))
      return false;
    types.clear();
    for (const TermId output : plan.outputs) types.push_back(plan.terms[output].type);
    return true;
  }

  bool operator()(const WindowPlan& plan) {
    const std::size_t columns = types.size();
    for (const WindowPlan::Call& call : plan.calls) {
      const std::optional<Type> type = result_type(plan, call, std::span(types).first(columns));
      if (!type) return false;
      types.push_back(*type);
    }
    return !plan.calls.empty();
  }

  bool operator()(const RowPlan::Joined& plan) {
    TypeCheck right;
    if (plan.sent) {
      std::ranges::transform(plan.sent->columns, std::back_inserter(right.types), &SentRows::Column::type);
    } else {
      right.types = std::exchange(second, {});
    }
    if ((plan.sent ? !is_sound(*plan.sent) : right.types.empty()) ||
        !std::ranges::all_of(plan.before, std::ref(right)) || !is_sound(plan.join, types, right.types))
      return false;
    types.insert(types.end(), right.types.begin(), right.types.end());
    return true;
  }

  std::vector<Type> types;
  std::vector<Type> second;  // Until it is joined.
};

}  // namespace

std::span<const abi::ColumnUse> columns_of_input(const RowPlan& plan, std::uint32_t input) {
  const RowPlan::ByPartition& steps = *plan.by_partition;
  const std::size_t own = std::min(steps.second_table.empty() ? SIZE_MAX : steps.second_column, plan.columns.size());
  return input == 0 ? std::span(plan.columns).first(own) : std::span(plan.columns).subspan(own);
}

std::optional<std::vector<Type>> input_types(const RowPlan& plan) {
  TypeCheck check{types_of(columns_of_input(plan, 0)), types_of(columns_of_input(plan, 1))};
  if (check.types.empty() && !plan.by_partition->steps.empty()) return std::nullopt;
  for (const auto& step : plan.by_partition->steps) {
    if (!std::visit(std::ref(check), step) || check.types.size() > 2 * kMostTerms) return std::nullopt;
  }
  return check.second.empty() ? std::optional(std::move(check.types)) : std::nullopt;
}

std::unique_ptr<ColumnSource> prepared_rows(const RowPlan& plan, ColumnSource& source, const Allowance& allowance) {
  return std::make_unique<PreparedRows>(plan, source, allowance);
}

std::unexpected<Error> too_many_rows(const abi::Budget& budget) {
  return fail(Code::budget, "rows", "more than {} rows of one partition match", budget.rows);
}

}  // namespace th::query
