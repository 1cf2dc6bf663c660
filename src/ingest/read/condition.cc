#include "ingest/read/condition.h"

#include "base/contains.h"
#include "rows/column/scan_spec.h"

namespace th {
namespace {

using enum ConditionStep::Kind;

std::unexpected<Error> malformed() { return fail(Code::bad_request, "bad_condition", "a condition is malformed"); }

}  // namespace

Result<RowTest> RowTest::bind(const Condition& condition, const rows::Shape& shape) {
  if (condition.size() >= 2 * kMostConditionTests) return malformed();
  RowTest bound;
  std::vector<rows::Range> windows;
  for (const ConditionStep& step : condition) {
    Step& prepared = bound.steps_.emplace_back(step.kind);
    if (step.kind != test) {
      if (step.kind > any || windows.size() < 2) return malformed();
      const rows::Range last = windows.back();
      windows.pop_back();
      windows.back() = step.kind == all ? windows.back() & last : windows.back() | last;
      continue;
    }
    if (step.position >= shape.columns() || shape.is_hole(step.position)) return malformed();
    TH_TRY(check_filter(shape.schema.columns[step.position], step.compare, step.values));
    const auto range = prepared.test.emplace(shape, step.position, step.compare, step.values).range();
    if (step.negated) prepared.has_value.emplace(shape, step.position, abi::Compare::not_null, abi::Values());
    windows.push_back(range && !step.negated && step.position == shape.order ? *range : rows::Range::all());
    if (!contains(bound.positions_, step.position)) bound.positions_.push_back(step.position);
  }
  if (windows.size() > 1) return malformed();
  if (!windows.empty()) bound.window_ = windows.front();
  return bound;
}

std::vector<std::uint32_t> RowTest::select(std::uint32_t count, const rows::DeadRows& dead,
                                           absl::FunctionRef<const rows::ColumnView&(std::uint32_t)> column) {
  std::vector<rows::Mask> results;
  return rows::select_rows(count, dead, [&](rows::Run run, std::uint64_t* live) {
    const std::size_t words = (run.size() + 63) / 64;
    const auto passing = [&](rows::Predicate& predicate) {
      rows::Mask mask{};
      std::copy_n(live, words, mask.begin());
      predicate.keep(column(predicate.position()), run, mask.data());
      return mask;
    };
    const auto join = [&](const rows::Mask& other, auto combine) {
      std::ranges::transform(results.back(), other, results.back().begin(), combine);
    };
    results.clear();
    for (Step& step : steps_) {
      if (step.test) {
        results.push_back(passing(*step.test));
        if (step.has_value) join(passing(*step.has_value), [](auto passed, auto valued) { return valued & ~passed; });
        continue;
      }
      const rows::Mask last = results.back();
      results.pop_back();
      step.kind == all ? join(last, std::bit_and()) : join(last, std::bit_or());
    }
    if (!results.empty()) std::copy_n(results.front().begin(), words, live);
  });
}

}  // namespace th
