#include "query/sql/grouping_reader.h"

#include "query/sql/refusal.h"

namespace th::query::parse_tree {
namespace {

using Set = std::vector<std::size_t>;
using Sets = std::vector<Set>;

constexpr std::size_t kMostSets = 64;

// Each of the one with each of the other.
Result<Sets> product_of(const Sets& some, const Sets& others) {
  if (some.size() * others.size() > kMostSets) return bad_sql("GROUP BY may have {} grouping sets", kMostSets);
  Sets sets;
  for (const Set& one : some) {
    for (const Set& other : others) std::ranges::copy(other, std::back_inserter(sets.emplace_back(one)));
  }
  return sets;
}

class GroupingReader {
 public:
  GroupingReader(ExpressionReader& reader, Select& select) : reader_(reader), select_(select) {}

  Result<Sets> read(const Tree& item, bool may_nest = true) {
    if (!item.contains("GroupingSet")) return Sets{TH_TRY(read_set(item))};
    const Tree& node = item.at("GroupingSet");
    const std::string kind = node.at("kind");
    const bool lists_sets = kind == "GROUPING_SET_SETS";
    if (lists_sets && !may_nest) return beyond("GroupingSet");
    Sets sets(lists_sets ? 0 : 1);
    for (const Tree& part : list_at(node, "content")) {
      if (kind == "GROUPING_SET_CUBE") {
        sets = TH_TRY(product_of(sets, {TH_TRY(read_set(part)), {}}));
        continue;
      }
      const Sets more = TH_TRY(lists_sets ? read(part, false) : product_of({sets.back()}, {TH_TRY(read_set(part))}));
      sets.insert(sets.end(), more.begin(), more.end());
    }
    return sets;
  }

 private:
  Result<Set> read_set(const Tree& item) {
    Set set;
    for (const Tree& value : item.contains("RowExpr") ? list_at(item.at("RowExpr"), "args") : std::span(&item, 1)) {
      set.push_back(select_.groups.size());
      select_.groups.push_back(TH_TRY(reader_.read(value)));
    }
    return set;
  }

  ExpressionReader& reader_;
  Select& select_;
};

}  // namespace

Result<> read_groups(ExpressionReader& reader, std::span<const Tree> items, Select& select) {
  Sets sets(1);
  for (const Tree& item : items) sets = TH_TRY(product_of(sets, TH_TRY(GroupingReader(reader, select).read(item))));
  if (sets.size() > 1 || (!items.empty() && select.groups.empty())) select.sets = std::move(sets);
  return {};
}

}  // namespace th::query::parse_tree
