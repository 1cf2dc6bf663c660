#pragma once

#include <deque>

#include "partition/partition.h"
#include "sandbox/program.h"
#include "shard/protocol.h"

namespace th {

// The rows of one partition at a time, for all inputs of a job. One thread.
class Feed {
 public:
  // The job outlives the feed.
  explicit Feed(const Job& job);

  struct Shard {
    std::size_t position;  // In the targets.
    const PartitionVersion* version;
  };

  // A hint, between partitions, that these come next. Returns how many of them it took.
  std::size_t prefetch(std::span<const Shard> shards, const Targets& targets);
  // Moves to the partition at `position` of `targets`. The version outlives its scan.
  Result<> open(const PartitionVersion& version, const Targets& targets, std::size_t position);
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer);
  // Delivered since open().
  std::uint64_t rows() const { return rows_; }

 private:
  const Job& job_;
  std::deque<Scanner> scanners_;
  abi::Values keys_;
  PartitionId partition_;
  std::uint64_t rows_ = 0;
};

}  // namespace th
