#include "query/run/tree.h"

#include <map>

#include "base/codec.h"
#include "base/ensure.h"
#include "partial/text_index.h"
#include "query/run/compute.h"
#include "query/run/join.h"
#include "query/run/keys.h"
#include "query/run/sort.h"
#include "query/run/window.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Steps = std::map<std::uint32_t, Relation>;  // The last of each recursion that is under way.

Result<Relation> execute(const Tree& tree, const StageResults& stages, const Steps& steps, Work& work);

Result<Relation> append(std::span<const Relation> inputs, Work& work) {
  std::uint64_t rows = 0;
  for (const Relation& input : inputs) rows += input.rows;
  TH_TRY(work.hold(rows));
  Relation output{static_cast<Row>(rows)};
  for (std::size_t at = 0; at < inputs[0].columns.size(); ++at) {
    ColumnBuilder column = TH_TRY(ColumnBuilder::make(inputs[0][at].type, rows, work));
    for (const Relation& input : inputs) {
      for (Row row = 0; row < input.rows; ++row) TH_TRY(column.append_from(input[at], row));
    }
    output.add(std::move(column).finish());
  }
  return output;
}

// The rows that a recursion has had.
class SeenRows {
 public:
  Result<Relation> without_known(const Relation& rows, Work& work) {
    constexpr std::uint64_t kBytesOfAKey = 24;
    std::vector<Row> fresh;
    std::string key;
    for (Row row = 0; row < rows.rows; ++row) {
      key.clear();
      const std::uint64_t held_bytes = work.held_bytes();
      for (const auto& column : rows.columns) {
        // Its columns may all have one long list.
        if (column->texts && column->flags[row] == 0) TH_TRY(work.hold(2 * column->text_at(row).size()));
        append_cell(key, *column, row);
      }
      work.hold_only(held_bytes);
      TH_TRY(work.spend(rows.columns.size() + key.size() / 16));
      if (const std::uint32_t known = keys_.size(); keys_.insert(key) < known) continue;
      TH_TRY(work.hold(2 * key.size() + kBytesOfAKey));
      fresh.push_back(row);
    }
    return gather(rows, fresh, work);
  }

 private:
  static void append_cell(std::string& key, const Values& column, Row row) {
    key += static_cast<char>(column.flags[row]);
    if (column.flags[row] != 0) return;
    if (column.type.kind == Kind::text) return append_key_part(key, column.text_at(row));
    key.append(std::bit_cast<std::array<char, sizeof(Int128)>>(column.comparable_at(row)).data(), sizeof(Int128));
  }

  TextIndex keys_;
};

// Runs one node.
struct Operator {
  Result<Relation> operator()(const StagePlan& plan) const {
    const Relation* const result = stages.find(plan);
    TH_ENSURE(result != nullptr, "a tree is executed after its stages");
    return *result;
  }
  Result<Relation> operator()(const Relation& relation) const { return relation; }
  Result<Relation> operator()(const HostRows& /*rows*/) const {
    return fail(Code::budget, "call_bytes",
                "a subquery within a subquery needs more rows of a table than fit the caps; give a condition, or "
                "write it as a join");
  }
  Result<Relation> operator()(const ComputePlan& plan) const { return compute(plan, inputs[0], work); }
  Result<Relation> operator()(const GroupPlan& plan) const { return group(plan, inputs[0], work); }
  Result<Relation> operator()(const DistinctPlan& plan) const { return distinct(plan, inputs[0], work); }
  Result<Relation> operator()(const JoinPlan& plan) const {
    return TH_TRY(JoinTable::make(plan, inputs[1], work)).join(inputs[0], work);
  }
  Result<Relation> operator()(const WindowPlan& plan) const { return add_windows(plan, inputs[0], work); }

  Result<Relation> operator()(const SortPlan& plan) const {
    const std::uint64_t end = plan.offset + std::min(plan.limit, UINT64_MAX - plan.offset);
    const std::vector<Row> rows = TH_TRY(sorted_rows(inputs[0], plan.keys, work, end));
    return gather(inputs[0], std::span(rows).subspan(std::min(plan.offset, rows.size())), work);
  }

  Result<Relation> operator()(const RepeatPlan& plan) const {
    const Values& times = inputs[0][plan.column];
    TH_TRY(check_values(times));
    std::vector<Row> rows;
    for (Row row = 0; row < inputs[0].rows; ++row) {
      const auto count = static_cast<Row>(std::clamp<Int128>(times.cells[row], 0, std::min<Int128>(plan.most, kNoRow)));
      TH_TRY(work.hold(2 * sizeof(Row) * count));
      rows.insert(rows.end(), count, row);
    }
    const bool is_same = rows.size() == inputs[0].rows && std::ranges::adjacent_find(rows) == rows.end();
    Relation output = is_same ? inputs[0] : TH_TRY(gather(inputs[0], rows, work));
    if (!plan.numbers) return output;
    Values numbers = TH_TRY(work.new_column(Type(), rows.size()));
    for (std::size_t at = 0; at < rows.size(); ++at)
      numbers.append(at != 0 && rows[at] == rows[at - 1] ? numbers.cells.back() + 1 : 1);
    output.add(std::move(numbers));
    return output;
  }

  Result<Relation> operator()(const AppendPlan& /*plan*/) const { return append(inputs, work); }

  Result<Relation> operator()(const LastStep& plan) const {
    if (steps.contains(plan.number)) return steps.at(plan.number);
    return unsupported("a recursive name in that place");
  }

  Result<Relation> operator()(const RecursePlan& plan) const {
    constexpr std::uint64_t kCellsOfANode = 100;
    constexpr std::uint64_t kBytesOfAColumn = 512;
    std::vector<Relation> parts;
    Steps own = steps;
    SeenRows seen;
    for (Relation rows = inputs[0]; true; rows = TH_TRY(execute(node.inputs[1], stages, own, work))) {
      for (const auto& column : rows.columns) TH_TRY(check_values(*column));
      if (plan.distinct) rows = TH_TRY(seen.without_known(rows, work));
      TH_TRY(work.spend(node.size * kCellsOfANode));
      TH_TRY(work.hold(rows.columns.size() * kBytesOfAColumn));
      own[plan.number] = parts.emplace_back(rows);
      if (rows.rows == 0) return append(parts, work);
    }
  }

  const Node& node;
  const Steps& steps;
  const StageResults& stages;
  std::span<const Relation> inputs;
  Work& work;
};

Result<Relation> execute(const Tree& tree, const StageResults& stages, const Steps& steps, Work& work) {
  const std::uint64_t held_bytes = work.held_bytes();
  std::vector<Relation> inputs;
  for (const Tree& input :
       std::span(tree->inputs).first(std::holds_alternative<RecursePlan>(tree->plan) ? 1 : tree->inputs.size()))
    inputs.push_back(TH_TRY(execute(input, stages, steps, work)));
  Relation output = TH_TRY(std::visit(Operator{*tree, steps, stages, inputs, work}, tree->plan));
  // The relations of leaves are held already.
  work.hold_only(std::min(work.held_bytes(), held_bytes + output.size_bytes()));
  return output;
}

}  // namespace

const Relation* StageResults::find(const StagePlan& stage) const {
  for (const auto& [leaf, relation] : results_) {
    const auto& own = std::get<StagePlan>(leaf->plan);
    if (&own == &stage || (own.aggregates == stage.aggregates && own.key_types == stage.key_types &&
                           own.plan.args == stage.plan.args && encode(own.plan) == encode(stage.plan)))
      return &relation;
  }
  return nullptr;
}

Tree StageResults::first_missing(const Tree& tree) const {
  if (const auto* const stage = std::get_if<StagePlan>(&tree->plan)) return find(*stage) == nullptr ? tree : nullptr;
  for (const Tree& input : tree->inputs) {
    if (Tree missing = first_missing(input)) return missing;
  }
  return nullptr;
}

Result<Relation> execute(const Tree& tree, const StageResults& stages, Work& work) {
  return execute(tree, stages, {}, work);
}

}  // namespace th::query
