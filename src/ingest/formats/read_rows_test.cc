#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "base/hash.h"
#include "ingest/formats/numbers.h"
#include "ingest/formats/test_reading.h"

namespace th {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

const Schema& schema() {
  static const Schema only =
      parse_schema(R"({"columns": [{"name": "account_id", "type": "int64"}, {"name": "rate", "type": "float64"},
    {"name": "note", "type": "string", "nullable": true}], "partition_by": "account_id", "primary_key": ["account_id"]})")
          .value();
  return only;
}

// The rows, or the refusal alone.
reading::Rows read(Format format, std::string_view body, const std::map<std::string, std::string>& options = {}) {
  const auto rows = reading::whole(schema(), format, parse_read_options(options).value(), body);
  return rows ? *rows : reading::Rows{rows.error().detail};
}

TEST(ReadRows, I1_FilesAsPeopleSaveThemGiveTheSameRows) {
  for (const char* body : {
           "account_id,rate,note\n1,2.5,a b\n2,3,\n",
           "\ufeffaccount_id,rate,note\r\n1,2.5,a b\r\n2,3,",
           "account_id\trate\tnote\r1\t2.5\ta b\r\r2\t3\t\r",
           "sep=;\nAccount ID ;RATE;Note;\n1;2,5;a b;\n  \n2;3;;\n;;;\n",
           "Rates by account \"Q1,,\nExported,2026-01-01\n\nnote|rate|accountId\n\"a b\"|\"2.5\"|\"1\"\n|3|2\n",
           "account_id, rate, note\n1, 2.5, a b\n2, 3, \n",
           "\"account_id\", \"rate\", \"note\"\n1, 2.5, \"a b\"\n2,3,\n",
       }) {
    EXPECT_THAT(read(Format::csv, body), ElementsAre(EndsWith(": 1 2.5 \"a b\""), EndsWith(": 2 3.0 null"))) << body;
  }
  for (const char* body : {
           "{\"account_id\":1,\"rate\":2.5,\"note\":\"a\\u0020b\"}\n\n{\"rate\":3,\"account_id\":2}",
           "\xef\xbb\xbf[\r\n {\"Account ID\": \"1\",\r\n \"rate\": 25e-1 , \"note\": \"a b\"},\r\n {\"account_id\": "
           "2.0, \"rate\": 3, \"note\": null }\r\n]\r\n",
       }) {
    EXPECT_THAT(read(Format::json, body), ElementsAre(EndsWith(": 1 2.5 \"a b\""), EndsWith(": 2 3.0 null"))) << body;
  }
}

TEST(ReadRows, TextKeepsItsBytes) {
  EXPECT_THAT(
      read(Format::csv, "account_id,rate,note\n1,0,\"a,\"\"b\"\"\r\nc\"\n2,0, 5\" disk \n3,0,\"\"\n4,0,\"NULL\"\n"),
      ElementsAre(R"(2: 1 0.0 "a,\"b\"\r\nc")", R"(4: 2 0.0 " 5\" disk ")", R"(5: 3 0.0 "")", R"(6: 4 0.0 "NULL")"));
}

TEST(ReadRows, BadCsvIsRefusedWithItsPlace) {
  for (const auto& [body, expected] : std::vector<std::pair<const char*, const char*>>{
           {" \n", "line 1: the input is empty"},
           {"\xff\xfe"
            "a",
            "line 1: this is UTF-16"},
           {"1,2.5,a\n", "line 1, column account_id: no header"},
           {"title\naccount_id,note\n", "line 2, column rate: the header lacks rate"},
           {"account_id,rate,notes\n", "line 1, column 'notes': the table has no such column"},
           {"account_id,rate,Rate\n", "line 1, column rate: the header names it twice"},
           {",account_id,rate\n0,1,2\n", "line 2, column 1: '0' has no name"},
           {"1,2\naccount_id,rate\n", "line 1: a row stands above the header"},
           {"account_id,rate,note\n1,2,5,\n", "line 2, column 4: the header has 3 fields"},
           {"account_id,rate,note\n1,2\n", "line 2, column note: the header has 3 fields"},
           {"account_id,rate,note\n1,2,\"a\nb\"\n2,,c\n", "line 4, column rate: there is no value"},
           {"account_id,rate,note\n1,2,\"a\n2,3,b\n", "line 2, column 3: a quote opens and never closes"},
           {"account_id,rate,note\n1,2,\"a\"b\n", "line 2, column 3: text follows the closing quote"},
           {"account_id,rate,note\n1,2,NULL\n", "line 2, column note: 'NULL' could be text or no value; set null=NULL"},
           {"account_id,rate\n1,2\nTotal,2\n", "line 3, column account_id: 'Total' is not a number"},
           {"account_id;rate\n1;1.234\n", "line 2, column rate: '1.234' could have a decimal point or"},
           {"account_id\trate\n1\t1.234\n2\t0,5\n", "line 2, column rate: '1.234' could have a decimal point or"},
       }) {
    EXPECT_THAT(read(Format::csv, body), ElementsAre(StartsWith(expected)));
  }
}

TEST(ReadRows, BadJsonIsRefusedWithItsPlace) {
  const std::string good = R"({"account_id":1,"rate":2})";
  for (const auto& [body, expected] : std::vector<std::pair<std::string, const char*>>{
           {good + "\n{\"account_id\":1}", "line 2, column rate: there is no value"},
           {"[" + good + ",\n{\"account_id\":1,\n\"rate\":\"x\"}]", "line 3, column rate: 'x' is not a number"},
           {R"({"account_id":1,"rate":2,"rate":3})", "line 1, column rate: the row names it twice"},
           {R"({"account_id":1,"rate":2,"notes":""})", "line 1, column 'notes': the table has no such column"},
           {R"({"account_id":1,"rate":[2]})", "line 1, column rate: an object or array"},
           {R"({"account_id":1,"rate":2,"note":7})", "line 1, column note: '7' is not a string"},
           {R"({"account_id":true,"rate":2})", "line 1, column account_id: 'true' is not a number"},
           {R"({"account_id":1,"rate":NaN})", "line 1, column 'rate': 'NaN' is not a JSON value"},
           {R"({"account_id":1 2,"rate":2})", "line 1, column 'account_id': the JSON is malformed"},
           {R"({"account_id":1,"rate":2,})", "line 1, column 'rate': the JSON is malformed"},
           {R"({"account_id":1,"rate":2])", "line 1"},
           {"[" + good + ",\n" + good, "line 2: expected ',' or ']', but the input ends"},
           {"[" + good + ",]", "line 1: a comma follows the last row"},
           {"[" + good + "] x", "line 1: expected nothing after the array"},
           {good + "\n{\"account_id\":1,\n" + good, "line 2: this object never closes"},
           {good + "\n{\"note\":\"a\n" + good, "line 2: a string does not close"},
           {"{\"note\":" + std::string(100'000, '['), "line 1: this object does not close, or is nested"},
       }) {
    EXPECT_THAT(read(Format::json, body), ElementsAre(StartsWith(expected)));
  }
}

TEST(ReadRows, OptionsSettleWhatIsRefused) {
  EXPECT_THAT(read(Format::csv, ",account_id;x,rate,account_id,note\n0,x,1.234,1,NA\n1,x,2,2, a \n",
                   {{"unknown_columns", "ignore"}, {"decimal_mark", "comma"}, {"null", "NA"}, {"spaces", "trim"}}),
              ElementsAre("2: 1 1234.0 null", "3: 2 2.0 \"a\""));
  EXPECT_THAT(read(Format::csv, "account_id,rate,note\n1,2,NULL\n", {{"null", ""}}), ElementsAre("2: 1 2.0 \"NULL\""));
  EXPECT_THAT(read(Format::json, R"({"account_id": 1, "rate": 2, "note": ""})", {{"null", ""}}),
              ElementsAre("1: 1 2.0 \"\""));
  EXPECT_THAT(read(Format::json, R"({"x":{"y":["}"]},"account_id":1,"rate":1.234})",
                   {{"unknown_columns", "ignore"}, {"decimal_mark", "comma"}}),
              ElementsAre("1: 1 1.234 null"));
  EXPECT_THAT(read(Format::csv, "account_id;rate\n1;1.234\n2;0.5\n"), ElementsAre("2: 1 1.234 null", "3: 2 0.5 null"));
}

TEST(ReadRows, QuotesAroundNothing) {
  const std::string body = "account_id,rate,note\n\"\",\"\",\"\"\n\"1\",\"2\",\"\"\n";
  EXPECT_THAT(read(Format::csv, body), ElementsAre(HasSubstr("could be the empty text or no value")));
  EXPECT_THAT(read(Format::csv, body, {{"null", ""}}), ElementsAre("3: 1 2.0 \"\""));
  EXPECT_THAT(read(Format::csv, body, {{"null", "\"\""}}), ElementsAre("3: 1 2.0 null"));
}

// Stored keys rest on these numbers.
TEST(ReadRows, L5_TheDigestOfRowsNeverChanges) {
  const std::string body = "a,b,c\nx,1.00001,\nx,1.00001,\n,2,7\n";
  const Schema numbered = reading::propose(Format::csv, {}, body, body.size(), 1).value();
  EXPECT_THAT(reading::whole(numbered, Format::csv, {.source_id = 7}, body).value().front(),
              R"(2: "x" 1.00001 null 1 -6434049305353343804)");
  EXPECT_THAT(reading::whole(numbered, Format::csv, {.old_columns = 5}, body).value(),
              ElementsAre(R"(2: "x" 1.00001 null 1 2356319510322109052)",
                          R"(3: "x" 1.00001 null 2 -2989040821013330360)", "4: null 2.0 7 3 3039892194716720984"));
}

TEST(Cutter, PiecesOfAnySizeGiveTheRowsAndLinesOfTheFile) {
  const std::string object = R"({"account_id":1,"rate":2,"note":"},\"{"})";
  for (const auto& [format, body] : std::vector<std::pair<Format, std::string>>{
           {Format::csv,
            "\xef\xbb\xbfTitle\r\naccount_id,rate,note\r\n1,2,\"a\r\n\"\"b\"\r\n\r\n2,3,c\r\n3,4,5\"\r\n4,5,\"\n\"\n5,"
            "6,d"},
           {Format::csv, "account_id,rate,note\r1,2,aaaaaaaaaaaaaaa\n\n\n2,3,b\r\n\r\n3,4,c\r4,5,d\n"},
           {Format::json, fmt::format("{0}\r\n\r\n{0}\n{0}{0}\n", object)},
           {Format::json, fmt::format("\n[\n{0},\n\n{0}\n,{0},{0}\n]\n", object)},
       }) {
    const reading::Rows expected = reading::whole(schema(), format, {}, body).value();
    ASSERT_GE(expected.size(), 4U);
    for (std::size_t step = 1; step < body.size(); ++step) {
      EXPECT_EQ(reading::in_pieces(schema(), format, {}, body, 33, step).value(), expected) << body << " by " << step;
    }
  }
}

TEST(Cutter, AnArrayThatIsCutShortIsRefused) {
  const auto rows =
      reading::in_pieces(schema(), Format::json, {}, R"([{"account_id":1,"rate":2},{"account_id":2,"rate":2})", 1, 1);
  EXPECT_THAT(rows.error().detail, HasSubstr("the input ends"));
}

TEST(ProposeSchema, FitsTheFile) {
  const std::string body =
      "Export;;;;;;\nTxn ID;Account ID;When;Amount;Zip;Paid;Note\n"
      "1;7;03/04/2026 10:00;12,50;01234;yes;\n2;7;03/04/2026 11:00;3;99999;no;a\n3;8;03/04/2026 "
      "12:00;-1,25;12345;no;b\n";
  const Schema proposed = reading::propose(Format::csv, {}, body, body.size(), 1).value();
  EXPECT_EQ(
      schema_to_json(proposed),
      R"json({"columns":[{"name":"txn_id","type":"int64"},{"name":"account_id","type":"int64"},{"name":"when","type":"timestamp"},)json"
      R"json({"name":"amount","type":"decimal(18,2)"},{"name":"zip","type":"string"},{"name":"paid","type":"bool"},)json"
      R"json({"name":"note","type":"string","nullable":true}],"partition_by":"account_id","order_by":"when","primary_key":["account_id","txn_id"]})json");
}

// Draws columns of mixed spellings. The proposal must not depend on the pieces, and must give back what was written.
TEST(ProposeSchema, F5_NoValueChangesUnderTheProposal) {
  // A spelling that is not listed with its number must come back as text.
  const std::vector<std::pair<std::string, std::string>> spellings{{"7", "7"},
                                                                   {"-12", "-12"},
                                                                   {"0.5", "0.5"},
                                                                   {"12.25", "12.25"},
                                                                   {"0.00001", "0.00001"},
                                                                   {"1e-30", "1e-30"},
                                                                   {"9007199254740993", "9007199254740993"},
                                                                   {"1234567890.12345678", "1234567890.12345678"},
                                                                   {"99999999999999999999", "99999999999999999999"},
                                                                   {"007", ""},
                                                                   {"12E3", ""},
                                                                   {"10.200.100.250", ""},
                                                                   {"F", ""}};
  const auto canonical = [](const std::string& text) {
    Numeral numeral = parse_numeral(text, '.').value();
    for (; numeral.digits.ends_with('0'); numeral.digits.pop_back()) ++numeral.exponent;
    return std::tuple(numeral.negative, numeral.digits.substr(numeral.digits.find_first_not_of('0')), numeral.exponent);
  };
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    auto pick = [seed, turn = 0](std::size_t below) mutable { return checksum(std::to_string(++turn), seed) % below; };
    const Format format = pick(2) == 0 ? Format::csv : Format::json;
    const bool array = format == Format::json && pick(2) == 0;
    std::vector<std::size_t> drawn(1 + pick(4));
    std::string body = format == Format::csv ? "k,v\r\n" : array ? "[" : "";
    for (std::size_t& one : drawn) {
      const std::string& text = spellings[one = pick(spellings.size())].first;
      body += format == Format::csv ? fmt::format("1,{}\r\n", text)
                                    : fmt::format(R"({{"k":1,"v":"{}"}}{})", text, array ? ",\n" : "\n");
    }
    if (array) body.replace(body.size() - 2, 1, "]");
    const Schema proposed = reading::propose(format, {}, body, body.size(), 1).value();
    ASSERT_EQ(reading::propose(format, {}, body, 5, 1 + pick(20)).value(), proposed) << body;
    const reading::Rows rows = reading::whole(proposed, format, {}, body).value();
    ASSERT_EQ(rows.size(), drawn.size());
    for (std::size_t at = 0; at < rows.size(); ++at) {
      const auto& [text, number] = spellings[drawn[at]];
      const std::string got = std::vector<std::string>(absl::StrSplit(rows[at], ' '))[2];
      EXPECT_TRUE(got == '"' + text + '"' || (!number.empty() && canonical(got) == canonical(number)))
          << got << " in " << body;
    }
  }
}

TEST(SchemaJson, NamesWhatIsWrong) {
  for (
      const auto& [json, expected] : std::vector<std::pair<std::string, const char*>>{
          {"{", "not JSON"},
          {"[]", "must be a JSON object"},
          {R"({"colums": []})", "no field 'colums'"},
          {R"({"columns": [{"name": "k", "type": "integer"}]})", "has the type 'integer'"},
          {R"({"columns": [{"name": "k", "type": "int64"}], "partition_by": "j"})", "partition_by names 'j'"},
          {R"({"columns": [{"name": "k", "type": "int64"}], "partition_by": "k"})", "needs 'primary_key'"},
          {R"json({"columns": [{"name": "k", "type": "decimal(274,2)"}], "partition_by": "k", "primary_key": ["k"]})json",
           "1 to 18 digits"},
          {"{\"columns\":" + std::string(100'000, '[') + std::string(100'000, ']') + "}", "must be a JSON object"},
      }) {
    EXPECT_THAT(parse_schema(json).error().detail, HasSubstr(expected));
  }
  EXPECT_EQ(parse_schema(schema_to_json(schema())).value(), schema());
}

}  // namespace
}  // namespace th
