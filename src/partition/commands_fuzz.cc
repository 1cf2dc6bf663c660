// Applies any bytes as a log entry, and as the rows of a write, then reads the table back through a block.

#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);

Schema every_type() {
  Schema schema{.partition_by = ColumnId(1), .order_by = ColumnId(2), .primary_key = {ColumnId(1), ColumnId(2)}};
  using enum ColumnType;
  for (const ColumnType type : {string, int32, float64, boolean, int64, string}) {
    const auto id = static_cast<std::uint32_t>(schema.columns.size() + 1);
    schema.columns.push_back({.id = ColumnId(id), .name = fmt::format("c{}", id), .type = type, .nullable = id > 2});
  }
  return schema;
}

void fuzz(std::string_view bytes) {
  const Schema schema = every_type();
  fake::World world;
  world.limits().memory_table_rows = 16;
  Env& env = world.boot(NodeId(1));
  PartitionStore store(env);
  Replica replica(env, store, "partition");
  TH_CHECK(replica.apply(PutTable{kTable, 1, schema}).has_value());
  const auto written = replica.apply(WriteRows{{}, kTable, OnConflict::replace, Bytes(bytes)});

  ScanSpec spec{.table = kTable, .grouped = true};
  for (const Column& column : schema.columns) spec.columns.push_back(column.id);
  const auto sorted_rows = [&] {
    Rows rows = scan(*replica.partition().version(), spec, schema).value();
    std::ranges::sort(rows);
    return rows;
  };
  const Rows rows = sorted_rows();
  TH_CHECK(rows.size() == (written ? written->inserted : 0));
  TH_CHECK(replica.checkpoint() && replica.restore(replica.stored()) && sorted_rows() == rows);

  // As an update of the rows that it has just stored, with its own bytes for the columns that are given.
  if (const auto batch = EncodedRows::open(schema, bytes, 64)) {
    const GivenColumns given{1, Bytes(bytes.substr(0, batch->rows()))};
    TH_CHECK(replica.try_apply(UpdateRows{{}, kTable, Bytes(bytes), given, 1_KiB}).has_value());
  }
  // No command may cause a local fault. Their outcomes are of several types.
  if (decode<PartitionCommand>(bytes)) {
    const Command entry{replica.partition().version()->index().next(), bytes};
    TH_CHECK(replica.partition().apply({&entry, 1}).has_value());
  }
  // A peer's snapshot may describe anything.
  Checkpoint forged = replica.stored();
  forged.meta = bytes;
  if (replica.restore(forged))
    static_cast<void>(scan(*replica.partition().version(), {.table = kTable}, schema).has_value());
}

}  // namespace
}  // namespace th::rig

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::rig::fuzz({data, size});
  return 0;
}
