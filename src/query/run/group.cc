#include "query/run/group.h"

#include "query/run/folds.h"
#include "query/run/key_index.h"
#include "query/run/sort.h"

namespace th::query {
namespace {

struct Groups {
  std::vector<Row> group_of;    // By row.
  std::vector<Row> first_rows;  // By group.
};

Result<Groups> find_groups(const Relation& input, std::span<const std::uint32_t> keys, Work& work,
                           std::uint64_t most = UINT64_MAX) {
  KeyIndex index = TH_TRY(KeyIndex::make(columns_at(input, keys), input.rows, work));
  Groups groups{std::vector<Row>(input.rows)};
  for (Row row = 0; row < input.rows && groups.first_rows.size() < most; ++row) {
    TH_TRY(work.spend(keys.size() + 1));
    const Row first = index.add(row);
    groups.group_of[row] = first == row ? groups.first_rows.size() : groups.group_of[first];
    if (first == row) groups.first_rows.push_back(row);
  }
  return groups;
}

Result<Values> aggregate(const GroupPlan& plan, const GroupPlan::Aggregate& wanted, const Relation& input,
                         Grouped grouped, Work& work) {
  const Values& values = input[wanted.column];
  const Values* const weights = wanted.weights ? &input[*wanted.weights] : nullptr;
  const auto of = [&](const Values* counts, Grouped members) {
    return wanted.fold == Fold::list ? fold_into_lists(wanted.type, wanted.separator, values, counts, members, work)
                                     : fold(wanted.fold, values, counts, members, work, wanted.pick);
  };
  if (!wanted.distinct) return of(weights, grouped);
  std::vector<std::uint32_t> keys = plan.keys;
  keys.push_back(wanted.column);
  std::vector<Row> group_of(input.rows, kNoRow);
  for (const Row row : TH_TRY(find_groups(input, keys, work)).first_rows) group_of[row] = grouped.group_of[row];
  return of(nullptr, {group_of, grouped.groups});
}

}  // namespace

Result<Relation> group(const GroupPlan& plan, const Relation& input, Work& work) {
  const Groups groups = TH_TRY(find_groups(input, plan.keys, work));
  Relation output{plan.keys.empty() ? 1 : static_cast<Row>(groups.first_rows.size())};
  for (const std::uint32_t key : plan.keys) output.add(TH_TRY(gather(input[key], groups.first_rows, work)));
  for (const GroupPlan::Aggregate& wanted : plan.aggregates) {
    const std::uint64_t held_bytes = work.held_bytes();
    output.add(TH_TRY(aggregate(plan, wanted, input, {groups.group_of, output.rows}, work)));
    if (wanted.fold != Fold::list) work.hold_only(held_bytes + output.rows * Values::kCellBytes);
  }
  return gather(output, TH_TRY(sorted_rows(output, first_columns(plan.keys.size()), work)), work);
}

Result<Relation> distinct(const DistinctPlan& plan, const Relation& input, Work& work) {
  return gather(input, TH_TRY(find_groups(input, plan.keys, work, plan.most)).first_rows, work);
}

}  // namespace th::query
