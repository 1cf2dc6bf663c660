#pragma once

#include "query/plan/terms.h"
#include "query/run/plans.h"
#include "query/sql/syntax.h"

namespace th::query {

// What SQL's aggregates are made of. A count or a sum of no values is zero.
struct Aggregate {
  Fold fold = Fold::count;
  TermId term = 0;
  bool distinct = false;
  Pick pick;
  std::string separator;  // Of a list.

  // Whether the aggregates of parts of a group give that of the whole. Any other is computed by fold() on the
  // coordinator, from each distinct value and the number of its rows.
  bool adds_up() const { return fold <= Fold::max && (!distinct || fold > Fold::sum); }
  bool has_window() const { return adds_up() || fold == Fold::quotient_sum; }
  bool operator==(const Aggregate&) const = default;
};

// The rows that an aggregate is of: a group, or the frame of a window.
class AggregatedRows {
 public:
  virtual ~AggregatedRows() = default;
  virtual bool may_be_none() const = 0;
  // Whether they are groups that have this key, and so not what it is made of.
  virtual bool have_key(TermId id) const = 0;
  // See Remedies::adds_floats.
  virtual bool add_floats() const { return false; }
  // `result` lacks only its number.
  virtual Result<TermId> add(Aggregate aggregate, Term result) = 0;
};

bool is_aggregate(std::string_view function);

// Of an aggregate's values if they are integers, where `of_term` is that of its term's.
int bits_of(Fold fold, int of_term);

enum class OfNone : std::uint8_t { null, zero };

// Whether the order of its rows shows in its value.
bool is_list_aggregate(std::string_view function);

// `args` are those of the call, with its FILTER, and then the values of its ORDER BY.
Result<TermId> bind_aggregate(Terms& terms, const Syntax& call, std::span<const TermId> args, AggregatedRows& rows,
                              OfNone sum_of_none = OfNone::null);

// A constant with the type of `result`.
Result<TermId> of_no_rows(Terms& terms, const Aggregate& aggregate, TermId result);

// An error unless a column can hold its values.
Result<TermId> storable(const Terms& terms, TermId id);
// An error unless its values can be sorted.
Result<> check_order(const Terms& terms, TermId id);

}  // namespace th::query
