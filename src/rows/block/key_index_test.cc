#include "rows/block/key_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rows/column/column_codec.h"
#include "rows/column/shape.h"

namespace th::rows {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::uint32_t> rows_of(const KeyIndex& index, std::int64_t token) {
  const Run run = index.find(token);
  return {index.rows().begin() + run.begin, index.rows().begin() + run.end};
}

TEST(KeyIndex, JoinsCodesThatShareATokenAndSkipsUnusedOnes) {
  const KeyIndex index({.tokens = {7, 5, 0, 7, 0}, .codes = {3, 4, 0, 3, 4}});
  EXPECT_THAT(rows_of(index, 7), ElementsAre(0, 2, 3));
  EXPECT_THAT(rows_of(index, 0), ElementsAre(1, 4));
  EXPECT_THAT(rows_of(index, 5), IsEmpty());
}

TEST(KeyIndex, FindsEveryRowOfBothStoredEncodings) {
  constexpr std::uint32_t kRows = 6000;
  for (const std::uint32_t distinct : {1U, 100U, kRows}) {
    ColumnValues column;
    const auto key_of = [&](std::uint32_t row) { return static_cast<std::int64_t>(mix_key(0, row % distinct)); };
    for (std::uint32_t row = 0; row < kRows; ++row) column.numbers.push_back(key_of(row));
    Bytes stored;
    encode_column(column, ColumnType::int64, stored);
    const KeyIndex index(decode_tokens(stored, kRows, ColumnType::int64).value());
    for (std::uint32_t first = 0; first < distinct; ++first) {
      std::vector<std::uint32_t> expected;
      for (std::uint32_t row = first; row < kRows; row += distinct) expected.push_back(row);
      ASSERT_EQ(rows_of(index, key_of(first)), expected);
    }
  }
}

}  // namespace
}  // namespace th::rows
