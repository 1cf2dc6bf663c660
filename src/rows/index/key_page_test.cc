#include "rows/index/key_page.h"

#include <gtest/gtest.h>

#include "fake/random.h"
#include "rows/column/predicate.h"

namespace th::rows {
namespace {

using Numbers = std::vector<std::int64_t>;

std::shared_ptr<const Shape> keyed_by(ColumnType type) {
  return Shapes().get(
      TableId(1), {.columns = {{ColumnId(1), "key", type}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}});
}

TEST(KeyPage, StringsThatShareATokenAreToldApart) {
  const auto shape = keyed_by(ColumnType::string);
  Bytes bytes = begin_key_page(Numbers{5, 9}, Numbers{3, 1}, Numbers{0, 2, 3, 1});
  add_to_key_page({.numbers = {0, 1, 0, 2}, .texts = {"a", "b", "c"}}, ColumnType::string, bytes);
  const auto page = KeyPage::decode(bytes, *shape, std::array{0U}, 4).value();
  const auto kept = [&](std::int64_t token, std::string key) {
    Mask mask;
    fill_mask(page->places_of(token).size(), mask.data());
    page->keep_keys(page->places_of(token), std::vector{std::move(key)}, mask.data());
    return mask[0];
  };
  EXPECT_EQ(kept(5, "a"), 0b101);
  EXPECT_EQ(kept(5, "b"), 0b010);
  EXPECT_EQ(kept(9, "c"), 1);
  EXPECT_EQ(kept(9, "d"), 0);
}

TEST(KeyPage, ClearsJustTheDeadRowsAtAnyDensity) {
  const auto shape = keyed_by(ColumnType::int64);
  fake::Random random(1);
  constexpr std::uint32_t kRows = 5000;
  for (int trial = 0; trial < 300; ++trial) {
    const double listed_share = random.one_of({0.01, 0.3, 1.0});
    const double dead_share = random.one_of({0.0, 0.01, 0.3, 1.0});
    Numbers rows;
    std::vector<std::uint32_t> dead;
    for (std::uint32_t row = 0; row < kRows; ++row) {
      if (random.chance(listed_share) || row == kRows / 2) rows.push_back(row);
      if (random.chance(dead_share)) dead.push_back(row);
    }
    std::vector<DeadInFile::Part> parts;
    std::vector<DeadInFile::Part> earlier_parts;
    for (rows::Run rest{0, kRows}; rest.size() > 0; rest.begin = parts.back().rows.end) {
      const rows::Run block = rest.first(static_cast<std::uint32_t>(1 + random.below(kRows / 2)));
      const auto set = std::make_shared<RowSet>();
      for (const std::uint32_t row : dead) {
        if (row >= block.begin && row < block.end) set->add(row - block.begin);
      }
      parts.push_back({block, set->size() > 0 ? set : nullptr});
      earlier_parts.push_back({block, random.chance(0.5) ? parts.back().dead : nullptr});
    }
    const DeadInFile earlier(earlier_parts, nullptr);
    const DeadInFile dead_in_file(parts, random.chance(0.5) ? &earlier : nullptr);
    ASSERT_EQ(dead_in_file.empty(), dead.empty());
    const auto page = KeyPage::decode(begin_key_page(Numbers{7}, Numbers{std::ssize(rows)}, rows), *shape, {}, kRows);
    const auto places = static_cast<std::uint32_t>(rows.size());
    const rows::Run run = rows::Run{static_cast<std::uint32_t>(random.below(places)), places}.first(kMaskRows);
    Mask mask;
    fill_mask(run.size(), mask.data());
    page.value()->clear_dead(run, dead_in_file, mask.data());
    for (std::uint32_t at = 0; at < run.size(); ++at)
      ASSERT_EQ((mask[at / 64] >> (at % 64) & 1) == 0, std::ranges::binary_search(dead, rows[run.begin + at]));
  }
}

TEST(KeyPage, AChangedOrShortPageIsRefusedOrStaysInsideItsBlocks) {
  const auto shape = keyed_by(ColumnType::int64);
  const Bytes sound = begin_key_page(Numbers{5, 9}, Numbers{3, 2}, Numbers{0, 2, 90, 1, 50});
  for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
    EXPECT_FALSE(KeyPage::decode(std::string_view(sound).substr(0, bit / 8), *shape, {}, 100));
    Bytes bytes = sound;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << (bit % 8));
    const auto page = KeyPage::decode(bytes, *shape, std::array{0U}, 100);
    const rows::Run run = page ? (*page)->places_of(9) : rows::Run();
    for (std::uint32_t at = run.begin; at < run.end; ++at) EXPECT_TRUE(Range(0, 99).contains((*page)->rows()[at]));
  }
}

}  // namespace
}  // namespace th::rows
