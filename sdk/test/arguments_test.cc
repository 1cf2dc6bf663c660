#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

struct Range {
  std::int32_t low = 0;
  std::optional<Decimal<2>> high;
  TH_FIELDS(low, high)
};

struct Everything {
  std::int64_t id = 0;
  Int<1, 10> k = 3;
  Keys<std::int64_t, 3> keys;
  std::optional<Time> at;
  std::optional<std::string> text;
  std::optional<bool> flag;
  std::optional<double> ratio;
  std::optional<std::vector<Range>> ranges;
  TH_FIELDS(id, k, keys, at, text, flag, ratio, ranges)
};

// The arguments that were given, after the trip to a reducer, or the complaint.
std::string parse(const std::string& body, const std::string& query = "", const std::string& path = "/",
                  std::string_view pattern = "/") {
  Everything parsed;
  if (const auto wrong = detail::read_arguments({"POST", path, query, body}, pattern, parsed)) return wrong->sentence();
  std::string bytes;
  detail::put_sortable<Everything>(bytes, parsed);
  const auto args = detail::from_sortable<Everything>(bytes);
  std::string shown = Json(std::tie(args.id, args.k)).text();
  const auto show = [&](const auto&... each) { ((shown += each ? ' ' + Json(each).text() : ""), ...); };
  show(args.keys.list(), args.at, args.text, args.flag, args.ratio, args.ranges);
  return shown;
}

TEST(Arguments, BodiesGiveValuesOrNameTheirFault) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({"id": 0})", "[0,3]"},
      {"\xef\xbb\xbf {\"id\" : -1, \"k\":10, \"keys\": null, \"at\": null}\r\n", "[-1,10]"},
      {R"({"id": 1, "keys": []})", "[1,3] []"},
      {R"({"id": 1, "flag": false, "ratio": -2.5e-3})", "[1,3] false -0.0025"},
      {R"({"id": 1, "text": "\u00e9\ud83d\ude00\u20ac\n\"\\\/"})", R"([1,3] "é😀€\u000a\"\\/")"},
      {R"({"id": 1, "ranges": [{"low": 1, "high": -0.5}, {"low": 2, "high": 30.000}]})",
       R"([1,3] [{"low":1,"high":-0.50},{"low":2,"high":30.00}])"},
      {"", "id is required"},
      {"[]", "the body must be a JSON object"},
      {R"({"id": 1,})", "the body is not valid JSON at byte 9"},
      {R"({"id": 1} x)", "the body is not valid JSON at byte 10"},
      {R"({"id": 1, "id": 2})", "id is given twice"},
      {R"({"id": 1, "K": 2})", "K is not a known field. The fields are: id, k, keys, at, text, flag, ratio, ranges"},
      {R"({"id": 1, "k": 0})", "k must be an integer from 1 to 10"},
      {R"({"id": 1, "k": "5"})", "k must be an integer from 1 to 10"},
      {R"({"id": 1.5})", "id must be a 64-bit integer"},
      {R"({"id": 01})", "id must be a 64-bit integer"},
      {R"({"id": - 1})", "id must be a 64-bit integer"},
      {R"({"id": null})", "id must be a 64-bit integer"},
      {R"({"id": 1, "keys": [1, 2, 3, 4]})", "keys must have at most 3 elements"},
      {R"({"id": 1, "keys": [1, "2"]})", "keys[1] must be a 64-bit integer"},
      {R"({"id": 1, "text": "\ud83d"})", "text must be a string"},
      {"{\"id\": 1, \"text\": \"\xc0\x80\"}", "text must be valid UTF-8"},
      {R"({"id": 1, "ratio": 1e999})", "ratio must be a number"},
      {R"({"id": 1, "ranges": [{}]})", "ranges[0].low is required"},
      {R"({"id": 1, "ranges": [{"low": 1, "high": 0.125}]})",
       "ranges[0].high must be a number with no exponent, up to 18 digits and up to 2 decimals"},
  };
  for (const auto& [body, outcome] : cases) EXPECT_EQ(parse(body), outcome) << body;
}

TEST(Arguments, I2_IdsAreExactOverTheWholeRange) {
  for (const std::string id :
       {"9007199254740993", "9223372036854775807", "-9223372036854775808", "12345678", "123456789"}) {
    EXPECT_EQ(parse(R"({"id":)" + id + "}"), "[" + id + ",3]");
  }
  for (const std::string id : {"9223372036854775808", "-9223372036854775809", "18446744073709551617"}) {
    EXPECT_EQ(parse(R"({"id":)" + id + "}"), "id must be a 64-bit integer");
  }
}

TEST(Arguments, EveryTruncatedBodyIsRefused) {
  const std::string body = R"({"id":1234567890123,"text":"\ud83d\ude00","ranges":[{"low":1,"high":2.5}],"flag":true})";
  for (std::size_t size = 0; size < body.size(); ++size) EXPECT_NE(parse(body.substr(0, size))[0], '[') << size;
}

TEST(Arguments, ComeFromThePathAndQueryToo) {
  EXPECT_EQ(parse("", "keys=1,2%2C3&text=a+b%2Bc&at=2026-01-01T05:30:00+05:30", "/of/7/sum", "/of/{id}/sum"),
            R"([7,3] [1,2,3] "2026-01-01T00:00:00Z" "a b+c")");
  EXPECT_EQ(parse("", "id=1&text=%4"), "text must have two hex digits after each %");
  EXPECT_EQ(parse("", "id=1+2"), "id must be a single value");
  EXPECT_EQ(parse("", "id=1&kk=2").substr(0, 23), "kk is not a known field");
  EXPECT_EQ(parse(R"({"id": 1})", "kk=2").substr(0, 23), "kk is not a known field");
  EXPECT_EQ(parse(R"({"id": 1})", "id=2"), "id is given twice");
}

struct Shop {
  Slug name;
  std::optional<std::vector<Slug>> others;
  TH_FIELDS(name, others)
};

TEST(Arguments, ASlugHasOnlyWhatNoProxyChanges) {
  const auto read = [](const std::string& segment) {
    Shop parsed;
    const auto wrong = detail::read_arguments({"GET", "/" + segment, "others=a%2Cb"}, "/{name}", parsed);
    std::string sent;
    detail::put_sortable<Shop>(sent, parsed);
    return wrong ? wrong->sentence() : Json(detail::from_sortable<Shop>(sent)).text();
  };
  EXPECT_EQ(read("Az09-._~"), R"({"name":"Az09-._~","others":["a","b"]})");
  EXPECT_EQ(read("%41%7E"), read("A~"));
  EXPECT_EQ(read("..."), R"({"name":"...","others":["a","b"]})");
  for (const char* dots : {".", "..", "%2E", ".%2e"}) EXPECT_EQ(read(dots), "name must not be . or ..");
  for (const char* other : {"", "a,b", "a%2Cb", "%2F9jQ", "a%20b", "a+b", "%2541", "a;b", "%C3%A9", "a%00"})
    EXPECT_EQ(read(other), "name must be a string of ASCII letters, digits and - . _ ~") << other;
}

static_assert(detail::binds_only_path_values<Shop>("GET /others/{name}"));
static_assert(detail::binds_only_path_values<Everything>("GET /{id}/{k}/{at}/{flag}/{ratio}/text"));
static_assert(!detail::binds_only_path_values<Shop>("GET /{name}/{others}"));
static_assert(!detail::binds_only_path_values<Everything>("GET /{text}/sum"));
static_assert(!detail::binds_only_path_values<Everything>("GET /{keys}"));

struct Sites {
  std::optional<std::vector<std::string>> sites;
  Keys<std::string> keys;
  TH_FIELDS(sites, keys)
};

TEST(Arguments, W5_AnEncodedCommaStaysInItsString) {
  constexpr std::string_view kLetters = ",,%+ &=/2Ca";
  std::mt19937 random(5);
  for (int round = 0; round < 1000; ++round) {
    std::vector<std::string> strings(1 + random() % 4);
    std::string list;
    for (std::string& string : strings) {
      if (!list.empty()) list += ',';
      for (std::size_t left = 1 + random() % 5; left > 0; --left) {
        string += kLetters[random() % kLetters.size()];
        list +=
            std::isalnum(string.back()) != 0 ? std::string(1, string.back()) : fmt::format("%{:02X}", string.back());
      }
    }
    Sites parsed;
    const bool ambiguous = strings.size() == 1 && strings[0].contains(',');
    const std::string query = fmt::format("sites={0}{1}&keys={0}{1}", list, ambiguous ? "," : "");
    ASSERT_EQ(detail::read_arguments({"GET", "/", "sites=" + list}, "/", parsed).has_value(), ambiguous);
    ASSERT_FALSE(detail::read_arguments({"GET", "/", query}, "/", parsed)) << list;
    ASSERT_EQ(parsed.sites, strings) << list;
    ASSERT_EQ(parsed.keys.list(), strings) << list;
  }
}

TEST(Time, ReadsRfc3339AndNothingElse) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"2200-02-28t23:30:00-01:00", "2200-03-01T00:30:00Z"},
      {"1969-12-31 23:59:59.5z", "1969-12-31T23:59:59.500000Z"},
      {"2024-02-29T00:00:00.000001000Z", "2024-02-29T00:00:00.000001Z"},
      {"0000-01-01T00:00:00Z", "0000-01-01T00:00:00Z"},
  };
  for (const auto& [text, normal] : cases) EXPECT_EQ(format_time(parse_time(text).value()), normal);
  for (const char* text : {"", "2026-01-01", "2026-01-01T00:00:00", "2026-02-29T00:00:00Z", "2026-01-01T24:00:00Z",
                           "2026-1-01T00:00:00Z", "2026-01-01T00:00:00.Z", "2026-01-01T00:00:00+0530",
                           "2026-01-01T00:00:00Z ", "2024-02-29T00:00:00.000001001Z"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(Json, KeepsTextAsTextAndNumbersExact) {
  EXPECT_EQ(Json("a\"\\\x01\xff").text(), R"("a\"\\\u0001\ufffd")");
  EXPECT_EQ(Json(-(Int128{1} << 126)).text(), "-85070591730234615865843651857942052864");
  EXPECT_EQ(Json(Decimal<18, Int128>{Int128{INT64_MAX} * 10}).text(), "92.233720368547758070");
  EXPECT_EQ(object({{"a", std::vector<int>{}}, {"b", NAN}, {"c", object({})}}).text(), R"({"a":[],"b":null,"c":{}})");
}

constexpr PartitionColumn<"left.id", std::int64_t> left_id;
constexpr Column<"left.score", std::int32_t> score;
constexpr Column<"right.label", std::string> label;

struct ReadsLeft {
  using Args = Everything;
  struct Partial {
    TH_FIELDS()
  };
  static void partition(const Args& args, Rows<left_id> /*rows*/, Partial& /*out*/) { args.keys.list(); }
  static Response reduce(const Args& /*args*/, const Partial& /*all*/) { return {}; }
};

TEST(Plan, CarriesKeysOnceAndDropsAbsentFilters) {
  const Everything args{.keys = {{{5, 6}}}};
  const abi::Plan plan =
      scan(score.between(1, std::optional<int>()), left_id == args.k).keys(args.keys).run<ReadsLeft>(args).finish();
  EXPECT_EQ(plan.keys, abi::Values(std::vector<std::int64_t>{5, 6}));
  EXPECT_EQ(plan.args, detail::call_stage<ReadsLeft>({}).args);
  ASSERT_EQ(plan.filters.at(0).size(), 2);
  EXPECT_EQ(plan.filters[0][0].compare, abi::Compare::ge);
  EXPECT_EQ(plan.filters[0][1].values, abi::Values(std::vector<std::int64_t>{3}));
  EXPECT_THROW(answer<ReadsLeft>({{{}}}, args), Failed);
}

TEST(Plan, FilterOnATableThatIsNotReadIsReported) {
  EXPECT_THROW(scan(label == "x").run<ReadsLeft>({}).finish(), Failed);
}

}  // namespace
}  // namespace tallyhost::test
