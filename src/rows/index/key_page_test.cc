#include "rows/index/key_page.h"

#include <gtest/gtest.h>

#include <numeric>

#include "fake/random.h"
#include "rows/column/predicate.h"

namespace th::rows {
namespace {

using Numbers = std::vector<std::int64_t>;

constexpr Run kAllRows{0, UINT32_MAX};

std::shared_ptr<const Shape> keyed_by(ColumnType type) {
  return Shapes().get(
      TableId(1), {.columns = {{ColumnId(1), "key", type}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}});
}

Result<> open(KeyPage& page, std::string_view bytes, std::span<const KeyColumn> columns) {
  std::ranges::copy(bytes, page.room(bytes.size()).begin());
  return page.open(columns);
}

TEST(KeyPage, StringsThatShareATokenAreToldApart) {
  const auto shape = keyed_by(ColumnType::string);
  for (const bool coded : {false, true}) {
    Bytes bytes = begin_key_page(Numbers{5, 9}, Numbers{3, 1}, Numbers{0, 2, 3, 1});
    coded ? add_to_key_page(Numbers{0, 1, 0, 2}, {}, bytes)
          : add_whole_to_key_page({.numbers = {0, 1, 0, 2}, .texts = {"a", "b", "c"}}, ColumnType::string, bytes);
    const KeyColumn column =
        KeyColumn::of(*shape, 0, coded ? std::vector<std::string>{"a", "b", "c"} : std::vector<std::string>());
    KeyPage page;
    ASSERT_TRUE(open(page, bytes, {&column, 1}));
    const auto kept = [&](std::int64_t token, std::string key) {
      const rows::Run places = page.places_of(token, kAllRows);
      Mask mask;
      fill_mask(places.size(), mask.data());
      keep_listed(*page.view(0, places).value(), places, std::vector{std::move(key)}, mask.data());
      return mask[0];
    };
    EXPECT_EQ(kept(5, "a"), 0b101);
    EXPECT_EQ(kept(5, "b"), 0b010);
    EXPECT_EQ(kept(9, "c"), 1);
    EXPECT_EQ(kept(9, "d"), 0);
  }
}

TEST(KeyPage, AnyRowsOfATokenAreDecodedAtAnyWidth) {
  const KeyColumn column;
  fake::Random random(1);
  KeyPage page;
  for (unsigned bits = 0; bits <= 64; ++bits) {
    Numbers rows(300);
    std::iota(rows.begin(), rows.end(), 1000);
    Numbers values(rows.size());
    Numbers nulls(rows.size());
    for (std::int64_t& value : values)
      value = static_cast<std::int64_t>((bits == 0 ? 0 : random.next() >> (64 - bits)) - 7);
    for (std::int64_t& null : nulls) null = bits % 2 == 1 && random.chance(0.3) ? 1 : 0;
    Bytes bytes = begin_key_page(Numbers{-4, 8}, Numbers{13, 287}, rows);
    add_to_key_page(values, nulls, bytes);
    ASSERT_TRUE(open(page, bytes, {&column, 1}));
    const auto begin = static_cast<std::uint32_t>(13 + random.below(200));
    const rows::Run places = page.places_of(8, {1000 + begin, 1080 + begin});
    ASSERT_EQ(places, rows::Run(begin, begin + 80));
    const ColumnView& view = *page.view(0, places).value();
    for (std::uint32_t place = places.begin; place < places.end; ++place) {
      ASSERT_EQ(view.values[place - KeyPage::first_viewed(places)], values[place]) << bits;
      ASSERT_EQ(view.nulls[place - KeyPage::first_viewed(places)], nulls[place]) << bits;
    }
  }
}

TEST(KeyPage, AChangedOrShortPageIsRefusedOrStaysInsideItself) {
  const Bytes sound = begin_key_page(Numbers{5, 9}, Numbers{3, 2}, Numbers{0, 2, 90, 1, 50});
  KeyPage page;
  for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
    EXPECT_FALSE(open(page, std::string_view(sound).substr(0, bit / 8), {}));
    Bytes bytes = sound;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << (bit % 8));
    const bool opened = open(page, bytes, {}).has_value();
    const rows::Run run = page.places_of(9, {0, 100});
    EXPECT_TRUE(run.begin <= run.end && run.end <= (opened ? page.rows().count : 0));
  }
}

}  // namespace
}  // namespace th::rows
