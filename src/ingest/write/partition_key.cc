#include "ingest/write/partition_key.h"

#include <algorithm>
#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"

namespace th {

std::size_t position_of(const Schema& schema, ColumnId column) {
  return static_cast<std::size_t>(schema.find(column) - schema.columns.data());
}

PartitionId partition_of_key(const Value& key, std::uint32_t partitions) {
  const auto* number = std::get_if<std::int64_t>(&key);
  return number != nullptr ? partition_for(*number, partitions)
                           : partition_for(std::get<std::string_view>(key), partitions);
}

bool same_key(const Schema& schema, std::span<const Value> row, std::span<const Value> other) {
  return std::ranges::all_of(schema.primary_key, [&](ColumnId column) {
    const std::size_t at = position_of(schema, column);
    return row[at] == other[at];
  });
}

Result<PartitionKey> parse_partition_key(const Schema& schema, std::string_view text, std::uint32_t partitions) {
  const Column& column = *schema.find(schema.partition_by);
  // A file may spell a number as 101,102,103, but here that is more likely three keys.
  if ((column.type == ColumnType::int64 || column.type == ColumnType::int32) && !plain_integer(column, trimmed(text))) {
    return fail(Code::bad_request, "bad_key",
                "the key is one value of {}, and {} is not a number in plain digits that fits it", column.name,
                quoted_text(text));
  }
  if (column.type == ColumnType::decimal &&
      (trimmed(text).find_first_not_of("-.0123456789") != std::string_view::npos ||
       std::ranges::count(text, '.') > 1)) {
    return fail(Code::bad_request, "bad_key", "the key is one value of {}, and {} is not a number in plain digits",
                column.name, quoted_text(text));
  }
  const ReadOptions options;
  const Result<Value> key = CellReader(options).read(column, text);
  if (!key)
    return fail(Code::bad_request, "bad_key", "the key is a value of {}, and {}", column.name, key.error().detail);
  PartitionKey parsed{partition_of_key(*key, partitions), std::vector{std::string(text)}};
  if (const auto* number = std::get_if<std::int64_t>(&*key)) parsed.values = std::vector{*number};
  return parsed;
}

}  // namespace th
