#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// A leaf that runs beside the rows of one table. Its relation has the keys of its groups and then their aggregates, in
// order of the keys. Without keys there is one group, also of no rows.
struct StagePlan {
  struct Aggregate {
    Fold fold = Fold::count;
    std::uint32_t tally = 0;
    std::uint32_t measure = 0;
    bool unrounded = false;     // A sum of floats, as spell_real_sum() gives it.
    bool is_of_census = false;  // Its tally has a row for each group, and not the values.

    bool operator==(const Aggregate&) const = default;
  };

  RowPlan rows;
  abi::Plan plan;  // What a handler would return. Its arguments are `rows`.
  std::vector<Aggregate> aggregates;
  std::vector<Type> key_types;   // A float may travel as an integer, its cell, since a key has only one zero.
  bool lists_rows = false;       // Each group stands for rows that are equal.
  bool is_joined = false;        // The coordinator joins its groups to other rows.
  bool is_looked_up = false;     // Remedies::narrows_lookups would make it send less.
  bool may_be_windowed = false;  // So would Remedies::windows_groups.
  bool may_be_parted = false;    // So would Remedies::parts_groups.
  bool may_add_floats = false;   // So would Remedies::adds_floats.
  bool may_prune = false;        // Remedies::prunes would make it send less.
};

// The partial has the tallies of describe(stage.rows), or is empty if no row was read.
Result<Relation> read_groups(const StagePlan& stage, std::span<const abi::TallyView> partial, Work& work);

}  // namespace th::query
