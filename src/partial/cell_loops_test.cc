#include "partial/cell_loops.h"

#include <gtest/gtest.h>

#include <random>

namespace th {
namespace {

using Cells = std::vector<std::int64_t>;

TEST(CellLoops, FloatingBytesEncloseTheirValuesClosely) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    Cells values(1 + random() % 70);
    const std::uint64_t bits = 1 + random() % 63;
    for (std::int64_t& value : values) value = static_cast<std::int64_t>(random() >> (63 - random() % bits));
    if (round == 0) values[0] = INT64_MAX;
    Bytes bytes;
    const std::uint32_t shift = append_floating(values, bytes);
    Cells most(values.size());
    Cells least(values.size());
    ASSERT_TRUE(add_floating(bytes, shift, 1, most) && add_floating(bytes, shift, -1, least));
    for (std::size_t at = 0; at < values.size(); ++at) {
      ASSERT_LE(-least[at], values[at]);
      ASSERT_GE(most[at], values[at]);
      ASSERT_LE(most[at] + least[at], std::max(values[at] / 16, std::ranges::max(values) >> 18));
    }
  }
}

TEST(CellLoops, TellOfEveryOverflow) {
  const Cells edges{INT64_MIN, INT64_MIN + 1, -1, 0, 1, INT64_MAX - 1, INT64_MAX};
  for (const std::int64_t cell : edges) {
    for (const std::int64_t value : edges) {
      for (const int sign : {1, -1}) {
        Cells cells(37);
        Cells values(37);
        std::tie(cells[9], values[9]) = std::pair(cell, value);
        const abi::Ints ints(8, {reinterpret_cast<const char*>(values.data()), values.size() * 8});
        const abi::Int128 sum = abi::Int128{cell} + abi::Int128{value} * sign;
        EXPECT_EQ(add_exactly(ints, sign, cells), sum >= INT64_MIN && sum <= INT64_MAX);
        EXPECT_EQ(cells[9], static_cast<std::int64_t>(sum));
      }
    }
  }
  Cells full{INT64_MAX};
  EXPECT_FALSE(add_floating("\1", 0, 1, full));
}

}  // namespace
}  // namespace th
