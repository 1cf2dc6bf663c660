#include "rows/column/row_set.h"

#include <gtest/gtest.h>

#include <random>

#include "rows/column/kernels.h"

namespace th::rows {
namespace {

TEST(RowSet, ClearsJustThePlacesOfItsMembersAtAnyDensityAndSize) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const std::uint32_t rows = 1U << (random() % 21);
    RowSet dead;
    std::vector<std::uint32_t> row_at(random() % 300);
    for (std::uint32_t& row : row_at) {
      row = random() % rows;
      // Also its neighbours, and the rows that share their bit of the summary.
      for (const std::uint32_t member : {row, row ^ 1, row ^ (1U << 17)}) {
        if (random() % 4 == 0) dead.add(member);
      }
    }
    const auto count = static_cast<std::uint32_t>(row_at.size());
    const rows::Run places{count / 3, count};
    std::array<std::uint64_t, mask_words(300)> mask{};
    fill_mask(places.size(), mask.data());
    dead.clear_from(places, mask.data(), [&](std::uint32_t place) { return row_at[place]; });
    for (std::uint32_t at = 0; at < places.size(); ++at)
      ASSERT_EQ((mask[at / 64] >> (at % 64) & 1) == 0, dead.contains(row_at[places.begin + at])) << trial;
  }
}

}  // namespace
}  // namespace th::rows
