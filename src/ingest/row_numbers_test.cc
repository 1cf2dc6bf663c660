#include "ingest/row_numbers.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(Traces, AreTheSameForAllRowsOfOneKeyedBodyAndNoOther) {
  const auto trace = [](std::uint64_t body, std::uint64_t row) {
    return traces_left(row, keyed_digest(body, row)).back();
  };
  for (const std::uint64_t body : {std::uint64_t{0}, strong_hash("a"), strong_hash("b")}) {
    for (std::uint64_t row = 2; row < std::uint64_t{1} << 40U; row = row * 3 + 1) {
      EXPECT_EQ(trace(body, row), trace(body, 1));
      EXPECT_NE(trace(body + 1, row), trace(body, 1));
    }
  }
}

}  // namespace
}  // namespace th
