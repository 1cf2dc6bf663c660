#include "cli/follow/feed_options.h"

#include <gtest/gtest.h>

#include "cli/follow/json_events.h"

namespace th::follow {
namespace {

Value time_read(const Schema& schema, const load::Query& recorded) {
  const ReadOptions options = options_to_read_with({}, options_to_record(schema, {}, recorded).value()).value();
  JsonEvents events(schema, options, ReplicaIdentity::full, /*envelopes=*/false);
  const std::string_view message = R"({"schema": {"fields": [{"field": "at", "name": "io.debezium.time.Timestamp"}]},
                                       "payload": {"id": 1, "at": 0}})";
  return events.read("", message).value().front().row.at(1);
}

TEST(FeedOptions, AnotherVersionByMovesNoTimeOfAnOldFeed) {
  const Schema plain{.columns = {{.id = ColumnId(1), .name = "id", .type = ColumnType::int64},
                                 {.id = ColumnId(2), .name = "at", .type = ColumnType::timestamp}},
                     .partition_by = ColumnId(1),
                     .primary_key = {ColumnId(1)}};
  Schema versioned = plain;
  versioned.version_by = ColumnId(2);
  for (const Schema& first : {plain, versioned}) {
    const load::Query recorded = options_to_record(first, {{"timezone", "Europe/Berlin"}}, load::Query()).value();
    const Value expected = std::int64_t{first.version_by ? 0 : -3'600'000'000};
    EXPECT_EQ(time_read(plain, recorded), expected);
    EXPECT_EQ(time_read(versioned, recorded), expected);
  }
}

TEST(FeedOptions, AnOldFeedDropsNoVersionOfADeleteUnasked) {
  const Schema schema{.columns = {{ColumnId(1), "id"}, {ColumnId(2), "step"}},
                      .partition_by = ColumnId(1),
                      .primary_key = {ColumnId(1)},
                      .version_by = ColumnId(2)};
  const ReadOptions options = options_to_read_with({}, options_to_record(schema, {}, load::Query()).value()).value();
  const auto refusal = [&](ReplicaIdentity identity, int step) {
    JsonEvents events(schema, options, identity, /*envelopes=*/true);
    const auto read =
        events.read(R"({"id": 1})", fmt::format(R"({{"op": "d", "before": {{"id": 1, "step": {}}}}})", step));
    return read ? "" : read.error().reason;
  };
  EXPECT_EQ(refusal(ReplicaIdentity::unknown, 5), "unknown_identity");
  EXPECT_EQ(refusal(ReplicaIdentity::unknown, 0), "");
  EXPECT_EQ(refusal(ReplicaIdentity::key, 5), "");
  EXPECT_EQ(refusal(ReplicaIdentity::full, 5), "");
}

}  // namespace
}  // namespace th::follow
