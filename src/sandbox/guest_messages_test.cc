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
  EXPECT_THAT(decision_verdict(abi::Plan{.filters = {{{"c", abi::Compare{99}}}}}), HasSubstr("malformed filter"));
}

TEST(GuestMessages, TextKeepsOnlyPrintableUtf8) {
  EXPECT_EQ(printable_guest_text("naïve €\x1b[0m \xc0\x80 \xed\xa0\x80 \xe2\x82"), "naïve €?[0m ?? ??? ??");
  EXPECT_EQ(printable_guest_text(std::string(5000, 'x')), std::string(1024, 'x') + "...");
}

}  // namespace
}  // namespace th
