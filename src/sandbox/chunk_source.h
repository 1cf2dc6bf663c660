#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/memory_account.h"
#include "sandbox/program.h"
#include "tallyhost/abi/chunk.h"

namespace th {

// The columns of the chunks that a RowSource writes.
class ChunkSource : public ColumnSource {
 public:
  explicit ChunkSource(RowSource& rows) : rows_(rows) {}

  Result<bool> next_partition() override { return rows_.next_partition(); }
  Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) override;

 private:
  struct alignas(abi::kChunkAlignment) Line {
    std::array<std::byte, abi::kChunkAlignment> bytes;
  };

  RowSource& rows_;
  MemoryAccount::Lease lease_;
  std::size_t leased_bytes_ = 0;
  std::vector<std::unique_ptr<Line[]>> buffers_;
};

}  // namespace th
