#pragma once

#include "query/plan/block.h"

namespace th::query {

// What is wanted of one table. All its terms rest on that table alone, but for `having` and `sorts`.
struct Scan {
  struct Aggregated : Aggregate {
    TermId result = 0;
    bool unrounded = false;  // See StagePlan.
    bool once = false;       // See RowPlan::ByPartition::counted_once.

    // Hosts have minimums and maximums only of integers.
    bool needs_values(const Terms& terms) const {
      return !once && (distinct || (fold > Fold::sum && terms.type(term).kind == Kind::text));
    }
  };

  const Source* source = nullptr;
  std::vector<TermId> where;
  std::vector<TermId> keys;
  std::vector<Aggregated> aggregates;
  // Its groups stand for rows: its keys are columns, and `sorts` rests on them.
  bool lists_rows = false;
  bool folds_zeros = false;  // Its keys are those of a GROUP BY. Otherwise floats among them keep the sign of a zero.
  bool is_joined = false;    // On the coordinator.
  bool may_prune = false;    // See StagePlan, also for the next three.
  bool may_be_windowed = false;
  bool may_be_parted = false;
  bool may_add_floats = false;

  // Hosts may leave out the groups that fail these, or that are not among the first `limit`.
  std::vector<TermId> having;
  std::vector<SortTerm> sorts;
  std::uint64_t limit = UINT64_MAX;

  bool is_limited() const { return limit < abi::kKeepAll / 2; }
  // All that hosts compute for each row.
  std::vector<TermId> row_terms() const {
    std::vector<TermId> terms = where;
    terms.insert(terms.end(), keys.begin(), keys.end());
    for (const Aggregate& aggregate : aggregates) terms.push_back(aggregate.term);
    return terms;
  }
};

// Its columns have the keys and the aggregates' results.
Result<Flow> plan_scan(Context& context, Scan scan);
// The same as one stage, whatever Remedies there are.
Result<Flow> plan_stage(Context& context, Scan scan);

// No value of the partition key is in two partitions, so their distinct counts add up.
bool counts_keys(const Context& context, const Aggregate& aggregate, TermId partition_key);

// Those that the terms rest on, and that the source's hosts compute.
std::vector<TermId> windows_in(const Context& context, const Source& source, std::span<const TermId> used);

// Of a source that is stored.
Result<TermId> column_of(Context& context, const Source& source, ColumnId column);

}  // namespace th::query
