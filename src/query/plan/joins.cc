#include "query/plan/joins.h"

#include <ranges>

#include "base/contains.h"
#include "query/plan/dependent.h"
#include "query/plan/derived.h"
#include "query/plan/filters.h"
#include "query/plan/first_rows.h"
#include "query/plan/flow.h"
#include "query/plan/host_joins.h"
#include "query/plan/latest_rows.h"

namespace th::query {
namespace {

using Side = Joins::Side;

// Whether it is null if all its arguments are.
bool keeps_null(Op op) {
  using enum Op;
  return contains(std::array{input, constant, to_real, round, within, listed, like, negation, bucket, month_bucket,
                             part_of_time, add, subtract, multiply, remainder, less, equal, call},
                  op);
}

// The sides that are likely to have few rows come first.
enum class Turn : std::uint8_t { narrow_by_key, limited, narrow, derived, whole, left };

Turn turn_of(const Side& side) {
  const std::vector<Block>& branches = side.source->branches;
  const bool is_narrow = !side.scan.where.empty() || !side.source->before.empty();
  if (side.source->is_left) return Turn::left;
  if (is_narrow && side.is_by_key) return Turn::narrow_by_key;
  if (!side.source->is_stored() && std::ranges::all_of(branches, &Block::is_limited)) return Turn::limited;
  if (is_narrow) return Turn::narrow;
  return side.source->is_stored() ? Turn::whole : Turn::derived;
}

bool is_within(Owners some, Owners all) { return (some & ~all).none(); }

// Whether the term is null if all columns of the owner are.
bool is_null_without(const Context& context, TermId id, Owner owner) {
  bool is_null = false;
  context.walk({&id, 1}, [&](TermId part) {
    const Op op = context.terms[part].op;
    is_null |= op == Op::input && context.input_of(part).owner == owner;
    return op != Op::input && keeps_null(op);
  });
  return is_null;
}

bool fails_without(const Context& context, TermId condition, Owner owner) {
  const Term& term = context.terms[condition];
  const bool is_not_null = term.op == Op::negation && context.terms[term.args[0]].op == Op::is_null;
  return is_null_without(context, is_not_null ? context.terms[term.args[0]].args[0] : condition, owner);
}

}  // namespace

// From the last, as its condition may do the same for one before it.
void simplify_left_joins(const Context& context, Block& block) {
  for (Source& source : block.sources | std::views::reverse) {
    const auto drops = [&](TermId condition) { return fails_without(context, condition, source.owner); };
    if (!source.is_left || is_lateral(context, source) ||
        !std::ranges::any_of(conjuncts_of(context.terms, block.where), drops))
      continue;
    source.is_left = false;
    std::ranges::copy(std::exchange(source.on, {}), std::back_inserter(block.where));
  }
}

Result<Joins> Joins::make(Context& context, Block& block) {
  Joins joins(context, block);
  for (Source& source : block.sources) {
    Side& side = joins.sides_.emplace_back(Scan{.source = &source, .lists_rows = !block.is_grouped}, &source);
    joins.all_sides_.set(source.owner);
    side.is_lateral = is_lateral(context, source);
    if (!source.is_stored()) continue;
    side.count = TH_TRY(context.add_column(Type()));
    side.scan.aggregates.push_back({{Fold::count, TH_TRY(context.terms.integer(1))}, side.count});
  }
  TH_TRY(joins.place_conditions());
  joins.find_primary_keys();
  for (Side& side : joins.sides_) side.scan.is_joined = !side.source->is_left && has_joins(context, block);
  return joins;
}

Side* Joins::sole_side_of(TermId id) {
  const Owners owners = context_.owners_of(id);
  const auto found = std::ranges::find(sides_, owners, [](const Side& side) { return only(side.source->owner); });
  return found != sides_.end() ? &*found : nullptr;
}

Result<> Joins::place_conditions() {
  for (const TermId condition : conjuncts_of(terms_, block_.where)) {
    Side* const side = context_.owners_of(condition).none() ? sides_.data() : sole_side_of(condition);
    (side != nullptr && !side->source->is_left ? side->scan.where : rest_).push_back(condition);
    // It fails where the LEFT JOIN finds no row, so the rows that fail it need not be found.
    if (side != nullptr && side->source->is_left && is_pushable(condition, *side))
      side->scan.where.push_back(condition);
  }
  for (Side& side : sides_) {
    for (const TermId condition : conjuncts_of(terms_, side.source->on))
      (is_within(context_.owners_of(condition), only(side.source->owner)) ? side.scan.where : side.on)
          .push_back(condition);
    for (const TermId condition : side.on) need(condition);
    for (const TermId id : side.source->outer_terms()) need(id);
  }
  for (TermId& condition : rest_) {
    condition = TH_TRY(by_key_of_join(condition));
    need(condition);
  }
  return {};
}

// `id IS NULL` asks whether a LEFT JOIN has found no row. A key of the join says the same, and travels anyway.
Result<TermId> Joins::by_key_of_join(TermId condition) {
  if (terms_[condition].op != Op::is_null) return condition;
  const Column* const tested = context_.input_of(terms_[condition].args[0]).stored;
  const Side* const side = sole_side_of(condition);
  if (tested == nullptr || tested->nullable || side == nullptr) return condition;
  for (const TermId tie : side->on) {
    if (terms_[tie].op != Op::equal) continue;
    for (const TermId key : terms_[tie].args) {
      if (terms_[key].op == Op::input && sole_side_of(key) == side) return terms_.is_null(key);
    }
  }
  return condition;
}

void Joins::find_primary_keys() {
  for (Side& side : sides_) {
    if (!side.source->is_stored()) continue;
    std::vector<ColumnId> matched;
    for (const TermId condition : side.source->is_left ? side.on : rest_) {
      if (terms_[condition].op != Op::equal) continue;
      for (const TermId arg : terms_[condition].args) {
        const Context::Input input = context_.input_of(arg);
        if (input.stored != nullptr && input.owner == side.source->owner) matched.push_back(input.stored->id);
      }
    }
    side.is_by_key =
        std::ranges::all_of(side.source->table.schema->primary_key, [&](ColumnId id) { return contains(matched, id); });
  }
}

// Where a LEFT JOIN finds no row, the term must be null like the columns.
bool Joins::is_pushable(TermId id, const Side& side) const {
  if (!side.source->is_stored() || context_.owners_of(id) != only(side.source->owner)) return false;
  // A row that the join drops may divide by zero.
  const bool defers = context_.surroundings.remedies().splits && has_joins(context_, block_);
  bool is_safe = true;
  context_.walk({&id, 1}, [&](TermId part) {
    return is_safe &= (!side.source->is_left || keeps_null(terms_[part].op)) && !(defers && terms_.is_failure(part));
  });
  return is_safe;
}

// A quotient is dear to send, so only a key is.
void Joins::need(TermId id) {
  context_.walk({&id, 1}, [&](TermId part) {
    Side* const side = sole_side_of(part);
    const Kind kind = terms_.type(part).kind;
    const bool travels =
        block_.is_grouped ? kind != Kind::quotient || contains(block_.keys, part)
                          : block_.has_windows && contains(block_.sort_terms(), part) && is_barred_time(terms_, part);
    if (side == nullptr || !(terms_[part].op == Op::input || (travels && is_pushable(part, *side)))) return true;
    if (!contains(side->scan.keys, part)) side->scan.keys.push_back(part);
    return false;
  });
}

Result<TermId> Joins::weight_of(const Side& side) {
  if (!side.source->is_left) return side.count;
  return terms_.coalesce(side.count, TH_TRY(terms_.integer(1)));
}

Result<std::optional<TermId>> Joins::weight_without(const Side* side) {
  std::optional<TermId> product;
  for (const Side& other : sides_) {
    if (&other == side || other.count == kNoTerm) continue;
    const TermId weight = TH_TRY(weight_of(other));
    product = product ? TH_TRY(terms_.arithmetic('*', *product, weight)) : weight;
  }
  return product;
}

// The table whose first rows give the first rows of the block, if the joins drop none of them.
Side* Joins::find_top() {
  if (block_.is_grouped || block_.has_windows || block_.distinct || block_.limit == UINT64_MAX) return nullptr;
  if (std::ranges::any_of(sides_, [](const Side& side) { return side.is_lateral && !side.source->is_left; }))
    return nullptr;
  Owners sorted;
  for (const SortTerm& sort : block_.sorts) sorted |= context_.owners_of(sort.term);
  const auto found = std::ranges::find_if(sides_, [&](const Side& side) {
    return side.source->is_stored() && !side.source->is_left && is_within(sorted, only(side.source->owner));
  });
  const auto inner = std::ranges::count(sides_, false, [](const Side& side) { return side.source->is_left; });
  return found != sides_.end() && std::cmp_equal(rest_.size() + 1, inner) ? &*found : nullptr;
}

Side* Joins::next_to_scan(const Side* last) {
  Side* next = nullptr;
  for (Side& side : sides_) {
    if (side.flow || side.is_lateral || &side == last || (last != nullptr && !last->flow && side.source->is_left))
      continue;
    if (next == nullptr || turn_of(side) < turn_of(*next)) next = &side;
  }
  return next;
}

// Gives the side the keys of those that have run, and says from how many of them.
Result<std::size_t> Joins::narrow(Side& side, std::size_t most) {
  std::set<const Side*> passed;
  if (!reads_tables(*side.source)) return 0;
  for (const TermId condition : side.source->is_left ? side.on : rest_) {
    auto pair = sides_of_equality(terms_, condition);
    if (!pair) continue;
    auto [own, theirs] = sole_side_of(pair->first) == &side ? *pair : std::pair(pair->second, pair->first);
    Side* const other = sole_side_of(theirs);
    if (sole_side_of(own) != &side || other == nullptr || !other->flow || other->source->is_left ||
        other->flow->tree->open != 0)
      continue;
    if (most == kMostPassedKeys && (terms_[own].op != Op::input || turn_of(*other) >= Turn::whole)) continue;
    if (const Relation* const rows = context_.surroundings.rows_of(other->flow->tree))
      other->flow->tree = make_tree(*rows);
    if (const std::optional<TermId> list =
            TH_TRY(as_list(context_, own, *other->flow, theirs, other->source->is_domain ? kMostListedValues : most))) {
      side.scan.where.push_back(*list);
      passed.insert(other);
    }
  }
  return passed.size();
}

Result<> Joins::scan(Side& side) {
  if (!side.source->is_stored()) {
    side.flow = TH_TRY(plan_source(context_, *side.source, side.scan.where, side.scan.keys));
    return {};
  }
  std::vector<TermId> ties = rest_;
  for (const Side& each : sides_) {
    std::ranges::copy(each.on, std::back_inserter(ties));
    std::ranges::copy(each.source->outer_terms(), std::back_inserter(ties));
  }
  side.flow = TH_TRY(plan_first_rows(context_, block_, side.scan, ties));
  if (!side.scan.keys.empty()) return {};
  // Without keys there is a group also of no rows.
  const TermId has_rows = TH_TRY(terms_.within(side.count, 1, kUnbounded));
  return filter(context_, *side.flow, {&has_rows, 1});
}

// One that a condition ties to those joined so far comes before one that would multiply them, which is counted.
Side* Joins::next_to_join(Owners joined, int& products) {
  Side* untied = nullptr;
  for (Side& side : sides_) {
    const Owners with_it = joined | only(side.source->owner);
    if (with_it == joined) continue;
    const auto is_ready = [&](TermId id) { return is_within(context_.owners_of(id) & all_sides_, with_it); };
    const auto ties = [&](TermId id) { return is_ready(id) && context_.owners_of(id)[side.source->owner]; };
    if (std::ranges::all_of(side.source->outer_terms(), is_ready) &&
        (side.source->is_left ? std::ranges::all_of(side.on, is_ready) : std::ranges::any_of(rest_, ties)))
      return &side;
    if (untied == nullptr) untied = &side;
  }
  products += untied != nullptr ? 1 : 0;
  return untied;
}

// The first from which the fewest joins multiply rows, as `b` in `a JOIN (b LEFT JOIN c ON …) ON a.x = coalesce(c.x,
// 0)`.
Side& Joins::first_to_join() {
  constexpr std::size_t kMostTried = 8;
  std::pair best(INT_MAX, sides_.data());
  for (Side& first : sides_ | std::views::take(kMostTried)) {
    if (first.source->is_left || first.is_lateral || best.first == 0) continue;
    int products = 0;
    for (Owners joined = only(first.source->owner); const Side* const side = next_to_join(joined, products);)
      joined.set(side->source->owner);
    best = std::min(best, {products, &first});
  }
  return *best.second;
}

Result<Flow> Joins::join_side(Flow flow, Side& side) {
  const Source& source = *side.source;
  const JoinKind kind = source.is_left ? JoinKind::left : JoinKind::inner;
  if (side.flow) return join(context_, kind, std::move(flow), *side.flow, side.on);
  if (!source.times)
    return join_dependent(context_, kind, std::move(flow), source, side.scan.where, side.scan.keys, side.on);
  flow = TH_TRY(add_series(context_, std::move(flow), *source.times, TH_TRY(terms_.add(source.columns[0]))));
  TH_TRY(filter(context_, flow, side.scan.where));
  TH_TRY(filter(context_, flow, side.on));
  return flow;
}

Result<Flow> Joins::join_all() {
  Side* const top = find_top();
  const auto scan_others = [&]() -> Result<> {
    while (Side* const side = next_to_scan(top)) {
      std::ignore = TH_TRY(narrow(*side, kMostPassedKeys));
      TH_TRY(scan(*side));
    }
    return {};
  };
  TH_TRY(scan_others());
  if (top != nullptr) {
    if (TH_TRY(narrow(*top, kMostListedValues)) == rest_.size()) {
      top->scan.sorts = block_.sorts;
      top->scan.limit = block_.end();
    }
    TH_TRY(scan(*top));
    TH_TRY(scan_others());
  }
  const Side& first = first_to_join();
  Flow flow = *first.flow;
  Owners joined = only(first.source->owner);
  for (int products = 0; Side* const side = next_to_join(joined, products);) {
    joined.set(side->source->owner);
    const auto waits = [&](TermId id) { return side->source->is_left || !is_within(context_.owners_of(id), joined); };
    const auto ready = std::ranges::stable_partition(rest_, waits);
    side->on.insert(side->on.end(), ready.begin(), ready.end());
    rest_.erase(ready.begin(), ready.end());
    flow = TH_TRY(join_side(std::move(flow), *side));
  }
  TH_TRY(filter(context_, flow, rest_));
  return flow;
}

}  // namespace th::query
