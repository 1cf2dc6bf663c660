#include "cli/follow/pg_key_spellings.h"

#include <gtest/gtest.h>

#include <random>

#include "sandbox/time_zones.h"

namespace th::follow {
namespace {

class KeySpellings : public testing::Test {
 protected:
  bool admits(const std::string& text) {
    const Result<Value> value = CellReader(options).read(column, text);
    EXPECT_TRUE(value) << text;
    return value && keys.admit(column, text, std::get<std::int64_t>(*value), options);
  }

  void expect_only_the_first_of(const std::vector<std::string>& twins) {
    for (const std::string& first : twins) {
      keys = {};
      EXPECT_TRUE(admits(first)) << first;
      for (const std::string& next : twins) EXPECT_EQ(admits(next), next == first) << first << " and " << next;
    }
  }

  ReadOptions options = *parse_read_options(
      {{"timezone", "Europe/London"}, {"date_order", "dmy"}, {"epoch", "s"}, {"century_start", "1950"}},
      find_system_zone);
  Column column{.type = ColumnType::timestamp};
  PgKeyForms keys;
};

TEST_F(KeySpellings, AValueHasOneText) {
  expect_only_the_first_of({"2026-03-01",
                            "2026-3-01",
                            "2026-03-1",
                            " 2026-03-01",
                            "2026-03-01 ",
                            "2026/03/01",
                            "01/03/2026",
                            "01/03/26",
                            "1 Mar 2026",
                            "1 March 2026",
                            "1 MAR 2026",
                            "Sun, 1 Mar 2026",
                            "2026-03-01 00:00",
                            "2026-03-01 0:00",
                            "2026-03-01 12:00 am",
                            "2026-03-01 12:00 AM",
                            "2026-03-01T00:00:00Z",
                            "2026-03-01t00:00:00Z",
                            "2026-03-01T00:00:00z",
                            "2026-03-01T00:00:00.0Z",
                            "2026-03-01T00:00:00,0Z",
                            "2026-03-01T00:00:00.000Z",
                            "2026-03-01T00:00:00+00:00",
                            "2026-03-01T00:00:00-00:00",
                            "2026-03-01T01:00:00+01:00",
                            "2026-03-01T02:00:00+02:00",
                            "20260301T0000Z",
                            "20260301T000000Z",
                            "1772323200",
                            "01772323200",
                            "1772323200.0"});
  column.type = ColumnType::boolean;
  expect_only_the_first_of({"y", "Y", "yes", "true", "1", " 1"});
  column.type = ColumnType::int64;
  expect_only_the_first_of({"100", "0100", "+100", "100 ", "100.0", "10e1", "01e2"});
}

TEST_F(KeySpellings, OneFormatPassesAtAllTimes) {
  std::mt19937_64 draw(1);
  for (const char* const format : {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E3S %z", "%Y-%m-%d", "%-d/%-m/%Y",
                                   "%A, %-d %B %Y %-I:%M %p %z", "%Y%m%dT%H%M%S%z", "%s"}) {
    keys = {};
    for (int count = 0; count < 2000; ++count) {
      const absl::Time time = absl::FromUnixSeconds(500'000'000) + absl::Milliseconds(draw() % 1'500'000'000'000);
      const std::string text = absl::FormatTime(format, time, options.timezone.value_or(absl::UTCTimeZone()));
      ASSERT_TRUE(admits(text)) << text;
    }
  }
}

TEST_F(KeySpellings, OneOffsetPassesThoughTheZoneHasItOnlyInWinter) {
  EXPECT_TRUE(admits("2026-01-01T00:00+00:00"));
  EXPECT_TRUE(admits("2026-07-01T00:00+00:00"));
  EXPECT_FALSE(admits("2026-07-01T01:00+01:00"));
}

TEST_F(KeySpellings, TimesFromBeforeAZoneAreKnown) {
  const auto zone = std::exchange(options.timezone, {});
  EXPECT_TRUE(admits("2026-01-01T00:00+00:00"));
  EXPECT_FALSE(keys.lack_zone(options));
  options.timezone = zone;
  EXPECT_TRUE(keys.lack_zone(options));
}

}  // namespace
}  // namespace th::follow
