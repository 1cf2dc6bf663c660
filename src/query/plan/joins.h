#pragma once

#include "query/plan/scan.h"

namespace th::query {

// A LEFT JOIN becomes an inner one if WHERE drops the rows that it adds. That can be joined in any order.
void simplify_left_joins(const Context& context, Block& block);

// Plans the FROM and WHERE of a block, so that no row leaves its host unless it was asked for.
//
// The hosts of each table apply its own conditions, group its rows by whatever the rest of the block needs of them, and
// count each group. The coordinator joins those groups, and a joined row stands for the product of their counts. In
//
//   SELECT m.tier, sum(p.amount) FROM payments p JOIN merchants m ON m.id = p.merchant GROUP BY m.tier
//
// `payments` gives a sum for each merchant, and `merchants` a count for each id and tier. So the labels come after the
// sums, and never enter those that a host keeps.
//
// A side with conditions runs first. If it has few keys, they become a condition of the sides that it is joined to.
class Joins {
 public:
  struct Side {
    Scan scan;
    Source* source = nullptr;
    std::vector<TermId> on;    // What is left of its LEFT JOIN's condition.
    bool is_by_key = false;    // It is joined by its whole primary key, as a small table is.
    bool is_lateral = false;   // It is planned only when it is joined.
    TermId count = kNoTerm;    // Of the rows that one of its groups has. Only if it is stored.
    std::optional<Flow> flow;  // Once it is planned.
  };

  // Both outlive it.
  static Result<Joins> make(Context& context, Block& block);

  std::span<Side> sides() { return sides_; }

  // Whether the side's hosts can compute it for each row, in the coordinator's place.
  bool is_pushable(TermId id, const Side& side) const;
  // Has the sides give what the term needs.
  void need(TermId id);
  // How many rows a joined row stands for, not counting those of one side. Nothing is one.
  Result<std::optional<TermId>> weight_without(const Side* side);
  Result<TermId> weight_of(const Side& side);

  // Once all needs are known.
  Result<Flow> join_all();

 private:
  Joins(Context& context, Block& block) : context_(context), terms_(context.terms), block_(block) {}

  Side* sole_side_of(TermId id);
  Result<> place_conditions();
  Result<TermId> by_key_of_join(TermId condition);
  void find_primary_keys();
  Side* find_top();
  Side* next_to_scan(const Side* last);
  Result<std::size_t> narrow(Side& side, std::size_t most);
  Result<> scan(Side& side);
  Side* next_to_join(Owners joined, int& products);
  Side& first_to_join();
  Result<Flow> join_side(Flow flow, Side& side);

  Context& context_;
  Terms& terms_;
  Block& block_;
  std::vector<Side> sides_;
  Owners all_sides_;
  std::vector<TermId> rest_;  // Conditions of WHERE that no side can apply alone.
};

}  // namespace th::query
