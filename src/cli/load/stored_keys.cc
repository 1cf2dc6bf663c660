#include "cli/load/stored_keys.h"

#include "cli/cluster_view.h"
#include "cli/export/copier.h"
#include "ingest/write/partition_key.h"

namespace th::load {
namespace {

std::uint64_t hash_of_key(RowHasher& hasher, std::span<const Value> row) { return hasher.hash_of({.as_read = row}); }

Result<> visit_keys(Client& client, const RemoteTable& table, Fn<void(std::uint64_t)> visit) {
  const Schema& schema = table.schema();
  std::size_t columns = 0;
  for (const ColumnId column : schema.primary_key) columns = std::max(columns, position_of(schema, column) + 1);
  RowHasher hasher(schema, columns);
  Schema asked = schema;
  asked.columns.resize(columns);
  std::vector<Value> row(columns);
  const std::size_t partitions = TH_TRY(view_cluster(client, kPatience)).partitions;
  for (PartitionId partition(0); partition.value < partitions; ++partition.value) {
    for (PageRequest request{.partition = partition, .question = {static_cast<std::uint32_t>(columns)}};;) {
      const auto [pin, page] = TH_TRY(exports::read_page(client, table, request));
      for (const PackedRows& part : page.parts) {
        const std::vector<rows::ColumnValues> values = TH_TRY(part.unpack(asked));
        for (std::uint32_t at = 0; at < part.rows; ++at) {
          for (std::size_t column = 0; column < columns; ++column)
            row[column] = value_at(values.at(column), schema.columns[column].type, at);
          visit(hash_of_key(hasher, row));
        }
      }
      if (!page.next) break;
      request.pin = pin;
      request.question.from = *page.next;
    }
  }
  return {};
}

}  // namespace

Result<std::vector<UnstoredRows>> find_unstored(Client& client, const RemoteTable& table,
                                                std::span<const FileStart> starts) {
  std::vector<UnstoredRows> unstored(starts.size());
  RowHasher hasher(table.schema(), kMaxColumns);
  std::vector<std::uint64_t> keys;
  for (const auto& [file, rows] : starts)
    TH_TRY(file->visit(0, rows, [&](const ReadRow& row) { keys.push_back(hash_of_key(hasher, row.values)); }));
  if (keys.empty()) return unstored;
  std::ranges::sort(keys);
  const auto place_of = [&](std::uint64_t key) {
    return static_cast<std::size_t>(std::ranges::lower_bound(keys, key) - keys.begin());
  };

  std::vector<bool> is_stored(keys.size());
  TH_TRY(visit_keys(client, table, [&](std::uint64_t key) {
    if (const std::size_t place = place_of(key); place < keys.size() && keys[place] == key) is_stored[place] = true;
  }));

  for (std::size_t at = 0; at < starts.size(); ++at) {
    std::uint64_t position = 0;
    TH_TRY(starts[at].file->visit(0, starts[at].rows, [&](const ReadRow& row) {
      ++position;
      if (!is_stored[place_of(hash_of_key(hasher, row.values))] && unstored[at].count++ == 0)
        unstored[at].first = position;
    }));
  }
  return unstored;
}

}  // namespace th::load
