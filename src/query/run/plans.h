#pragma once

#include <optional>

#include "query/run/term.h"
#include "tallyhost/abi/messages.h"

namespace th::query {

// What the values of a term come to in a group. Nulls are left out.
enum class Fold : std::uint8_t { count, sum, min, max };

// What hosts do with each row: a `row` function as data. It is the job's arguments, so it is stored with the recipes of
// slices. It has no filter that a scan applies, so queries that differ only in those share their slices.
struct RowPlan {
  struct Measure {
    Fold fold = Fold::count;
    TermId term = 0;

    bool operator==(const Measure&) const = default;
  };
  // The first tally has the groups. Each other one has the distinct values of a term in each group, as its last key,
  // and leaves out the rows where that is null.
  struct Tally {
    std::vector<TermId> keys;
    bool composite = false;  // See keys.h. Otherwise it has no key, or one that is a text or never null.
    abi::Ranking ranking = abi::Ranking::none;
    std::vector<Measure> measures;
  };

  std::string table;
  std::vector<abi::ColumnUse> columns;  // The inputs of the terms.
  std::vector<Term> terms;
  std::optional<TermId> where;
  std::vector<Tally> tallies;
};

// What the coordinator does with the groups. The inputs of its terms are the keys, and then the aggregates.
struct GroupPlan {
  struct Aggregate {
    Fold fold = Fold::count;
    std::uint32_t tally = 0;
    std::uint32_t measure = 0;  // Only in the first tally.
  };
  struct Sort {
    TermId term = 0;
    bool descending = false;
    bool nulls_first = false;
  };
  struct Output {
    std::string name;
    TermId term = 0;
  };

  std::vector<Aggregate> aggregates;
  std::vector<Term> terms;
  std::optional<TermId> having;
  std::vector<Sort> sorts;  // Ties go by the keys.
  std::vector<Output> outputs;
  std::uint64_t offset = 0;
  std::uint64_t limit = UINT64_MAX;
};

inline Type type_of(abi::ColumnType type, std::uint8_t scale) {
  using enum abi::ColumnType;
  if (type == float64) return {Kind::real};
  if (type == boolean) return {Kind::boolean};
  if (type == string) return {Kind::text};
  return type == timestamp ? Type{Kind::time} : Type{Kind::exact, scale};
}

}  // namespace th::query
