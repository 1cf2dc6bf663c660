#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>

#include "base/memory_account.h"
#include "sandbox/program.h"
#include "tallyhost/abi/chunk.h"

namespace th {

// The columns of the chunks that a RowSource writes.
class ChunkSource : public ColumnSource {
 public:
  explicit ChunkSource(RowSource& rows) : rows_(rows) {}
  ChunkSource(const ChunkSource&) = delete;
  ~ChunkSource() override;

  Result<bool> next_partition() override { return rows_.next_partition(); }
  Result<std::uint32_t> next_columns(std::uint32_t input, std::span<CellColumn> columns) override;

 private:
  struct alignas(abi::kChunkAlignment) Line {
    std::array<std::byte, abi::kChunkAlignment> bytes;
  };

  struct Buffer {
    std::unique_ptr<Line[]> lines;
    std::size_t size_bytes = 0;
  };

  // As with EmitColumns, each thread keeps one from its last run.
  static Buffer& kept_buffer();

  RowSource& rows_;
  MemoryAccount::Lease lease_;
  std::size_t leased_bytes_ = 0;
  absl::InlinedVector<Buffer, 1> buffers_;
};

}  // namespace th
