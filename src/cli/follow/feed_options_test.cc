#include "cli/follow/feed_options.h"

#include <gtest/gtest.h>

#include "cli/follow/json_events.h"

namespace th::follow {
namespace {

Value time_read(const Schema& schema, const load::Query& recorded) {
  const ReadOptions options = options_to_read_with({}, options_to_record(schema, {}, recorded).value()).value();
  JsonEvents events(schema, options, /*full_identity=*/true, /*envelopes=*/false);
  const std::string_view message = R"({"schema": {"fields": [{"field": "at", "name": "io.debezium.time.Timestamp"}]},
                                       "payload": {"id": 1, "at": 0}})";
  EXPECT_TRUE(events.read("", message).has_value());
  return events.changes().front().row.at(1);
}

TEST(FeedOptions, AnotherVersionByMovesNoTimeOfAnOldFeed) {
  const Schema plain{.columns = {{.id = ColumnId(1), .name = "id", .type = ColumnType::int64},
                                 {.id = ColumnId(2), .name = "at", .type = ColumnType::timestamp}},
                     .partition_by = ColumnId(1),
                     .primary_key = {ColumnId(1)}};
  Schema versioned = plain;
  versioned.version_by = ColumnId(2);
  for (const Schema& first : {plain, versioned}) {
    const load::Query recorded =
        options_to_record(first, {{"timezone", "Europe/Berlin"}, {"decimal_mark", "point"}}, load::Query()).value();
    const Value expected = std::int64_t{first.version_by ? 0 : -3'600'000'000};
    EXPECT_EQ(time_read(plain, recorded), expected);
    EXPECT_EQ(time_read(versioned, recorded), expected);
  }
}

TEST(FeedOptions, AFeedWithoutKeptOptionsStatesThemOnce) {
  const Schema schema{.columns = {{ColumnId(1), "id"},
                                  {ColumnId(2), "at", ColumnType::timestamp},
                                  {ColumnId(3), "rate", ColumnType::float64}},
                      .partition_by = ColumnId(1),
                      .primary_key = {ColumnId(1)}};
  const auto refusal = [&](const load::Query& given, const load::Query& before) {
    const Result<load::Query> recorded = options_to_record(schema, given, before);
    return recorded ? "" : recorded.error().detail;
  };
  const load::Query both{{"timezone", "UTC"}, {"decimal_mark", "point"}};
  EXPECT_TRUE(refusal({{"decimal_mark", "point"}}, {}).ends_with("--timezone=UTC"));
  EXPECT_TRUE(refusal({{"timezone", "UTC"}}, {}).ends_with("--decimal-mark=point"));
  EXPECT_EQ(refusal(both, {}), "");
  EXPECT_EQ(refusal({}, options_to_record(schema, both, load::Query()).value()), "");
  EXPECT_NE(refusal({}, {{"begun", "without-zone"}, {"unknown_zone", "true"}}), "");
}

TEST(FeedOptions, AFeedIsOldIfAFollowerHasIgnoredItsOptions) {
  SourceRecord record{.ticket = {1, 3}, .options = {{"begun", "with-zone"}, {"heeded", "3"}}};
  EXPECT_EQ(options_in_force({}, record), (load::Query{{"begun", "with-zone"}}));
  ++record.ticket.generation;
  EXPECT_TRUE(is_of_old_feed(options_in_force({}, record)));
}

}  // namespace
}  // namespace th::follow
