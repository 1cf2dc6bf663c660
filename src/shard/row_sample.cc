#include "shard/row_sample.h"

#include <algorithm>
#include <cstring>

#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

std::size_t value_bytes(abi::ColumnType type) {
  using enum abi::ColumnType;
  return type == boolean ? 1 : type == string ? 2 : type == int32 ? 4 : 8;
}

// Writes the chunk with only these rows of it.
void copy_rows(std::string_view chunk, std::span<const abi::ColumnUse> columns, std::span<const std::uint32_t> rows,
               std::span<std::byte> buffer) {
  std::memcpy(buffer.data(), chunk.data(), chunk.size());
  const auto gather = [&](std::uint32_t offset, std::size_t width) {
    if (rows.back() == rows.size() - 1) return;  // They are in place.
    for (std::size_t at = 0; at < rows.size(); ++at) {
      std::memcpy(&buffer[offset + at * width], &chunk[offset + rows[at] * width], width);
    }
  };
  for (std::size_t at = 0; at < columns.size(); ++at) {
    abi::ChunkColumn column{};
    std::memcpy(&column, &chunk[at * sizeof column], sizeof column);
    gather(column.values, value_bytes(columns[at].type));
    if (column.nulls != 0) gather(column.nulls, 1);
    if (column.nulls != 0 && std::memchr(&buffer[column.nulls], 1, rows.size()) == nullptr) column.nulls = 0;
    if (columns[at].type != abi::ColumnType::string) column.bounds = 0;  // The extremes were those of all rows.
    std::memcpy(&buffer[at * sizeof column], &column, sizeof column);
  }
}

}  // namespace

class RowSample::Replay final : public RowSource {
 public:
  Replay(const RowSample& sample, std::span<const Visit> visits, std::uint32_t depth)
      : sample_(sample), visits_(visits), depth_(depth) {}

  Result<bool> next_partition() override {
    if (visits_.empty()) return false;
    cursors_.assign(sample_.stage().inputs.size(), {.parts = visits_.front()});
    visits_ = visits_.subspan(1);
    return true;
  }

  std::uint32_t depth() const override { return depth_; }

  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    Cursor& cursor = cursors_[input];
    while (!cursor.parts.empty()) {
      const Part& part = cursor.parts.front();
      const std::vector<Chunk>& chunks = sample_.partitions_[part.partition].inputs[input];
      if (cursor.chunk == chunks.size() || chunks[cursor.chunk].first_row >= part.end) {
        cursor = {.parts = cursor.parts.subspan(1)};
        continue;
      }
      const Chunk& chunk = chunks[cursor.chunk++];
      choose_rows(chunk, part);
      if (rows_.empty()) continue;
      copy_rows(chunk.bytes, sample_.stage().inputs[input].columns, rows_, buffer);
      return static_cast<std::uint32_t>(rows_.size());
    }
    return 0;
  }

 private:
  struct Cursor {
    std::span<const Part> parts;
    std::size_t chunk = 0;
  };

  void choose_rows(const Chunk& chunk, const Part& part) {
    rows_.clear();
    std::uint64_t row = part.begin;
    if (row < chunk.first_row) row += (chunk.first_row - row + part.step - 1) / part.step * part.step;
    for (; row < std::min(part.end, chunk.first_row + chunk.rows); row += part.step) {
      rows_.push_back(static_cast<std::uint32_t>(row - chunk.first_row));
    }
  }

  const RowSample& sample_;
  std::span<const Visit> visits_;  // Still to come.
  const std::uint32_t depth_;
  std::vector<Cursor> cursors_;  // By input.
  std::vector<std::uint32_t> rows_;
};

Result<RowSample> RowSample::take(const Program& program, const Job& job, const Targets& targets,
                                  std::span<const Feed::Shard> shards, std::size_t most_chunks,
                                  absl::FunctionRef<bool(const RowSample&)> enough) {
  RowSample sample(program, job);
  std::vector<ChunkBuffer> buffers(job.inputs.begin(), job.inputs.end());
  Feed feed(job);
  for (const Feed::Shard& shard : shards) {
    if (enough(sample)) break;
    TH_TRY(feed.open(*shard.version, targets, shard.position));
    Taken taken;
    for (std::uint32_t input = 0; input < buffers.size(); ++input) {
      const std::span<std::byte> buffer = buffers[input].bytes();
      std::vector<Chunk>& chunks = taken.inputs.emplace_back();
      for (std::uint64_t first_row = 0; chunks.size() < most_chunks; first_row += chunks.back().rows) {
        const std::uint32_t rows = TH_TRY(feed.next_chunk(input, buffer));
        if (rows == 0) break;
        chunks.push_back({Bytes(reinterpret_cast<const char*>(buffer.data()), buffer.size()), first_row, rows});
        taken.rows += rows;
      }
    }
    sample.rows_ += taken.rows;
    if (taken.rows > 0) sample.partitions_.push_back(std::move(taken));
  }
  return sample;
}

Result<Bytes> RowSample::run(std::span<const Visit> visits, std::uint32_t depth, Duration time_left) const {
  Allowance allowance{job_.budget, time_left};
  allowance.budget.rows = UINT64_MAX;
  Replay replay(*this, visits, depth);
  return program_.run_partitions(job_.stage, job_.args, replay, allowance);
}

}  // namespace th
