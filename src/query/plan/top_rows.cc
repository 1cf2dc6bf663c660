#include "query/plan/top_rows.h"

#include "base/contains.h"

namespace th::query {
namespace {

// The highest comes first, and a null last.
Result<TermId> score_of(Terms& terms, std::span<const SortTerm> sorts) {
  if (sorts.empty()) return terms.integer(0);
  const auto [term, descending, nulls_first] = sorts[0];
  if (nulls_first && terms[term].nullable) return terms.is_null(term);
  if (terms.type(term).kind == Kind::text) return terms.integer(0);
  if (!descending) return reversed(terms, term);
  return terms.type(term).is_float() ? terms.only_float(term) : term;
}

Result<std::vector<TermId>> keys_of(Terms& terms, std::span<const SortTerm> sorts,
                                    std::vector<std::uint32_t>& flipped) {
  std::vector<TermId> keys;
  for (const auto [value, descending, nulls_first] : sorts) {
    const TermId term = TH_TRY(terms.packed(value));
    if (nulls_first && terms[term].nullable) keys.push_back(TH_TRY(terms.negate(TH_TRY(terms.is_null(term)))));
    const bool is_text = terms.type(term).kind == Kind::text;
    if (descending && is_text) flipped.push_back(keys.size());
    keys.push_back(TH_TRY(descending && !is_text ? reversed(terms, term) : terms.with_one_zero(term)));
  }
  return keys;
}

}  // namespace

// A float's cell sorts as the float does, once its zero has lost its sign.
Result<TermId> reversed(Terms& terms, TermId id) {
  if (terms.type(id).is_float()) id = TH_TRY(terms.with_one_zero(TH_TRY(terms.convert(id, {Kind::real}, "ORDER BY"))));
  const TermId minus_one = TH_TRY(terms.integer(-1));
  return terms.add({.op = Op::subtract, .args = {minus_one, id}});
}

Result<std::optional<abi::Ordering>> find_top_rows(Context& context, Scan& scan, RowPlan::ByPartition& by_partition) {
  if (!scan.is_limited()) return std::nullopt;
  Terms& terms = context.terms;
  const Schema& schema = *scan.source->table.schema;
  const TermId time = schema.order_by ? TH_TRY(column_of(context, *scan.source, schema.order_by)) : kNoTerm;
  std::erase_if(scan.sorts, [&](SortTerm sort) { return terms.facts(sort.term).is_fixed; });
  if (scan.sorts.empty() && time != kNoTerm) scan.sorts.push_back({time, /*descending=*/true});
  std::vector<std::uint32_t> flipped;
  std::vector<TermId> keys = TH_TRY(keys_of(terms, scan.sorts, flipped));
  std::vector<TermId> readable = keys;
  for (const std::uint32_t place : flipped) readable[place] = kNoTerm;
  // With the partition key, no group is in two partitions.
  const TermId key = TH_TRY(column_of(context, *scan.source, schema.partition_by));
  if (!contains(scan.keys, key)) scan.keys.push_back(key);
  std::ranges::copy_if(scan.keys, std::back_inserter(keys), [&](TermId id) { return !contains(readable, id); });
  scan.keys = std::move(keys);
  const TermId score = TH_TRY(score_of(terms, scan.sorts));
  const auto place = static_cast<std::uint32_t>(scan.aggregates.size());
  scan.aggregates.push_back({{Fold::max, score}, kNoTerm});
  abi::Ordering ordering{.keep = std::max(static_cast<std::uint32_t>(scan.limit), 1U), .first = place, .second = place};
  if (score == time && !terms[time].nullable && flipped.empty() && !scan.source->is_prepared()) {
    ordering.cell_column = schema.find(schema.order_by)->name;
    return ordering;
  }
  ordering.local = true;
  by_partition = {.best_rows = ordering.keep, .descending = std::move(flipped)};
  return ordering;
}

}  // namespace th::query
