// Reads any bytes as a message of PostgreSQL, a line of its COPY, and a message of a topic.

#include "base/check.h"
#include "cli/follow/message_rules.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {
namespace {

Schema every_type() {
  Schema schema{.partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  using enum ColumnType;
  for (const ColumnType type : {int64, string, float64, boolean, timestamp}) {
    const auto id = static_cast<std::uint32_t>(schema.columns.size() + 1);
    schema.columns.push_back(
        {.id = ColumnId(id), .name = {static_cast<char>('a' + id - 1)}, .type = type, .nullable = id > 1});
  }
  return schema;
}

// What a follower makes of a message is a batch that a node takes.
void check_event(Schema schema, std::string_view key, std::optional<std::string_view> value) {
  const std::size_t luck = key.size() + value.value_or("").size();
  if (luck % 3 == 0) schema.version_by = schema.columns.back().id;
  const ReadOptions options;
  JsonEvents events(schema, options, /*full_identity=*/luck % 2 == 0, /*envelopes=*/false);
  const Circumstances given{.order = order_of(schema), .is_compacted = luck % 5 == 0};
  ChangeBatch batch;
  RowBatchBuilder rows(schema);
  for (const auto& [kind, row] : meaning_of(events, schema, given, key, value).value_or(Meaning()).changes) {
    TH_CHECK(std::ranges::equal(schema.columns, row, can_hold));
    batch.changes.push_back({.kind = kind});
    rows.append(row);
  }
  batch.rows = std::move(rows).finish();
  TH_CHECK(open_changes(schema, batch).has_value());
}

void fuzz(std::string_view bytes) {
  std::ignore = pg::parse_message(bytes);
  std::ignore = pg::parse_message("w" + std::string(24, '\0') + std::string(bytes));
  std::string line(bytes);
  pg::Tuple fields;
  pg::parse_copy_line(line, fields);
  const std::string spelled = pg::spell(fields);
  pg::parse_copy_line(line = spelled, fields);
  TH_CHECK(pg::spell(fields) == spelled);

  const Schema schema = every_type();
  check_event(schema, "", bytes);
  check_event(schema, bytes, std::nullopt);
  check_event(schema, bytes, fmt::format(R"({{"op":"u","after":{{"b":"__debezium_unavailable_value",{}}}}})", bytes));
  check_event(schema, "", fmt::format(R"({{"op":"u","before":{},"after":{{"a":1}}}})", bytes));
}

}  // namespace
}  // namespace th::follow

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::follow::fuzz({data, size});
  return 0;
}
