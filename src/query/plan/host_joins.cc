#include "query/plan/host_joins.h"

#include "query/plan/derived.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/planner.h"
#include "query/plan/preparation.h"

namespace th::query {
namespace {

using TermIds = std::vector<TermId>;

// About what a group takes of `call_bytes`, with room to spare.
constexpr std::uint64_t kBytesOfAKey = 128;

// All that a block computes for each row.
TermIds row_terms(const Block& block) {
  TermIds terms = block.is_grouped ? block.keys : block.last_terms();
  for (const Block::Aggregated& each : block.aggregates) terms.push_back(each.aggregate.term);
  for (const Source& source : block.sources) {
    std::ranges::copy(source.on, std::back_inserter(terms));
    std::ranges::copy(source.outer_terms(), std::back_inserter(terms));
  }
  std::ranges::copy(block.where, std::back_inserter(terms));
  return terms;
}

TermIds lookups_in(const Context& context, const Block& block) {
  TermIds lookups;
  context.walk(row_terms(block), [&](TermId id) {
    if (context.lookups.contains(id)) lookups.push_back(id);
    return true;
  });
  return lookups;
}

// Moves those that rest only on these owners to the result.
TermIds take_within(Context& context, TermIds& conditions, Owners owners) {
  conditions = conjuncts_of(context.terms, conditions);
  const auto taken =
      std::ranges::stable_partition(conditions, [&](TermId id) { return !context.rests_within(id, owners); });
  TermIds own(taken.begin(), taken.end());
  conditions.erase(taken.begin(), taken.end());
  return own;
}

// The owners of two partition keys that the condition equates, the lower first.
std::optional<std::pair<Owner, Owner>> tied_by_keys(const Context& context, TermId condition) {
  const auto sides = sides_of_equality(context.terms, condition);
  if (!sides) return std::nullopt;
  const Context::Input one = context.input_of(sides->first);
  const Context::Input other = context.input_of(sides->second);
  if (!one.is_partition_key || !other.is_partition_key || one.owner == other.owner) return std::nullopt;
  return std::pair<Owner, Owner>(std::minmax(one.owner, other.owner));
}

class HostJoins {
 public:
  HostJoins(Context& context, Block& block) : context_(context), block_(block) {}

  Result<> run() {
    TH_TRY(join_by_keys());
    for (const TermId id : lookups_in(context_, block_)) look_up_by_key(id);
    const auto is_target = [this](const Source& source) {
      return source.is_stored() && !source.is_left && context_.surroundings.sends_rows_to(source.table.name);
    };
    const auto target = std::ranges::find_if(block_.sources, is_target);
    return target != block_.sources.end() ? send_others_to(target->owner) : Result<>();
  }

 private:
  Source* find(Owner owner) {
    const auto found = std::ranges::find(block_.sources, owner, &Source::owner);
    return found != block_.sources.end() ? &*found : nullptr;
  }

  // Its conditions then apply before the join, where the scan can take them.
  void prepare(Source& scanned) {
    if (!scanned.is_prepared()) scanned.before = take_within(context_, block_.where, only(scanned.owner));
  }

  // Gives the conditions of its join that rest on it alone, and leaves the others in `on`.
  TermIds split_conditions(Source& other, Owners joined) {
    if (!other.is_left) other.on = take_within(context_, block_.where, joined | only(other.owner));
    return take_within(context_, other.on, only(other.owner));
  }

  // The first of the two places stays, as it is not that of a LEFT JOIN.
  void merge(Source& scanned, Source& other, HostJoin join) {
    context_.merge_owners(other.owner, scanned.owner);
    scanned.joined.push_back(std::move(join));
    if (&other < &scanned) std::swap(scanned, other);
    block_.sources.erase(block_.sources.begin() + (std::max(&scanned, &other) - block_.sources.data()));
  }

  Result<> join_by_keys() {
    for (const Source& source : block_.sources) {
      for (const TermId condition : conjuncts_of(context_.terms, source.is_left ? source.on : block_.where)) {
        const auto owners = tied_by_keys(context_, condition);
        Source* const first = owners ? find(owners->first) : nullptr;
        Source* const second = owners ? find(owners->second) : nullptr;
        if (first == nullptr || second != &source || first->is_left || first->is_prepared() || second->is_prepared())
          continue;
        const Owners both = only(first->owner) | only(second->owner);
        if (!std::ranges::all_of(second->on, [&](TermId id) { return context_.rests_within(id, both); })) continue;
        const auto has_a_row_a_key = [](const Source* one) { return one->table.schema->primary_key.size() == 1; };
        const bool keeps_first = !second->is_left && has_a_row_a_key(first) && !has_a_row_a_key(second);
        return keeps_first ? join_by_keys(*second, *first) : join_by_keys(*first, *second);
      }
    }
    return {};
  }

  // Hosts keep one partition of `kept` in memory, and scan the other past it.
  Result<> join_by_keys(Source& scanned, Source& kept) {
    if (!TH_TRY(has_too_many_rows(context_, kept, {}))) return {};
    prepare(scanned);
    const TermIds own = split_conditions(kept, only(scanned.owner));
    if (kept.is_left || !TH_TRY(narrow_by(kept, own, scanned)))
      std::ignore = TH_TRY(narrow_by(scanned, scanned.before, scanned));
    HostJoin join = TH_TRY(second_table(context_, kept, own, row_terms(block_)));
    join.kind = kept.is_left ? JoinKind::left : JoinKind::inner;
    join.on = kept.on;
    merge(scanned, kept, std::move(join));
    return {};
  }

  // If few rows of `source` pass its conditions, the scan needs only their keys, and visits only their partitions.
  Result<bool> narrow_by(const Source& source, const TermIds& where, Source& scanned) {
    if (where.empty() || TH_TRY(has_more_rows(context_, source, where, kMostPassedKeys))) return false;
    const TermId key = TH_TRY(column_of(context_, source, source.table.schema->partition_by));
    const TermId subject = TH_TRY(column_of(context_, scanned, scanned.table.schema->partition_by));
    const Flow keys = TH_TRY(plan_scan(context_, {.source = &source, .where = where, .keys = {key}}));
    const std::optional<TermId> list = TH_TRY(as_list(context_, subject, keys, key, kMostPassedKeys));
    if (list) scanned.before.insert(scanned.before.begin(), *list);
    return list.has_value();
  }

  void look_up_by_key(TermId id) {
    const std::shared_ptr<const HostJoin>& offer = context_.lookups.at(id).on_hosts;
    Source* const scanned = offer ? find(offer->outer) : nullptr;
    const auto is_own = [&](TermId arg) { return context_.rests_within(arg, only(offer->outer)); };
    if (scanned == nullptr || scanned->is_left || scanned->is_prepared() ||
        !std::ranges::all_of(context_.terms[id].args, is_own))
      return;
    prepare(*scanned);
    scanned->joined.emplace_back(*offer).rows.columns.back() = id;
    context_.hand_over(id, scanned->owner);
  }

  Result<> send_others_to(Owner target) {
    const TermIds lookups = lookups_in(context_, block_);
    const auto is_dependent = [this](TermId id) { return context_.lookups.at(id).dependent != nullptr; };
    if (!has_joins(context_, block_) || block_.certain || std::ranges::any_of(lookups, is_dependent) ||
        std::ranges::any_of(block_.sources,
                            [](const Source& one) { return one.recursion != 0 && one.branches.empty(); }) ||
        std::ranges::any_of(block_.sources, std::bind_front(is_lateral, std::cref(context_))))
      return {};
    prepare(*find(target));
    while (Source* const other = next_to_send(target)) {
      Block rows{.where = split_conditions(*other, only(target))};
      for (const TermId column : inputs_of(other->owner, row_terms(block_))) rows.outputs.push_back({"", column});
      HostJoin join{other->is_left ? JoinKind::left : JoinKind::inner, {}, std::exchange(other->on, {})};
      rows.sources.emplace_back(*other).is_left = false;
      join.rows = TH_TRY(plan_block(context_, std::move(rows)));
      merge(*find(target), *other, std::move(join));
    }
    Source& scanned = block_.sources[0];
    scanned.has_lookups = !lookups.empty();
    for (const TermId id : lookups) context_.hand_over(id, target);
    return {};
  }

  // As they were written, so the condition of a LEFT JOIN finds its columns.
  Source* next_to_send(Owner target) {
    const auto found =
        std::ranges::find_if(block_.sources, [&](const Source& source) { return source.owner != target; });
    return found != block_.sources.end() ? &*found : nullptr;
  }

  TermIds inputs_of(Owner owner, std::span<const TermId> used) const {
    TermIds inputs;
    context_.walk(used, [&](TermId id) {
      const bool is_own = context_.input_of(id).owner == owner;
      if (is_own) inputs.push_back(id);
      return !is_own;
    });
    return inputs;
  }

  Context& context_;
  Block& block_;
};

}  // namespace

Result<bool> has_more_rows(Context& context, const Source& source, TermIds where, std::uint64_t rows) {
  const TermId one = TH_TRY(context.terms.integer(1));
  const TermId result = TH_TRY(context.add_column(Type()));
  const Scan scan{.source = &source, .where = std::move(where), .aggregates = {{{Fold::count, one}, result}}};
  const Relation* const count = context.surroundings.rows_of(TH_TRY(plan_scan(context, scan)).tree);
  return count != nullptr && (*count)[0].cells[0] > rows;
}

Result<bool> has_too_many_rows(Context& context, const Source& source, TermIds where) {
  return has_more_rows(context, source, std::move(where), context.surroundings.call_bytes() / kBytesOfAKey);
}

bool has_joins(const Context& context, const Block& block) {
  return block.sources.size() > 1 || !lookups_in(context, block).empty();
}

Result<> move_joins_to_hosts(Context& context, Block& block) { return HostJoins(context, block).run(); }

Result<std::shared_ptr<const HostJoin>> match_on_hosts(Context& context, const Source& source,
                                                       std::span<const TermId> conditions) {
  if (!source.is_stored() || source.is_prepared()) return nullptr;
  TermIds on(conditions.begin(), conditions.end());
  const TermIds own = take_within(context, on, only(source.owner));
  for (const TermId condition : on) {
    const auto owners = tied_by_keys(context, condition);
    if (!owners || owners->second != source.owner) continue;
    const auto is_of_both = [&](TermId id) {
      return context.rests_within(id, only(owners->first) | only(source.owner));
    };
    if (!std::ranges::all_of(on, is_of_both) || !TH_TRY(has_too_many_rows(context, source, own))) break;
    HostJoin join = TH_TRY(second_table(context, source, own, on));
    const TermId yes = TH_TRY(context.terms.constant({{Kind::boolean}, 1}));
    std::ignore = TH_TRY(append(context, join.rows, {&yes, 1}));
    join.kind = JoinKind::first;
    join.on = on;
    join.outer = owners->first;
    return std::make_shared<const HostJoin>(std::move(join));
  }
  return nullptr;
}

}  // namespace th::query
