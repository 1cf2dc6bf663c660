#include "ingest/formats/cells.h"

#include <gmock/gmock.h>

#include "ingest/formats/cell_text.h"
#include "ingest/formats/schema_json.h"

namespace th {
namespace {

struct Case {
  std::string text;
  std::string expected;  // The value as JSON, or after "!" a part of the refusal.
  std::map<std::string, std::string> options;
};

std::optional<absl::TimeZone> load_zone(const std::string& name) {
  absl::TimeZone zone;
  return absl::LoadTimeZone(name, &zone) ? std::optional(zone) : std::nullopt;
}

void check(const std::string& type, const std::vector<Case>& cases) {
  const Schema schema =
      parse_schema(fmt::format(R"({{"columns": [{{"name": "k", "type": "int64"}}, {{"name": "v", "type": "{}"}}],
    "partition_by": "k", "primary_key": ["k"]}})",
                               type))
          .value();
  for (const auto& [text, expected, named] : cases) {
    const ReadOptions options = parse_read_options(named, load_zone).value();
    const Result<Value> value = CellReader(options).read(schema.columns[1], text);
    std::string got = value ? cell_to_json(schema.columns[1], *value) : "!" + value.error().detail;
    std::erase(got, '"');
    if (expected.starts_with('!') && !value) {
      EXPECT_THAT(got, testing::HasSubstr(expected.substr(1)));
    } else {
      EXPECT_EQ(got, expected) << "for " << text;
    }
  }
}

TEST(Cells, I2_IntegersAreExact) {
  check("int64", {{"9007199254740993", "9007199254740993"},
                  {"9223372036854775807", "9223372036854775807"},
                  {"-9223372036854775808", "-9223372036854775808"},
                  {"9223372036854775808", "!out of range"},
                  {"-9223372036854775809", "!out of range"},
                  {"99999999999999999999999999999999999999999", "!out of range"},
                  {"9007199254740993.0", "9007199254740993"},
                  {"9.007199254740993e15", "9007199254740993"},
                  {"9.0072E+15", "!lost digits"},
                  {"1e3", "1000"},
                  {"1e9999", "!out of range"},
                  {"1.5", "!whole number"}});
  check("int32",
        {{"2147483647", "2147483647"}, {"2147483648", "!out of range for int32"}, {"-2,147,483,649", "!out of range"}});
}

TEST(Cells, NumbersAsPeopleWriteThem) {
  check("int64", {{" +12 ", "12"},
                  {"007", "7"},
                  {"\u221212", "-12"},
                  {"(12)", "-12"},
                  {"12-", "-12"},
                  {"1,234,567", "1234567"},
                  {"1.234.567", "1234567"},
                  {"1\u00a0234", "1234"},
                  {"1'234", "1234"},
                  {"12,34,567", "1234567"},
                  {"1,234.00", "1234"},
                  {"1,234", "!decimal_mark="},
                  {"1.000", "!decimal_mark="},
                  {"1,234", "1234", {{"decimal_mark", "point"}}},
                  {"1.000", "1000", {{"decimal_mark", "comma"}}},
                  {"1,2,3", "!not a number"},
                  {"12 34", "!not a number"},
                  {"--1", "!not a number"},
                  {"(-1)", "!not a number"},
                  {"0x10", "!not a number"},
                  {"-", "!not a number"},
                  {"$5", "!'$5' is not a number"},
                  {"5e", "!not a number"},
                  {".", "!not a number"},
                  {"24.03.2026", "!not a number"}});
  check("decimal(6,2)", {{"12.5", "12.50"},
                         {"12,5", "12.50"},
                         {"-.05", "-0.05"},
                         {"1.234,5", "1234.50"},
                         {"1.2500", "1.25"},
                         {"1.2345", "!more than 2 digits"},
                         {"9999.99", "9999.99"},
                         {"10000", "!out of range for decimal(6,2)"},
                         {"1.25e2", "125.00"},
                         {"12.5", "!decimal mark", {{"decimal_mark", "comma"}}}});
  check("float64", {{"0.1", "0.1"},
                    {"1.234", "1.234"},
                    {"0,125", "0.125"},
                    {"-1.5E-7", "-1.5e-07"},
                    {"5e-324", "5e-324"},
                    {"1e999", "!out of range"},
                    {"NaN", "!not a number"},
                    {"inf", "!not a number"}});
  check("bool", {{"TRUE", "true"},
                 {"no", "false"},
                 {"0", "false"},
                 {"2", "!not true or false"},
                 {"falsehood", "!not true or false"}});
}

TEST(Cells, I1_TimesAreExactOrRefused) {
  const std::string instant = "2026-03-24T10:00:00Z";
  const std::string midnight = "2026-03-24T00:00:00Z";
  check("timestamp",
        {{instant, instant},
         {"2026-03-24 15:30:00+05:30", instant},
         {"2026-03-24T02:00-0800", instant},
         {"2026-03-24 11:00:00.000000000+01", instant},
         {"20260324T100000Z", instant},
         {"Tue, 24 Mar 2026 10:00:00 GMT", instant},
         {"3/24/2026 10:00 AM UTC", instant},
         {"2026-03-24 12:00 am utc", midnight},
         {"2026-03-24", midnight},
         {"24.03.2026", midnight},
         {"24/03/2026", midnight},
         {"2026/3/24", midnight},
         {"24-Mar-2026", midnight},
         {"March 24, 2026", midnight},
         {"2200-01-01T00:00:00.000001Z", "2200-01-01T00:00:00.000001Z"},
         {"0001-01-01T00:00:00Z", "0001-01-01T00:00:00Z"},
         {"1969-12-31T23:59:59.5Z", "1969-12-31T23:59:59.5Z"},
         {"9999-12-31T23:59:59.999999Z", "9999-12-31T23:59:59.999999Z"},
         {"1774346400000", "!epoch=ms"},
         {"20260324", "!is a number"},
         {"46027.5", "!format the column as a date"},
         {"1774346400000", instant, {{"epoch", "ms"}}},
         {"1774346400.0", instant, {{"epoch", "s"}}},
         {"1774346400000000001", "!nanoseconds=truncate", {{"epoch", "ns"}}},
         {"-1", "1969-12-31T23:59:59.999999Z", {{"epoch", "ns"}, {"nanoseconds", "truncate"}, {"near_1970", "keep"}}},
         {"1774346400000000", "!out of range", {{"epoch", "s"}}},
         {"03/04/2026", "!date_order="},
         {"03/04/2026", "2026-04-03T00:00:00Z", {{"date_order", "dmy"}}},
         {"24/03/2026", "!calendar", {{"date_order", "mdy"}}},
         {"24/03/26", "!two digits"},
         {"24/03/26", "!date_order=ymd", {{"century_start", "1950"}}},
         {"24/03/26", midnight, {{"century_start", "1950"}, {"date_order", "dmy"}}},
         {"26-03-24", midnight, {{"century_start", "2026"}, {"date_order", "ymd"}}},
         {"24-Mar-26", "1926-03-24T00:00:00Z", {{"century_start", "1900"}}},
         {"253402300799", "9999-12-31T23:59:59Z", {{"epoch", "s"}}},
         {"253402300800", "!set epoch=ms", {{"epoch", "s"}}},
         {"2026-02-29", "!calendar"},
         {"2026-03-24T23:59:60Z", "!time of day"},
         {"2026-03-24T10:00:00.0000001Z", "!nanoseconds=truncate"},
         {"2026-03-24 10:00:00 EST", "!not an offset"},
         {"2026-03-24T10:00:00 05:30", "!not an offset"},
         {"2026-03-24 10:00:00", "!timezone=UTC"},
         {"2026-03-24 11:00:00", instant, {{"timezone", "Europe/Paris"}}},
         {"2026-03-24 15:30:00", instant, {{"timezone", " 05:30"}}},
         {"2026-03-29 02:30:00", "!skipped", {{"timezone", "Europe/Paris"}}},
         {"2026-10-25 02:30:00", "!repeated", {{"timezone", "Europe/Paris"}}},
         {"infinite-future", "!not a date"}});
}

TEST(Cells, TextIsKeptOrRefused) {
  check("string", {{" caf\u00e9 ", " caf\u00e9 "},
                   {"caf\xe9", "!'caf\\xe9' is not UTF-8"},
                   {std::string(4097, 'x'), "!longer than 4096"}});
}

TEST(ReadOptions, RefusesWhatItDoesNotKnow) {
  EXPECT_FALSE(parse_read_options({{"timezone", "Mars/Olympus"}}, load_zone));
  EXPECT_EQ(parse_read_options({{"epoch", "days"}}).error().detail, "epoch cannot be 'days'; it takes s|ms|us|ns");
  EXPECT_EQ(parse_read_options({{"onconflict", "skip"}}).error().detail, "there is no option 'onconflict'");
}

}  // namespace
}  // namespace th
