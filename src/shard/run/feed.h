#pragma once

#include "partition/partition.h"
#include "sandbox/program.h"
#include "shard/run/protocol.h"
#include "shard/run/span_sums.h"
#include "tallyhost/abi/chunk.h"

namespace th {

// Room for a chunk of an input.
class ChunkBuffer {
 public:
  explicit ChunkBuffer(const ScanSpec& input)
      : lines_(abi::chunk_buffer_bytes(static_cast<std::uint32_t>(input.columns.size())) / sizeof(Line)) {}

  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(lines_)); }

 private:
  struct alignas(abi::kChunkAlignment) Line {
    std::array<std::byte, abi::kChunkAlignment> bytes;
  };
  std::vector<Line> lines_;
};

// The rows of one partition at a time, for all inputs of a job. One thread.
class Feed {
 public:
  // Both outlive the feed. With `sums`, the job has one input, and the rows that they stand for are not delivered.
  explicit Feed(const Job& job, SpanSums* sums = nullptr);

  // Before the first partition, if the stage is of the shape `row`.
  void lend_texts() { std::ranges::for_each(scanners_, &Scanner::lend_texts); }

  struct Shard {
    std::size_t position;  // In the targets.
    const PartitionVersion* version;
  };

  // Says, between partitions, that these come next. Returns how many of them it took.
  std::size_t prefetch(std::span<const Shard> shards, const Targets& targets);
  // Moves to the partition at `position` of `targets`. The version outlives its scan.
  Result<> open(const PartitionVersion& version, const Targets& targets, std::size_t position);
  // With one input: when the partition's rows end before the chunk is full, `go_on` may be called. It returns true if
  // it has moved to another with join(), whose rows then follow in the same chunk.
  Result<std::uint32_t> next_chunk(
      std::uint32_t input, std::span<std::byte> buffer, absl::FunctionRef<bool()> go_on = [] { return false; });
  // Like open(), for a partition of the last prefetch() whose keys have so few rows that, with those since open(), they
  // make at most `most_rows`. Otherwise it returns false, and only open() may follow.
  bool join(const PartitionVersion& version, const Targets& targets, std::size_t position, std::uint64_t most_rows);
  // See RowSource::owns().
  bool owns(std::variant<std::int64_t, std::string_view> key) const;
  // That have matched since open().
  std::uint64_t rows() const { return rows_; }
  // Those of them that were delivered.
  std::uint64_t read_rows() const { return rows_ - spared_rows_; }

 private:
  Result<std::uint32_t> next_of_spans(std::span<std::byte> buffer);

  const Job& job_;
  SpanSums* const sums_;
  absl::InlinedVector<Scanner, 2> scanners_;
  PartitionId partition_;
  abi::Values keys_;
  std::uint64_t rows_ = 0;
  std::uint64_t spared_rows_ = 0;  // Among those.
  std::uint64_t joined_rows_ = 0;  // Of the partitions from the last open() up to the current one.
};

}  // namespace th
