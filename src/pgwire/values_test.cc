#include "pgwire/values.h"

#include <gtest/gtest.h>

#include <random>

#include "ingest/formats/cell_text.h"
#include "pgwire/column_writer.h"
#include "pgwire/sqlstate.h"

namespace th::pgwire {
namespace {

TEST(Values, ANumericReadsBackAsItsDigits) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const int zeros = static_cast<int>(random() % 12);
    const Int128 bits = Int128{static_cast<std::int64_t>(random())} * static_cast<std::int64_t>(random() >> 8);
    const Int128 unscaled = (bits >> random() % 120) / query::power_of_ten(zeros) * query::power_of_ten(zeros);
    const int scale = static_cast<int>(random() % 37);
    Bytes binary;
    Bytes text;
    put_numeric(binary, unscaled, scale);
    append_decimal(text, unscaled, scale);
    ASSERT_EQ(read_numeric(binary).value(), text);
  }
}

TEST(Values, TimesAreSpelledAtTheEndsOfTheirRange) {
  const absl::TimeZone east = absl::FixedTimeZone(14 * 3600);
  Bytes text;
  append_time(text, INT64_MAX, &east);
  append_time(text += ", ", INT64_MIN, nullptr);
  append_date(text += ", ", -62'135'596'800'000'001);
  append_interval(text += ", ", -1, 1, INT64_MIN);
  EXPECT_EQ(text,
            "294247-01-10 18:00:54.775807+14, 290309-12-21 19:59:05.224192 BC, 0001-12-31 BC, "
            "-1 mons 1 day -2562047788:00:54.775808");
}

TEST(Values, AColumnTakesAnotherTypeOnlyIfNoValueChanges) {
  const auto written = [](Int128 unscaled, std::uint8_t scale, Oid type) -> std::string {
    query::Values column{{query::Kind::exact, scale}};
    column.append(unscaled);
    const absl::TimeZone zone;
    const Result<ColumnWriter> writer = ColumnWriter::make(column, type, /*is_binary=*/false, zone);
    Bytes text;
    writer ? writer->append(text, 0) : void(text = sqlstate_of(writer.error()));
    return text;
  };
  EXPECT_EQ(written(-700, 2, oid::kInt4), "-7");
  EXPECT_EQ(written(7, 0, oid::kNumeric), "7");
  EXPECT_EQ(written(701, 2, oid::kFloat8), "7.01");
  EXPECT_EQ(written(701, 2, oid::kInt8), "0A000");
  EXPECT_EQ(written(Int128{1} << 63, 0, oid::kInt8), "0A000");
  EXPECT_EQ(written(7, 0, oid::kDate), "0A000");
}

}  // namespace
}  // namespace th::pgwire
