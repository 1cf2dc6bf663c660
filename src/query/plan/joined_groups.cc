#include "query/plan/joined_groups.h"

#include <ranges>

#include "base/contains.h"
#include "query/plan/flow.h"
#include "query/plan/joins.h"
#include "query/plan/narrowing.h"

namespace th::query {
namespace {

using Side = Joins::Side;

constexpr int kMostSplits = 6;

// Splits one aggregate into those that the hosts of one side compute, and a term of the joined row that gives its part
// of the whole. That of a count is to be summed, and null counts as none.
class Split {
 public:
  Split(Context& context, Joins& joins, Side& side, Fold fold)
      : context_(context), terms_(context.terms), joins_(joins), side_(side), fold_(fold) {}

  // Whether the side's values need not travel one by one.
  bool helps(TermId id, int depth = kMostSplits) const {
    if (joins_.is_pushable(id, side_) || has_default(terms_[id])) return true;
    const Term& term = terms_[id];
    if (depth == 0 || !splits(term)) return false;
    const TermId a = term.args[term.args.size() - 2];
    const TermId b = term.args.back();
    const bool in_a = helps(a, depth - 1);
    const bool in_b = helps(b, depth - 1);
    return (in_a || is_free(a)) && (in_b || is_free(b)) && (term.op == Op::multiply ? in_a != in_b : in_a || in_b);
  }

  // Of a term that helps(), or of one of its parts.
  Result<TermId> part_of(TermId id) {
    if (is_free(id)) return of_equal_rows(id);
    if (joins_.is_pushable(id, side_)) return on_hosts(id);
    const Term term = terms_[id];
    if (has_default(term)) return with_default(id, term.args[1]);
    if (term.op == Op::multiply) return of_product(term);
    const TermId a = TH_TRY(part_of(term.args[term.args.size() - 2]));
    const TermId b = TH_TRY(part_of(term.args.back()));
    if (term.op != Op::choose) return terms_.arithmetic(term.op == Op::add ? '+' : '-', a, b);
    joins_.need(term.args[0]);
    return terms_.choose(term.args[0], a, b);
  }

 private:
  bool is_free(TermId id) const { return !context_.owners_of(id)[side_.source->owner]; }

  // Such as coalesce(amount, 0), which is not null where a LEFT JOIN finds no row.
  bool has_default(const Term& term) const {
    return term.op == Op::coalesce && term.type.kind == Kind::exact && terms_[term.args[1]].op == Op::constant &&
           joins_.is_pushable(term.args[0], side_);
  }

  // A sum of floats is rounded once, so it goes through no arithmetic.
  bool splits(const Term& term) const {
    if (term.op == Op::choose) return !adds_floats(term.type) || terms_[term.args[2]].op == Op::null;
    if (term.type.kind != Kind::exact || fold_ > Fold::sum) return false;
    if (term.op == Op::multiply) return terms_.type(term.args[0]).kind == Kind::exact;
    return (term.op == Op::add || term.op == Op::subtract) && fold_ == Fold::sum && !term.nullable;
  }

  bool adds_floats(Type type) const { return fold_ == Fold::sum && type.is_float(); }

  Result<TermId> on_hosts(TermId id) {
    const bool unrounded = adds_floats(terms_.type(id));
    const Type type = fold_ == Fold::count ? Type() : unrounded ? Type{Kind::text} : terms_.type(id);
    const TermId result = TH_TRY(context_.add_column(type));
    side_.scan.aggregates.push_back({{fold_, id}, result, unrounded});
    return result;
  }

  Result<TermId> of_equal_rows(TermId id) {
    if (terms_[id].op == Op::null) return terms_.null();
    joins_.need(id);
    if (fold_ > Fold::sum) return id;
    const TermId rows = TH_TRY(joins_.weight_of(side_));
    return fold_ == Fold::count ? unless_null(id, rows) : terms_.arithmetic('*', id, rows);
  }

  Result<TermId> with_default(TermId id, TermId otherwise) {
    const TermId of_rows = TH_TRY(on_hosts(id));
    const TermId is_missing = TH_TRY(terms_.is_null(side_.count));
    return terms_.choose(is_missing, TH_TRY(of_equal_rows(otherwise)), of_rows);
  }

  Result<TermId> of_product(const Term& product) {
    const std::size_t own = is_free(product.args[0]) ? 1 : 0;
    const TermId factor = product.args[1 - own];
    joins_.need(factor);
    const TermId part = TH_TRY(part_of(product.args[own]));
    if (fold_ == Fold::count) return unless_null(factor, part);
    return terms_.add({.op = Op::multiply, .type = product.type, .args = {part, factor}});
  }

  Result<TermId> unless_null(TermId tested, TermId count) {
    const TermId is_null = TH_TRY(terms_.is_null(tested));
    return terms_.choose(is_null, TH_TRY(terms_.null()), count);
  }

  Context& context_;
  Terms& terms_;
  Joins& joins_;
  Side& side_;
  const Fold fold_;
};

// Has hosts add up the dividends of a sum of quotients, so that they send a sum for each divisor, and not each value.
class Dividends {
 public:
  Dividends(Context& context, Joins& joins, Side& side)
      : context_(context), terms_(context.terms), joins_(joins), side_(side) {}

  // The sum over one of the side's groups, of a term that its hosts can compute. Only rows that pass `guard` need it.
  Result<TermId> sum_of(TermId id, TermId guard) {
    const Term term = terms_[id];
    if (term.op == Op::null) return id;
    if (term.type.kind == Kind::exact) {
      const TermId sum = TH_TRY(context_.add_column(term.type));
      side_.scan.aggregates.push_back({{Fold::sum, TH_TRY(guarded(id, guard))}, sum});
      return terms_.convert(sum, {Kind::quotient}, "sum");
    }
    if (is_widened(term)) return sum_of(term.args[0], guard);
    if (term.op == Op::choose) return of_choice(term, guard);
    if (term.op == Op::divide) {
      // It is zero only where all dividends are null.
      const TermId divisor = TH_TRY(key(term.args[1], guard));
      const TermId is_zero = TH_TRY(terms_.within(divisor, 0, 0));
      return terms_.unguarded_arithmetic('/', TH_TRY(sum_of(term.args[0], guard)),
                                         TH_TRY(terms_.choose(is_zero, TH_TRY(terms_.null()), divisor)));
    }
    if (term.op == Op::multiply) {
      const std::size_t own = terms_.facts(term.args[0]).is_fixed ? 1 : 0;
      return terms_.arithmetic('*', TH_TRY(sum_of(term.args[own], guard)), TH_TRY(key(term.args[1 - own], guard)));
    }
    return terms_.arithmetic('*', TH_TRY(key(id, guard)), side_.count);
  }

 private:
  bool is_widened(const Term& term) const {
    return term.op == Op::to_real && terms_.type(term.args[0]).kind == Kind::exact;
  }

  Result<TermId> guarded(TermId id, TermId guard) { return terms_.choose(guard, id, TH_TRY(terms_.null())); }

  Result<TermId> key(TermId id, TermId guard) {
    if (terms_.facts(id).is_fixed) return id;
    id = TH_TRY(terms_.whole(TH_TRY(guarded(is_widened(terms_[id]) ? terms_[id].args[0] : id, guard))));
    joins_.need(id);
    return id;
  }

  Result<TermId> of_choice(const Term& choice, TermId guard) {
    const TermId no = TH_TRY(terms_.constant({{Kind::boolean}, 0}));
    const TermId test = TH_TRY(terms_.coalesce(choice.args[0], no));
    const TermId then = TH_TRY(sum_of(choice.args[1], TH_TRY(terms_.choose(guard, test, no))));
    const TermId other = TH_TRY(sum_of(choice.args[2], TH_TRY(terms_.choose(guard, TH_TRY(terms_.negate(test)), no))));
    return terms_.choose(TH_TRY(key(test, guard)), then, other);
  }

  Context& context_;
  Terms& terms_;
  Joins& joins_;
  Side& side_;
};

// What the coordinator folds for one aggregate.
struct Folded {
  Fold fold = Fold::count;
  TermId value = 0;
  bool distinct = false;
  std::optional<TermId> weight;
};

Result<Folded> plan_aggregate(Context& context, Joins& joins, const Aggregate& aggregate) {
  const Aggregate on_hosts = aggregate.fold == Fold::unrounded_sum ? Aggregate{Fold::sum, aggregate.term} : aggregate;
  const bool adds_up = on_hosts.adds_up() && (on_hosts.fold <= Fold::sum || !context.is_split(aggregate.term));
  for (Side& side : joins.sides()) {
    if (aggregate.fold == Fold::quotient_sum) {
      side.scan.may_add_floats |= context.owners_of(aggregate.term)[side.source->owner];
      if (!joins.is_pushable(aggregate.term, side)) continue;
      const TermId always = TH_TRY(context.terms.constant({{Kind::boolean}, 1}));
      return Folded{aggregate.fold, TH_TRY(Dividends(context, joins, side).sum_of(aggregate.term, always)),
                    /*distinct=*/false, TH_TRY(joins.weight_without(&side))};
    }
    Split split(context, joins, side, on_hosts.fold);
    if (!adds_up || side.is_by_key || !split.helps(aggregate.term)) continue;
    const TermId part = TH_TRY(split.part_of(aggregate.term));
    return Folded{aggregate.fold == Fold::count ? Fold::sum : aggregate.fold, part, /*distinct=*/false,
                  TH_TRY(joins.weight_without(&side))};
  }
  joins.need(aggregate.term);
  return Folded{aggregate.fold, aggregate.term, aggregate.distinct, TH_TRY(joins.weight_without(nullptr))};
}

using Part = std::vector<Block::Aggregated>;

// Hosts send a group for each combination of the buckets of all percentiles, and of the values of each aggregate that
// does not add up. Apart, those of each term make their own groups.
std::vector<Part> parts_of(const Context& context, const Block& block) {
  if (context.level < kPinningLevel || block.sources.size() != 1 || !block.sources[0].is_stored()) return {};
  std::map<TermId, Part> by_term;
  for (const Block::Aggregated& each : block.aggregates) {
    const bool is_apart = each.aggregate.fold == Fold::percentile || each.aggregate.fold == Fold::mode;
    by_term[is_apart ? each.aggregate.term : kNoTerm].push_back(each);
  }
  const auto parts = by_term | std::views::values;
  return {parts.begin(), parts.end()};
}

Result<Grouping> plan_grouping(Context& context, Block& block) {
  Joins joins = TH_TRY(Joins::make(context, block));
  for (const TermId key : block.keys) joins.need(key);
  joins.sides()[0].scan.may_be_parted = parts_of(context, block).size() > 1;
  std::vector<TermId> columns = block.keys;
  for (TermId& key : columns) key = contains(block.carried, key) ? key : TH_TRY(context.terms.with_one_zero(key));
  GroupPlan plan{places_from(0, block.keys.size())};
  const auto column_of = [&](TermId id) {
    columns.push_back(id);
    return static_cast<std::uint32_t>(columns.size() - 1);
  };
  for (const auto& [aggregate, result] : block.aggregates) {
    const Folded folded = TH_TRY(plan_aggregate(context, joins, aggregate));
    plan.aggregates.push_back({folded.fold, column_of(folded.value), folded.distinct,
                               folded.weight.transform(column_of), aggregate.pick, aggregate.separator,
                               context.terms.type(result)});
  }
  return Grouping{TH_TRY(project(context, TH_TRY(joins.join_all()), columns)), std::move(plan)};
}

Result<Flow> plan_together(Context& context, Block block) {
  std::vector<TermId> columns = block.keys;
  for (const Block::Aggregated& aggregate : block.aggregates) columns.push_back(aggregate.result);
  auto [flow, plan] = TH_TRY(narrow_percentiles(context, block, [&] { return plan_grouping(context, block); }));
  push(flow, std::move(plan));
  return Flow{std::move(flow.tree), std::move(columns)};
}

// All parts read one snapshot, and so have the same groups. Each gives nulls for the aggregates of the others.
Result<Flow> plan_apart(Context& context, const Block& block, std::span<const Part> parts, PlanGroups plan_groups) {
  std::vector<Tree> trees;
  for (const Part& part : parts) {
    Block own{.sources = block.sources,
              .where = block.where,
              .is_grouped = true,
              .keys = block.keys,
              .carried = block.carried,
              .aggregates = part};
    std::vector<TermId> columns = block.keys;
    for (const auto& [aggregate, result] : block.aggregates) {
      const bool is_own = std::ranges::count(part, result, &Block::Aggregated::result) != 0;
      columns.push_back(is_own ? result : TH_TRY(context.terms.constant({context.terms.type(result)})));
    }
    trees.push_back(TH_TRY(project(context, TH_TRY(plan_groups(context, own)), columns)).tree);
  }
  Flow flow{make_tree(AppendPlan(), std::move(trees)), block.keys};
  GroupPlan plan{places_from(0, block.keys.size())};
  for (const auto& [aggregate, result] : block.aggregates) {
    plan.aggregates.push_back({Fold::max, static_cast<std::uint32_t>(flow.columns.size())});
    flow.columns.push_back(result);
  }
  push(flow, std::move(plan));
  return flow;
}

}  // namespace

Result<Flow> plan_joined_groups(Context& context, const Block& block, PlanGroups plan_groups) {
  const std::vector<Part> parts = parts_of(context, block);
  return parts.size() > 1 && context.surroundings.remedies().parts_groups
             ? plan_apart(context, block, parts, plan_groups)
             : plan_together(context, block);
}

}  // namespace th::query
