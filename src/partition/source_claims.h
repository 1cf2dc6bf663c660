#pragma once

#include "partition/source_claim.h"
#include "rows/table.h"

namespace th {

// The SourceClaims of one table in one partition. They are rows of a table of their own, so they take no memory.
// Errors are local faults, and each change is harmless to repeat. One thread at a time.
class SourceClaims {
 public:
  static std::shared_ptr<const rows::Shape> shape(rows::Shapes& shapes);

  explicit SourceClaims(rows::Table table) : table_(std::move(table)) {}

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

}  // namespace th
