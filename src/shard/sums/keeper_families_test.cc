#include "shard/sums/keeper_families.h"

#include <gtest/gtest.h>

namespace th::sums {
namespace {

// Each name is a function's letter and a filter's digit.
Families listed(std::initializer_list<std::string_view> names) {
  Families all;
  for (const std::string_view name : names) {
    const SumsKey key{sha256(name.substr(0, 1)), sha256(name.substr(1))};
    all.tables[TableId(1)].families.push_back({std::make_shared<const MenuItem>(key)});
  }
  return all;
}

// A letter for each family: coarse or fine.
std::string follow(Families& earlier, Families later, bool is_made, bool is_calm) {
  later.hold_coarse(earlier, [is_made](TableId /*table*/) { return is_made; }, is_calm);
  earlier = std::move(later);
  std::string grains;
  for (const Family& family : earlier.tables.at(TableId(1)).families) grains += family.is_coarse ? 'c' : 'f';
  return grains;
}

TEST(Families, ANewFilterOfAMadeTableIsCoarseUntilTheMenuIsCalm) {
  Families all = listed({"a0"});
  EXPECT_EQ(follow(all, listed({"a0", "a1"}), /*is_made=*/false, /*is_calm=*/false), "ff");
  EXPECT_EQ(follow(all, listed({"a0", "a1", "a2", "b2"}), true, true), "ffcf");
  EXPECT_EQ(follow(all, listed({"a0", "a1", "a2", "b2", "b3"}), false, false), "ffcfc");
  EXPECT_EQ(follow(all, listed({"a0", "a1", "a2", "b2", "b3"}), true, false), "ffcfc");
  EXPECT_EQ(follow(all, listed({"a0", "a1", "a2", "b2", "b3"}), true, true), "fffff");
  EXPECT_FALSE(all.holds_coarse);
}

TEST(Families, AFineFamilyStaysSoUntilItIsFarDownTheMenu) {
  const auto with_three_fine = [](Families all) {
    for (Family& family : all.tables.at(TableId(1)).families | std::views::drop(3)) family.is_coarse = true;
    return all;
  };
  const Families earlier = with_three_fine(listed({"a0", "a1", "a2", "a3", "a4"}));
  Families later = with_three_fine(listed({"a0", "a3", "a4", "a1", "a2"}));
  later.stay_fine(earlier);
  EXPECT_FALSE(later.tables.at(TableId(1)).families[3].is_coarse);
  EXPECT_TRUE(later.tables.at(TableId(1)).families[4].is_coarse);
}

}  // namespace
}  // namespace th::sums
