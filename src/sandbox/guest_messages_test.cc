#include "sandbox/guest_messages.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "sandbox/guest_log.h"

namespace th {
namespace {

using testing::HasSubstr;

abi::Manifest sample() {
  return {.routes = {{"POST", "/a/{id}"}},
          .stages = {{.name = "s", .inputs = {{.table = "t", .columns = {{"c"}}}}}},
          .tables = {{"t", {{"c"}}}}};
}

std::string manifest_verdict(const std::function<void(abi::Manifest&)>& change) {
  abi::Manifest manifest = sample();
  change(manifest);
  const auto read = read_manifest(encode(manifest));
  return read ? "fine" : read.error().detail;
}

std::string decision_verdict(const abi::Decision& decision) {
  const auto read = read_decision(encode(decision), sample());
  return read ? "fine" : read.error().detail;
}

TEST(GuestMessages, NamesWhatIsWrongWithAManifest) {
  EXPECT_EQ(manifest_verdict([](auto&) {}), "fine");
  EXPECT_THAT(read_manifest("").error().detail, HasSubstr("cannot be decoded"));
  EXPECT_THAT(read_manifest("\x09\x05more fields").error().detail, HasSubstr("guest ABI 5"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.routes.clear(); }), HasSubstr("no routes"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.routes.resize(257); }), HasSubstr("257 routes"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.routes.push_back(m.routes[0]); }), HasSubstr("appears twice"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.routes[0].method = "get"; }), HasSubstr("not of the form"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.routes[0].path = "/a\nb"; }), HasSubstr("/a?b"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.stages[0].inputs.clear(); }), HasSubstr("no inputs"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.stages[0].inputs[0].table = "secret"; }),
              HasSubstr("not among its tables"));
  EXPECT_THAT(manifest_verdict([](auto& m) { m.tables[0].columns[0].type = abi::ColumnType{7}; }),
              HasSubstr("bad name or type"));
}

std::string key_stage_verdict(const std::function<void(abi::Stage&)>& change) {
  return manifest_verdict([&](abi::Manifest& manifest) {
    const abi::Input input{
        .table = "t", .columns = {{"c"}}, .grouped = true, .assumed_partition_columns = {"c"}, .keys_ascend = true};
    change(manifest.stages[0] = {
               .inputs = {input, input}, .shape = abi::Shape::key, .functions = {1}, .tallies = {{.columns = {{}}}}});
  });
}

TEST(GuestMessages, HoldsAStageToItsShape) {
  const std::vector<std::pair<std::function<void(abi::Stage&)>, std::string>> cases{
      {[](auto& s) { s.inputs[1].columns[0].type = abi::ColumnType::int32; }, "fine"},
      {[](auto& s) { s.inputs[1].columns[0].type = abi::ColumnType::string; }, "differ in type"},
      {[](auto& s) { s.inputs[1].columns[0].scale = 2; }, "differ in type"},
      {[](auto& s) { s.inputs[1].columns.clear(); }, "in groups"},
      {[](auto& s) { s.inputs[1].columns[0].name = "other"; }, "in groups"},
      {[](auto& s) { s.inputs[1].grouped = false; }, "in groups"},
      {[](auto& s) { s.inputs[0].keys_ascend = false; }, "in groups"},
      {[](auto& s) { s.shape = abi::Shape::row; }, "do not fit its shape"},
      {[](auto& s) { s.shape = abi::Shape::partition; }, "do not fit its shape"},
      {[](auto& s) { s.shape = abi::Shape{3}; }, "do not fit its shape"},
      {[](auto& s) { s.tallies.resize(257); }, "257 members"},
      {[](auto& s) { s.tallies.assign(9, {.columns = std::vector<abi::ColumnHeader>(1000)}); }, "9000 measures"},
      {[](auto& s) { s.tallies[0].columns[0].merge = abi::Merge{3}; }, "malformed"},
      {[](auto& s) { s.tallies[0] = {.ranking = abi::Ranking::local}; }, "malformed"},
      {[](auto& s) { s.tallies[0] = {.ranking = abi::Ranking::spanning, .columns = {{abi::Merge::max}}}; },
       "malformed"},
      {[](auto& s) { s.tallies[0] = {.key_kind = abi::KeyKind::bytes, .scalar = true}; }, "malformed"}};
  for (const auto& [change, verdict] : cases) EXPECT_THAT(key_stage_verdict(change), HasSubstr(verdict));
}

TEST(GuestMessages, RefusesAResponseThatIsUnsafeToSend) {
  EXPECT_EQ(decision_verdict(abi::Response{404, "text/plain; charset=utf-8", "no"}), "fine");
  EXPECT_THAT(decision_verdict(abi::Response{101}), HasSubstr("status"));
  EXPECT_THAT(decision_verdict(abi::Response{600}), HasSubstr("status"));
  EXPECT_THAT(decision_verdict(abi::Response{204, "", "body"}), HasSubstr("cannot have one"));
  EXPECT_THAT(decision_verdict(abi::Response{200, "a\r\nSet-Cookie: b"}), HasSubstr("content type"));
}

TEST(GuestMessages, RefusesAPlanThatDoesNotFitTheManifest) {
  EXPECT_EQ(decision_verdict(abi::Plan{.filters = {{{"c"}}}}), "fine");
  EXPECT_THAT(decision_verdict(abi::Plan{.stage = 1, .filters = {{}}}), HasSubstr("stage"));
  EXPECT_THAT(decision_verdict(abi::Plan{}), HasSubstr("each input"));
  EXPECT_THAT(decision_verdict(abi::Plan{.filters = {{}}, .ranks = {{3}}}), HasSubstr("ranks"));
  EXPECT_THAT(decision_verdict(abi::Plan{.filters = {{{"c", abi::Compare{99}}}}}), HasSubstr("malformed filter"));
}

TEST(GuestMessages, TextKeepsOnlyPrintableUtf8) {
  EXPECT_EQ(printable_guest_text("naïve €\x1b[0m \xc0\x80 \xed\xa0\x80 \xe2\x82"), "naïve €?[0m ?? ??? ??");
  EXPECT_EQ(printable_guest_text(std::string(5000, 'x')), std::string(1024, 'x') + "...");
}

}  // namespace
}  // namespace th
