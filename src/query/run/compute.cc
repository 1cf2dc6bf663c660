#include "query/run/compute.h"

#include <map>

#include "base/ensure.h"

namespace th::query {
namespace {

// Evaluates terms over a relation, a batch at a time.
class Batches {
 public:
  Batches(std::span<const Term> terms, std::span<const TermId> outputs, const Relation& input, Work& work)
      : terms_(terms),
        input_(input),
        work_(work),
        evaluator_(terms, outputs, work.meter()),
        cells_(input.columns.size()) {}

  // Calls `visit(first, count)` after each.
  template <class Visit>
  Result<> run(Visit visit) {
    const std::uint64_t batch = std::min<std::uint64_t>(input_.rows, abi::kChunkRows);
    TH_TRY(work_.hold(batch * terms_.size() * Values::kCellBytes + fraction_bytes(terms_, batch)));
    for (Row first = 0; first < input_.rows; first += abi::kChunkRows) {
      const Row count = std::min<Row>(input_.rows - first, abi::kChunkRows);
      open(first, count);
      TH_TRY(evaluator_.run(cells_, count, dictionaries_));
      TH_TRY(visit(first, count));
    }
    return {};
  }

  // Appends the places in the batch at which it is true.
  Result<> select(TermId condition, Row count, Row base, std::vector<Row>& rows) const {
    const Cells<Int128> cells = evaluator_[condition];
    for (Row at = 0; at < count; ++at) {
      if ((cells.flags[at] & kOverflow) != 0) return overflow();
      if (cells.flags[at] == 0 && cells.values[at] != 0) rows.push_back(base + at);
    }
    return {};
  }

  Result<> append(TermId term, Row count, ColumnBuilder& out) const {
    const Cells<Int128> cells = evaluator_[term];
    const Type type = terms_[term].type;
    for (Row at = 0; at < count; ++at) {
      if (type.kind == Kind::text && cells.flags[at] == 0) {
        TH_TRY(out.append_text(dictionaries_.texts()[static_cast<std::int64_t>(cells.values[at])]));
      } else {
        out.append(cells.values[at], cells.flags[at]);
      }
    }
    return {};
  }

 private:
  // The codes of each column of texts follow those of the last.
  void open(Row first, Row count) {
    dictionaries_ = {};
    for (const TermId id : evaluator_.needed()) {
      const Term& term = terms_[id];
      if (term.op != Op::input) continue;
      const Values& column = input_[term.low.low];
      Cells<Int128>& cells = cells_[term.low.low] = {&column.cells[first], &column.flags[first]};
      const std::uint32_t base = column.texts ? dictionaries_.add(*column.texts) : 0;
      if (base == 0) continue;
      std::vector<Int128>& codes = shifted_[term.low.low];
      codes.assign(cells.values, cells.values + count);
      for (Int128& code : codes) code += base;
      cells.values = codes.data();
    }
  }

  const std::span<const Term> terms_;
  const Relation& input_;
  Work& work_;
  Evaluator<Int128> evaluator_;
  std::vector<Cells<Int128>> cells_;
  std::map<std::int64_t, std::vector<Int128>> shifted_;
  Dictionaries dictionaries_;
};

}  // namespace

Result<std::vector<Row>> rows_where(std::span<const Term> terms, TermId condition, const Relation& input, Work& work) {
  std::vector<Row> rows;
  Batches batches(terms, {&condition, 1}, input, work);
  TH_TRY(batches.run([&](Row first, Row count) { return batches.select(condition, count, first, rows); }));
  return rows;
}

Result<Relation> compute(const ComputePlan& plan, const Relation& input, Work& work) {
  const auto is_given = [&](const Term& term) {
    return term.op != Op::input || term.low.value() < input.columns.size();
  };
  TH_ENSURE(std::ranges::all_of(plan.terms, is_given), "a node gets the columns that it was planned for");
  std::map<TermId, ColumnBuilder> computed;
  for (const TermId id : plan.outputs) {
    if (plan.terms[id].op != Op::input && !computed.contains(id))
      computed.emplace(id, TH_TRY(ColumnBuilder::make(plan.terms[id].type, input.rows, work)));
  }
  std::vector<Row> kept;
  if (plan.where || !computed.empty()) {
    std::vector<TermId> outputs;
    for (const auto& [id, column] : computed) outputs.push_back(id);
    if (plan.where) outputs.push_back(*plan.where);
    Batches batches(plan.terms, outputs, input, work);
    TH_TRY(batches.run([&](Row first, Row count) -> Result<> {
      for (auto& [id, column] : computed) TH_TRY(batches.append(id, count, column));
      return plan.where ? batches.select(*plan.where, count, first, kept) : Result<>();
    }));
  }
  std::map<TermId, std::shared_ptr<const Values>> made;
  for (auto& [id, column] : computed) made[id] = std::make_shared<const Values>(std::move(column).finish());
  Relation output{input.rows};
  for (const TermId id : plan.outputs)
    output.columns.push_back(made.contains(id) ? made[id] : input.columns[plan.terms[id].low.low]);
  if (!plan.where || kept.size() == input.rows) return output;
  return gather(output, kept, work);
}

}  // namespace th::query
