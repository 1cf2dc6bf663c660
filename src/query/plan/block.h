#pragma once

#include "query/plan/aggregates.h"
#include "query/plan/context.h"

namespace th::query {

struct Block;

// One of the things that a SELECT joins: a table, rows in memory, the rows of other selects, a recursion, a series or a
// Domain.
struct Source {
  Owner owner = 0;
  Table table;
  std::vector<Block> branches;
  SetOperation operation = SetOperation::union_all;
  // Of a FULL JOIN of its two branches, whose outputs are its columns side by side.
  std::optional<std::vector<TermId>> full_on;
  std::optional<Domain> domain;  // That its branches depend on. Its last column has the number of a row's binding.
  std::optional<TermId> times;   // Its one column counts up to this.
  bool is_domain = false;
  std::uint32_t recursion = 0;  // As in From.
  // Its inputs by position. Those of a table become terms only once they are used.
  std::vector<Term> columns;
  bool is_left = false;  // It is on the right of a LEFT JOIN, whose condition is `on`.
  std::vector<TermId> on;
  // Its hosts may compute windows, joins and lookups, which gives it further columns. That is done with the rows that
  // pass `before`.
  bool has_windows = false;
  bool has_lookups = false;
  std::vector<HostJoin> joined;
  std::vector<TermId> before;

  bool is_prepared() const { return has_windows || has_lookups || !joined.empty(); }
  // Beyond its columns if the input is none of them.
  std::size_t position_of(const Term& input) const { return input.low.low - columns[0].low.low; }
  bool is_stored() const { return table.schema != nullptr; }
  // One row without columns, as for a SELECT without FROM.
  bool is_unit() const { return columns.empty(); }
  // The terms of other sources that its rows depend on.
  std::vector<TermId> outer_terms() const {
    return domain ? domain->outer : times ? std::vector{*times} : std::vector<TermId>();
  }
};

// One SELECT whose names have become terms, with the nested ones that could be flattened into it. Its parts apply in
// this order. The condition of an inner join is among those of `where`.
struct Block {
  struct Aggregated {
    Aggregate aggregate;
    TermId result = 0;
  };
  struct Output {
    std::string name;
    TermId term = 0;
    Oid declared = 0;  // PostgreSQL's type, where the syntax tells more than the term.
    // Only of a join in brackets. See Scope::Name.
    std::string table;
    bool is_merged = false;
    bool marks_rows = false;
    bool is_joint = false;  // Of the output before it.
  };
  // Groups that exist even without rows: one for each row of the source that passes `where`.
  struct Certain {
    Source source;
    std::vector<TermId> where;
    std::vector<TermId> keys;
  };

  std::vector<Source> sources;  // The first is not on the right of a LEFT JOIN.
  std::vector<TermId> where;
  bool is_grouped = false;  // Then what follows rests on a column only through a key or an aggregate.
  std::vector<TermId> keys;
  std::vector<TermId> carried;  // Keys that the statement does not group by, and that other keys determine.
  std::vector<Aggregated> aggregates;
  std::optional<Certain> certain;
  bool may_be_windowed = false;  // See groups_as_windows().
  std::vector<TermId> having;
  bool has_windows = false;
  std::vector<TermId> qualify;  // Conditions on the windows.
  std::vector<Output> outputs;
  bool distinct = false;
  std::vector<SortTerm> sorts;
  std::uint64_t offset = 0;
  std::uint64_t limit = UINT64_MAX;

  bool is_limited() const { return offset != 0 || limit != UINT64_MAX; }
  // How many of its sorted rows matter.
  std::uint64_t end() const { return offset + std::min(limit, UINT64_MAX - offset); }
  // Whether a condition on its outputs could as well be one of its own.
  bool takes_conditions() const { return !has_windows && !is_limited(); }
  void add_condition(TermId condition) { (has_windows ? qualify : is_grouped ? having : where).push_back(condition); }

  std::vector<TermId> output_terms() const {
    std::vector<TermId> terms;
    for (const Output& output : outputs) terms.push_back(output.term);
    return terms;
  }
  std::vector<TermId> sort_terms() const {
    std::vector<TermId> terms;
    for (const SortTerm& sort : sorts) terms.push_back(sort.term);
    return terms;
  }
  // All that rests on its groups, or else on its rows.
  std::vector<TermId> last_terms() const {
    std::vector<TermId> terms = output_terms();
    for (const SortTerm& sort : sorts) terms.push_back(sort.term);
    terms.insert(terms.end(), qualify.begin(), qualify.end());
    return terms;
  }
};

// Gives the groups of a block that pass its HAVING. Their columns are the keys and the aggregates.
using PlanGroups = Result<Flow> (*)(Context&, Block&);

}  // namespace th::query
