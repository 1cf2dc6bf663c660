#pragma once

#include "partition/write_memory.h"

// What the entries of old_claim.h do. Whether such an entry stored its rows rests on it, so it stays for their replay.
namespace th {

// The claims of one table in one partition. They are rows of a table of their own, so they take no memory.
// Errors are local faults, and each change is harmless to repeat. One thread at a time.
class OldClaims {
 public:
  static std::shared_ptr<const rows::Shape> shape(rows::Shapes& shapes);

  explicit OldClaims(rows::Table table) : table_(std::move(table)) {}

  Result<std::optional<SourceClaim>> find(SourceKey key);
  // For this row of the table `owner`. False if another claim is there than the expected or the wanted one.
  Result<bool> swap(rows::Table& owner, std::span<const Value> row, const SourceSwap& swap);
  // For rows that are about to change. A claim on one of them then expires no earlier than the changed row would.
  Result<> prolong(const rows::Shape& owner, const EncodedRows& rows);
  Result<> erase(SourceKey key);
  // Takes what rows::Table::erase() takes.
  Result<> erase(const rows::Shape& owner, const abi::Values& partition_keys, const EncodedRows& primary_keys);

  // Its order is that of the first rows, so that it expires with them.
  rows::Table& table() { return table_; }

 private:
  Result<std::optional<std::int64_t>> find_order(SourceKey key);
  Result<> put(SourceKey key, std::int64_t order, const SourceClaim& claim);
  Result<> erase(std::vector<std::int64_t> partition_tokens, RowBatchBuilder keys);

  rows::Table table_;
};

// A deletion held its file's first row, and no claim on it was made meanwhile. `place` is as in
// WriteMemory::remember().
Result<bool> is_source_held(WriteMemory& writes, TableId table, SourceKey key);
Result<> change_source_hold(WriteMemory& writes, TableId table, SourceKey key, const SourceHold& hold,
                            std::int64_t place);

}  // namespace th
