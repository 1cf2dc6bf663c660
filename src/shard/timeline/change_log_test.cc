#include "shard/timeline/change_log.h"

#include <gtest/gtest.h>

#include "rows/column/shape.h"

namespace th::timeline {
namespace {

TEST(ChangeLog, AFloodOfChangesIsNotCopied) {
  constexpr std::uint32_t kRows = 8000;
  constexpr std::size_t kTextBytes = 4_KiB;
  const auto shape = std::make_shared<rows::Shape>();
  shape->schema.columns = {{ColumnId(1), "order", ColumnType::int64}, {ColumnId(2), "text", ColumnType::string}};
  shape->primary_key = {0};
  shape->order = 0;
  shape->dictionaries = {nullptr, std::make_shared<rows::SharedDictionary>()};

  auto memory = std::make_shared<rows::MemoryTable>(shape, kRows);
  rows::Change change{.kind = rows::Change::Kind::removed, .orders = {0, kRows}, .end = kRows};
  for (std::uint32_t n = 0; n < kRows; ++n) {
    const std::string text = std::to_string(n) + std::string(kTextBytes, 'x');
    const std::array<Value, 2> row{std::int64_t{n}, std::string_view(text)};
    while (!memory->append(row, rows::hash_key(*shape, row))) memory = memory->grown(row, kRows);
    change.rows.push_back(n);
  }
  change.memory = memory;

  ChangeLog log(0);
  log.widen(*shape, std::array<std::uint32_t, 1>{1});
  EXPECT_EQ(log.add(change, 0, Instant()), kRows);
  EXPECT_LT(log.size_bytes(), kRows * kTextBytes * 3 / 4);
  EXPECT_FALSE(log.patch({0, kRows}, 0, kRows));
  EXPECT_TRUE(log.patch({kRows + 1, 2 * std::int64_t{kRows}}, 0, kRows));
}

TEST(ChangeLog, NothingIsForgottenOfARangeThatEndsBeforeItBegins) {
  ChangeLog log(0);
  for (std::int64_t order = 0; order < 100; order += 10) log.forget({order, order}, 1);
  EXPECT_TRUE(log.patch({75, 15}, 0, 1));
}

}  // namespace
}  // namespace th::timeline
