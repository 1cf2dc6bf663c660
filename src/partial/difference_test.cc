#include "partial/difference.h"

#include <gtest/gtest.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

bool differ(const Bytes& plain, const std::vector<Bytes>& parts) {
  return find_difference({&plain, 1}, parts).value().has_value();
}

TEST(Difference, EveryKeyAndValueCountsButNotTheirOrder) {
  for (const abi::Ranking ranking : {abi::Ranking::none, abi::Ranking::spanning, abi::Ranking::local}) {
    const auto of = [ranking](const Sums& sums) { return output_of(sums, ranking); };
    const Bytes plain = of({{7, 1}, {3, 2}});
    EXPECT_FALSE(differ(plain, {of({{7, 1}, {3, 1}}), of({{3, 1}})}));
    EXPECT_FALSE(differ(plain, {of({{3, 2}}), of({{7, 1}})}));
    EXPECT_TRUE(differ(plain, {of({{7, 1}, {3, 3}})}));
    EXPECT_TRUE(differ(plain, {of({{3, 1}, {7, 2}})}));
    EXPECT_TRUE(differ(plain, {of({{7, 1}})}));
    EXPECT_TRUE(differ(plain, {of({{7, 1}, {3, 2}, {4, 0}})}));
  }
}

TEST(Difference, TextKeysAndSparseEntriesCount) {
  const auto of = [](std::string_view key, std::int64_t index, std::int64_t value) {
    Bytes bytes;
    TallyWriter out(1, {&bytes});
    write_byte_keys(out, {.name = "counts", .key_kind = abi::KeyKind::bytes}, 1, 1, [key](std::size_t) { return key; });
    out.sparse_column(abi::Merge::sum, 1, [=](std::size_t, auto emit) { emit(index, abi::Wide::of(Int128{value})); });
    return bytes;
  };
  EXPECT_FALSE(differ(of("a", 1, 2), {of("a", 1, 1), of("a", 1, 1)}));
  EXPECT_TRUE(differ(of("a", 1, 2), {of("b", 1, 2)}));
  EXPECT_TRUE(differ(of("a", 1, 2), {of("a", 2, 2)}));
  EXPECT_TRUE(differ(of("a", 1, 2), {of("a", 1, 3)}));
}

}  // namespace
}  // namespace th::testing
