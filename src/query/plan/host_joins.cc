#include "query/plan/host_joins.h"

#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/scan.h"

namespace th::query {
namespace {

// About what a group takes of `call_bytes`, with room to spare.
constexpr std::uint64_t kBytesOfAKey = 128;

// Hosts keep one partition of `kept` in memory, and scan `scanned` past it.
struct Pair {
  Source* scanned = nullptr;
  Source* kept = nullptr;
};

bool has_one_row_for_a_key(const Source& source) { return source.table.schema->primary_key.size() == 1; }

Source* keyed_by(const Context& context, Block& block, TermId id) {
  const Context::Input input = context.input_of(id);
  const auto found = std::ranges::find(block.sources, input.owner, &Source::owner);
  const bool is_key = input.stored != nullptr && found != block.sources.end() && !found->is_prepared() &&
                      input.stored->id == found->table.schema->partition_by;
  return is_key ? &*found : nullptr;
}

// `left` is the table whose LEFT JOIN has the condition, or null.
std::optional<Pair> pair_of(Context& context, Block& block, TermId condition, const Source* left) {
  const auto sides = sides_of_equality(context.terms, condition);
  if (!sides) return std::nullopt;
  Pair pair{keyed_by(context, block, sides->first), keyed_by(context, block, sides->second)};
  if (pair.scanned == nullptr || pair.kept == nullptr || pair.scanned == pair.kept) return std::nullopt;
  if (pair.scanned > pair.kept) std::swap(pair.scanned, pair.kept);
  if (pair.scanned->is_left || (pair.kept->is_left ? pair.kept : nullptr) != left) return std::nullopt;
  const Owners both = only(pair.scanned->owner) | only(pair.kept->owner);
  if (!std::ranges::all_of(pair.kept->on, [&](TermId id) { return context.rests_within(id, both); }))
    return std::nullopt;
  if (left == nullptr && has_one_row_for_a_key(*pair.scanned) && !has_one_row_for_a_key(*pair.kept))
    std::swap(pair.scanned, pair.kept);
  return pair;
}

std::optional<Pair> find_pair(Context& context, Block& block) {
  for (const Source& source : block.sources) {
    const bool is_first = &source == block.sources.data();
    for (const TermId condition : conjuncts_of(context.terms, is_first ? block.where : source.on)) {
      if (const auto pair = pair_of(context, block, condition, is_first ? nullptr : &source)) return pair;
    }
  }
  return std::nullopt;
}

Result<bool> has_more_rows(Context& context, const Source& source, std::vector<TermId> where, std::uint64_t rows) {
  const TermId one = TH_TRY(context.terms.integer(1));
  const Scan scan{.source = &source, .where = std::move(where), .aggregates = {{{Fold::count, one}, kNoTerm}}};
  const Relation* const count = context.surroundings.rows_of(TH_TRY(plan_scan(context, scan)).tree);
  return count != nullptr && (*count)[0].cells[0] > rows;
}

// Moves those that rest only on these owners to the result.
std::vector<TermId> take_within(Context& context, std::vector<TermId>& conditions, Owners owners) {
  const auto taken =
      std::ranges::stable_partition(conditions, [&](TermId id) { return !context.rests_within(id, owners); });
  std::vector<TermId> own(taken.begin(), taken.end());
  conditions.erase(taken.begin(), taken.end());
  return own;
}

// If few rows of `source` pass its conditions, the scan needs only their keys, and visits only their partitions.
Result<bool> narrow_by(Context& context, const Source& source, Source& scanned) {
  if (source.is_left || source.before.empty() || TH_TRY(has_more_rows(context, source, source.before, kMostPassedKeys)))
    return false;
  const TermId key = TH_TRY(column_of(context, source, source.table.schema->partition_by));
  const TermId subject = TH_TRY(column_of(context, scanned, scanned.table.schema->partition_by));
  const Flow keys = TH_TRY(plan_scan(context, {.source = &source, .where = source.before, .keys = {key}}));
  const std::optional<TermId> list = TH_TRY(as_list(context, subject, keys, key, kMostPassedKeys));
  if (list) scanned.before.insert(scanned.before.begin(), *list);
  return list.has_value();
}

}  // namespace

Result<> move_join_to_hosts(Context& context, Block& block) {
  const std::optional<Pair> pair = context.level >= kPartitionLevel ? find_pair(context, block) : std::nullopt;
  if (!pair || !TH_TRY(has_more_rows(context, *pair->kept, {}, context.surroundings.call_bytes() / kBytesOfAKey)))
    return {};
  Source scanned = *pair->scanned;
  Source kept = *pair->kept;
  std::vector<TermId> where = conjuncts_of(context.terms, block.where);
  scanned.before = take_within(context, where, only(scanned.owner));
  kept.on = kept.is_left ? conjuncts_of(context.terms, kept.on)
                         : take_within(context, where, only(scanned.owner) | only(kept.owner));
  kept.before = take_within(context, kept.on, only(kept.owner));
  if (!TH_TRY(narrow_by(context, kept, scanned))) std::ignore = TH_TRY(narrow_by(context, scanned, scanned));
  for (const Term& column : kept.columns) context.hand_over(column, scanned.owner);
  scanned.joined.push_back(std::move(kept));
  block.where = std::move(where);
  *std::min(pair->scanned, pair->kept) = std::move(scanned);
  block.sources.erase(block.sources.begin() + (std::max(pair->scanned, pair->kept) - block.sources.data()));
  return {};
}

}  // namespace th::query
