#include "query/plan/grouping_sets.h"

#include "base/contains.h"
#include "query/plan/derived.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

// A condition that `number` is that of a set that passes the test.
template <class Test>
Result<TermId> in_sets(Terms& terms, TermId number, std::span<const std::vector<std::size_t>> sets, Test test) {
  std::vector<Constant> numbers;
  for (std::size_t at = 0; at < sets.size(); ++at) {
    if (test(sets[at])) numbers.push_back({Type(), at + 1});
  }
  if (numbers.size() == sets.size()) return terms.constant({{Kind::boolean}, 1});
  return terms.listed(number, std::move(numbers));
}

}  // namespace

std::string spell_column(TermId term, std::string_view name) { return fmt::format("#{}:{:?}", term, name); }

Result<GroupingSets> GroupingSets::apply(Context& context, Block& block, std::span<const Written> written,
                                         std::span<const std::vector<std::size_t>> sets) {
  Terms& terms = context.terms;
  const Source numbers = block.sources.emplace_back(TH_TRY(series_source(context, TH_TRY(terms.integer(sets.size())))));
  const TermId number = TH_TRY(terms.add(numbers.columns[0]));
  GroupingSets result;
  Block::Certain totals{numbers, {TH_TRY(in_sets(terms, number, sets, std::ranges::empty))}};
  block.keys.clear();
  for (const Written& key : written) {
    if (terms.facts(key.term).is_fixed) return unsupported("a constant in a grouping set");
    const auto has_it = [&](const auto& set) {
      return std::ranges::any_of(set, [&](auto at) { return written[at].name.spelling == key.name.spelling; });
    };
    Key& own = result.keys_[key.name.spelling];
    own.meaning = key.name.meaning;
    own.is_in_set = TH_TRY(in_sets(terms, number, sets, has_it));
    const TermId null = TH_TRY(terms.constant({terms.type(key.term)}));
    own.term = TH_TRY(terms.choose(own.is_in_set, key.term, null));
    if (contains(block.keys, own.term)) continue;
    block.keys.push_back(own.term);
    totals.keys.push_back(null);
  }
  block.keys.push_back(number);
  totals.keys.push_back(number);
  if (std::ranges::any_of(sets, std::ranges::empty)) block.certain = std::move(totals);
  return result;
}

// Of keys that mean the same, a plain column is found, as its spelling sorts first.
const GroupingSets::Key* GroupingSets::key_of(const Name& name) const {
  auto found = keys_.find(name.spelling);
  if (found == keys_.end() && name.meaning)
    found = std::ranges::find(keys_, name.meaning, [](const auto& each) { return each.second.meaning; });
  return found != keys_.end() ? &found->second : nullptr;
}

std::optional<TermId> GroupingSets::find(const Name& name) const {
  const Key* const key = key_of(name);
  return key != nullptr ? std::optional(key->term) : std::nullopt;
}

Result<TermId> GroupingSets::grouping(Terms& terms, std::span<const Name> names) const {
  TermId bits = TH_TRY(terms.integer(0));
  for (const Name& name : names) {
    const Key* const key = key_of(name);
    if (key == nullptr) return bad_sql("GROUPING takes keys of ROLLUP, CUBE or GROUPING SETS");
    const TermId doubled = TH_TRY(terms.arithmetic('+', bits, bits));
    bits =
        TH_TRY(terms.choose(key->is_in_set, doubled, TH_TRY(terms.arithmetic('+', doubled, TH_TRY(terms.integer(1))))));
  }
  return bits;
}

}  // namespace th::query
