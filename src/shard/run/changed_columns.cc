#include "shard/run/changed_columns.h"

#include <algorithm>

#include "query/query.h"

namespace th {
namespace {

// A query may rest on a column that it does not read, as count(fee) does if `fee` cannot be null.
bool has_gained_nulls(const Column& column, std::uint64_t since) {
  return column.nullable && !column.is_hole() && std::ranges::any_of(*column.past, [since](const FormerColumn& former) {
           return !former.nullable && former.until_version >= since;
         });
}

bool fits(const Schema& schema, const ScanSpec& input, const abi::Input& declared, bool is_query) {
  return std::ranges::none_of(schema.columns, [&](const Column& column) {
    if (column.past->empty()) return false;
    if (is_query && has_gained_nulls(column, *input.known_change)) return true;
    for (std::size_t at = 0; at < std::min(input.columns.size(), declared.columns.size()); ++at) {
      if (input.columns[at] == column.id && (column.is_hole() || (column.nullable && !declared.columns[at].nullable)))
        return true;
    }
    return column.is_hole() && std::ranges::count(input.filters, column.id, &BoundFilter::column) > 0;
  });
}

}  // namespace

Result<> check_changed_columns(const Job& job, const Program& program, std::span<const OrderRun::Shard> shards) {
  const std::vector<abi::Stage>& stages = program.manifest().stages;
  const auto is_outdated = [&](const ScanSpec& input, std::uint32_t stage, std::size_t number) {
    if (stage >= stages.size() || number >= stages[stage].inputs.size()) return false;  // Its run refuses that.
    const rows::Shape* checked = nullptr;
    return std::ranges::any_of(shards, [&](const OrderRun::Shard& shard) {
      const rows::Shape* const shape = shard.version->changed_shape(input.table);
      return shape != nullptr && std::exchange(checked, shape) != shape &&
             !fits(shape->schema, input, stages[stage].inputs[number], query::is_query(job.native));
    });
  };
  bool outdated = false;
  for (std::size_t at = 0; at < job.inputs.size(); ++at) outdated |= is_outdated(job.inputs[at], job.stage, at);
  for (const Job::Reference& labels : job.references) outdated |= is_outdated(labels.input, labels.stage, 0);
  if (!outdated) return {};
  return fail(Code::unavailable, kColumnsChanged, "a column has been dropped or given nulls since the call began");
}

}  // namespace th
