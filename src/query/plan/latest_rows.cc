#include "query/plan/latest_rows.h"

#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/host_joins.h"
#include "query/plan/narrowing.h"
#include "query/plan/planner.h"
#include "query/plan/scan.h"

namespace th::query {
namespace {

constexpr std::uint64_t kGrowth = 32;
constexpr std::uint64_t kBytesOfARow = 512;  // Of `call_bytes`, with room for several hosts.

Result<const Relation*> rows_of(Context& context, Block block) {
  const Tree tree = TH_TRY(plan_block(context, std::move(block))).tree;
  return tree->open == 0 ? context.surroundings.rows_of(tree) : nullptr;
}

// What the block's last row is sorted by, if it has all the rows of its LIMIT and that is not null.
Result<std::optional<Int128>> last_time(Context& context, Block block) {
  const std::uint64_t wanted = block.limit;
  block.outputs.push_back({"", block.sorts[0].term});
  const Relation* const rows = TH_TRY(rows_of(context, std::move(block)));
  if (rows == nullptr || rows->rows < wanted) return std::nullopt;
  return TH_TRY(constant_at(*rows->columns.back(), rows->rows - 1)).value;
}

std::vector<TermId> own_conditions(Context& context, const Block& block, const Source& source) {
  std::vector<TermId> conditions = conjuncts_of(context.terms, block.where);
  std::erase_if(conditions, [&](TermId id) { return !context.rests_within(id, only(source.owner)); });
  return conditions;
}

// Gives whether it is done, and not for want of room.
Result<bool> set_bar(Context& context, Block& block, const Source& source, std::uint64_t most) {
  Terms& terms = context.terms;
  const TermId time = block.sorts[0].term;
  Block own{.sources = {source}, .where = own_conditions(context, block, source), .sorts = block.sorts, .limit = 1};
  for (std::uint64_t count = block.end(); count <= most; count *= kGrowth) {
    own.offset = count - 1;
    const std::optional<Int128> bar = TH_TRY(last_time(context, own));
    if (!bar) return true;
    const TermId reaches = TH_TRY(terms.within(time, *bar, kUnbounded));
    Block barred = block;
    if (block.has_windows) {
      barred.sorts[0].term = TH_TRY(terms.choose(reaches, time, TH_TRY(terms.null())));
    } else {
      barred.where.push_back(reaches);
    }
    if (!TH_TRY(last_time(context, barred))) continue;
    block = std::move(barred);
    return true;
  }
  return false;
}

// A condition on the source alone that all rows pass which the joins keep, and few others.
Result<std::optional<TermId>> is_kept_by_joins(Context& context, const Block& block, const Source& source) {
  std::vector<TermId> ties = conjuncts_of(context.terms, block.where);
  std::erase_if(ties, [&](TermId id) { return context.rests_within(id, only(source.owner)); });
  for (const Source& each : block.sources) {
    std::ranges::copy(each.on, std::back_inserter(ties));
    std::ranges::copy(each.outer_terms(), std::back_inserter(ties));
  }
  std::vector<TermId> columns;
  context.walk(ties, [&](TermId id) {
    if (context.input_of(id).owner == source.owner) columns.push_back(id);
    return true;
  });
  const TermId hash = TH_TRY(hash_of(context.terms, columns));
  Flow kept = TH_TRY(plan_block(
      context,
      {.sources = block.sources, .where = block.where, .is_grouped = true, .keys = {hash}, .outputs = {{"", hash}}}));
  return kept.tree->open == 0 ? as_list(context, hash, std::move(kept), hash, kMostListedValues) : std::nullopt;
}

Result<> leave_out_early_rows(Context& context, Block& block, const Source& source) {
  const std::uint64_t usual = context.surroundings.call_bytes() / kBytesOfARow;
  const std::uint64_t most = std::max(usual, block.end());
  // To find the bar of a large limit costs more than it saves, unless most rows are earlier.
  if (most > usual && (most > context.surroundings.call_bytes() ||
                       !TH_TRY(has_more_rows(context, source, own_conditions(context, block, source), 2 * most))))
    return {};
  if (TH_TRY(set_bar(context, block, source, most))) return {};
  // A LIMIT that cuts no row needs no order.
  Block unsorted = block;
  unsorted.sorts.clear();
  const Relation* const rows = block.offset == 0 ? TH_TRY(rows_of(context, std::move(unsorted))) : nullptr;
  if (rows != nullptr && rows->rows < block.limit) {
    block.sorts.clear();
  } else if (const std::optional<TermId> is_kept = TH_TRY(is_kept_by_joins(context, block, source))) {
    block.where.push_back(*is_kept);
    std::ignore = TH_TRY(set_bar(context, block, source, most));
  }
  return {};
}

}  // namespace

Result<> take_latest_rows(Context& context, Block& block, bool stands_alone) {
  const auto first = std::ranges::find_if(
      block.sources, [](const Source& source) { return source.is_stored() || !source.branches.empty(); });
  if (first == block.sources.end() || !first->is_stored() || first->is_left) return {};
  const ColumnId time = first->table.schema->order_by;
  if (!time || block.limit == 0) return {};
  block.sorts.push_back({TH_TRY(column_of(context, *first, time)), /*descending=*/true});
  const bool needs_bar = !first->is_prepared() && (block.has_windows || has_joins(context, block));
  return stands_alone && needs_bar ? leave_out_early_rows(context, block, Source(*first)) : Result<>();
}

bool is_barred_time(const Terms& terms, TermId id) {
  const Term& term = terms[id];
  if (term.op != Op::choose || terms[term.args[1]].op != Op::input || terms[term.args[2]].op != Op::null) return false;
  const Term& test = terms[term.args[0]];
  return test.op == Op::within && test.args[0] == term.args[1];
}

}  // namespace th::query
