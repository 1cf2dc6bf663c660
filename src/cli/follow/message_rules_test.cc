#include "cli/follow/message_rules.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace th::follow {
namespace {

// The table has the columns a, b, v and t. Its key is a and b, and v is its version if it has one.
struct Case {
  std::string_view traits;  // Words that check() looks for.
  const char* key;          // With single quotes, like the next.
  const char* value;        // Null for a tombstone.
  const char* outcome;      // The step, and each change as +a,b,v or -a,b,v.
  const char* cause = "";   // A part of it.
};

Schema schema_for(std::string_view traits) {
  Schema schema{.columns = {{ColumnId(1), "a"},
                            {ColumnId(2), "b"},
                            {ColumnId(3), "v"},
                            {.id = ColumnId(4), .name = "t", .type = ColumnType::string, .nullable = true}},
                .partition_by = ColumnId(1),
                .primary_key = {ColumnId(1), ColumnId(2)}};
  if (traits.contains("versions")) schema.version_by = ColumnId(3);
  if (traits.contains("short-key")) {
    schema.primary_key = {ColumnId(1)};
    schema.columns[1].nullable = true;
  }
  if (traits.contains("no-key")) {
    schema.columns.insert(schema.columns.end(), {{ColumnId(5), "_row"}, {ColumnId(6), "_digest"}});
    schema.primary_key = {ColumnId(1), ColumnId(5), ColumnId(6)};
  }
  return schema;
}

void check(const Case& one) {
  const Schema schema = schema_for(one.traits);
  const ReadOptions options;
  JsonEvents events(schema, options, one.traits.contains("full"), one.traits.contains("envelopes"));
  const Circumstances given{.order = order_of(schema),
                            .lanes = one.traits.contains("lanes") ? 2U : 1U,
                            .is_compacted = one.traits.contains("compacted"),
                            .has_only_this_topic = !one.traits.contains("kept-rows"),
                            .follows_its_delete = one.traits.contains("after-delete"),
                            .opens_its_partition = one.traits.contains("first")};
  const auto spelled = [](const char* text) {
    return absl::StrReplaceAll(text, {{"'", "\""}, {"?", "__debezium_unavailable_value"}});
  };
  const std::string key = spelled(one.key);
  const std::optional<std::string> value = one.value != nullptr ? std::optional(spelled(one.value)) : std::nullopt;
  const Meaning meaning = meaning_of(events, schema, given, key, value).value();
  std::string outcome =
      std::array{"store", "if absent", "empty", "reject", "stop"}.at(std::to_underlying(meaning.step));
  for (const auto& [kind, row] : meaning.changes) {
    for (const char* before = kind == RowChange::Kind::put ? " +" : " -"; const Value& cell : std::span(row).first(3)) {
      outcome += std::exchange(before, ",");
      if (const auto* const number = std::get_if<std::int64_t>(&cell)) outcome += std::to_string(*number);
    }
  }
  SCOPED_TRACE(fmt::format("{} {} {}", one.traits, key, value.value_or("tombstone")));
  EXPECT_EQ(outcome, one.outcome);
  EXPECT_THAT(meaning.fault.detail, testing::HasSubstr(one.cause));
}

constexpr const char* kKey = "{'a':1,'b':2}";
constexpr const char* kHalfKey = "{'b':2}";
constexpr const char* kRow = "{'a':1,'b':2,'v':3}";
constexpr const char* kBadRow = "{'a':1,'b':2,'v':3,'x':0}";
constexpr const char* kUpdate = "{'op':'u','before':{'a':1,'b':2,'v':0},'after':{'a':1,'b':2,'v':4}}";
constexpr const char* kMove = "{'op':'u','before':{'a':1,'b':2,'v':3},'after':{'a':9,'b':2,'v':4}}";
constexpr const char* kBadMove = "{'op':'u','before':{'a':1,'b':2,'v':3},'after':{'a':9,'b':2,'v':'x'}}";
constexpr const char* kDelete = "{'op':'d','before':{'a':1,'b':2,'v':3}}";
constexpr const char* kFlatDelete = "{'a':1,'b':2,'v':3,'__deleted':'true'}";
constexpr const char* kTruncation = "{'op':'t','source':{}}";

TEST(MessageRules, OffsetsDecideInAMirror) {
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"", "", kRow, "store +1,2,3"},
          {"", kKey, kUpdate, "store +1,2,4"},
          {"full", kHalfKey, kMove, "store -1,2, +9,2,4"},
          {"", kKey, kDelete, "store -1,2,"},
          {"", kKey, kFlatDelete, "store -1,2,"},
          {"", kKey, nullptr, "store -1,2,"},
          {"", kHalfKey, nullptr, "reject", "column a"},
          {"after-delete", kHalfKey, nullptr, "store"},
          {"first", kHalfKey, nullptr, "store"},
          {"first", kKey, nullptr, "store -1,2,"},
          {"first kept-rows", kHalfKey, nullptr, "reject"},
          {"", "", "{'op':'m','source':{}}", "store"},
          {"", "", kTruncation, "empty"},
          {"lanes", "", kTruncation, "stop", "other partitions"},
          {"kept-rows", "", kTruncation, "stop", "--copy-again"},
      },
      check);
}

TEST(MessageRules, ARejectRemovesItsRowOnlyFromAMirror) {
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"", "", kBadRow, "reject -1,2,"},
          {"", kKey, "no JSON", "reject -1,2,"},
          {"", kHalfKey, "no JSON", "reject"},
          {"", kKey, "{'b':2,'v':3}", "reject -1,2,"},
          {"full", kHalfKey, kBadMove, "reject -1,2, -9,2,"},
          {"full", kHalfKey, "{'op':'u','before':{'a':1,'b':2},'after':{'a':null,'b':2,'v':4}}", "reject -1,2,"},
          {"full", kHalfKey, "{'op':'u','before':{'a':null,'b':2},'after':{'a':1,'b':2,'v':4}}", "store +1,2,4"},
          {"versions", kKey, kBadRow, "reject"},
          {"versions", kKey, "{'a':1,'b':2}", "reject", "v"},
          {"versions", kKey, "{'op':'u','before':{'a':1,'b':2},'after':{'a':1,'b':2,'v':'x'}}", "reject"},
          {"versions full", kHalfKey, kBadMove, "reject -1,2,3"},
          {"no-key", kKey, kBadRow, "reject"},
      },
      check);
}

TEST(MessageRules, EveryChangeCarriesAVersionWhereVersionsDecide) {
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"versions", kKey, kUpdate, "store +1,2,4"},
          {"versions full", kKey, kDelete, "store -1,2,3"},
          {"versions full", kKey, kFlatDelete, "store -1,2,3"},
          {"versions full", kHalfKey, kMove, "store -1,2,3 +9,2,4"},
          {"versions", kKey, kDelete, "stop", "a delete has no version"},
          {"versions", kKey, kFlatDelete, "stop", "a delete has no version"},
          {"versions full", kKey, "{'op':'d','before':{'a':1,'b':2,'v':null}}", "stop", "a delete has no version"},
          {"versions full", kKey, "{'op':'d','before':{'a':1,'b':2,'v':'x'}}", "stop", "a delete has no version"},
          {"versions", kKey, nullptr, "if absent -1,2,"},
          {"versions envelopes compacted", kKey, nullptr, "if absent -1,2,"},
          {"versions after-delete", kKey, nullptr, "store"},
          {"versions", kRow, nullptr, "store -1,2,3"},
          {"versions full", "", kTruncation, "stop", "a truncation has no version"},
      },
      check);
}

TEST(MessageRules, OnlyWholeRowsAreStored) {
  constexpr const char* kPlaceholder = "{'op':'u','before':{'a':1,'b':2,'t':'x'},'after':{'a':1,'b':2,'v':4,'t':'?'}}";
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"full", kKey, kPlaceholder, "store +1,2,4"},
          {"", kKey, kPlaceholder, "stop -1,2,", "reselect"},
          {"versions", kKey, kPlaceholder, "stop", "reselect"},
          {"full", kKey, "{'a':1,'b':2,'v':4,'t':'?'}", "stop -1,2,", "reselect"},
          {"no-key", kKey, "{'a':1,'b':2,'v':4,'t':'?'}", "stop", "reselect"},
          {"", kHalfKey, kDelete, "stop", "--replica-identity=full"},
          {"full", kHalfKey, "{'op':'d','before':{'b':2}}", "stop", "which a the row had"},
          {"full", kHalfKey, "{'op':'u','after':{'a':1,'b':2,'v':4}}", "stop -1,2,", "which a the row had"},
          {"", kKey, "{'op':'u','after':{'a':1,'b':2,'v':4}}", "store +1,2,4"},
      },
      check);
}

TEST(MessageRules, ACompactedTopicIsKeyedByThePrimaryKey) {
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"compacted", kKey, kRow, "store +1,2,3"},
          {"compacted", kKey, kDelete, "store -1,2,"},
          {"compacted", kKey, nullptr, "store -1,2,"},
          {"compacted", "{'schema':{},'payload':{'b':2,'a':1,'shard':5}}", kRow, "store +1,2,3"},
          {"compacted", kHalfKey, kRow, "stop +1,2,3", "message.key.columns"},
          {"compacted", "{'a':1,'b':3}", kRow, "stop +1,2,3"},
          {"compacted full", "{'a':9,'b':2}", kMove, "stop -1,2, +9,2,4"},
          {"compacted", "1", kRow, "stop +1,2,3"},
          {"compacted short-key", "1", kRow, "store +1,2,3"},
          {"compacted short-key", "'1'", kDelete, "store -1,,"},
          {"compacted short-key", "2", kRow, "stop +1,2,3"},
          {"compacted no-key", kKey, kRow, "stop +1,2,3"},
      },
      check);
}

TEST(MessageRules, ATableWithoutAKeyOnlyGainsRows) {
  std::ranges::for_each(
      std::initializer_list<Case>{
          {"no-key", "", kRow, "store +1,2,3"},
          {"no-key", "", "{'op':'c','after':{'a':1,'b':2,'v':3}}", "store +1,2,3"},
          {"no-key", kKey, kUpdate, "reject"},
          {"no-key", kKey, kDelete, "reject"},
          {"no-key", kKey, nullptr, "reject"},
          {"no-key envelopes", kKey, nullptr, "store"},
          {"no-key", "", kTruncation, "reject"},
      },
      check);
}

}  // namespace
}  // namespace th::follow
