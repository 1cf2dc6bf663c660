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

  // Rows of one partition that a function has seen before.
  struct Counted {
    rows::Bookmark mark;
    LogIndex index;
    std::uint64_t rows = 0;
  };

  struct Shard {
    std::size_t position;  // In the targets.
    const PartitionVersion* version;
  };

  // A hint, between partitions, that these come next. Returns how many of them it took.
  // `counted` is empty, or by shard.
  std::size_t prefetch(std::span<const Shard> shards, const Targets& targets, std::span<const Counted> counted);
  // Moves to the partition at `position` of `targets`. The version outlives its scan, as does `counted`.
  Result<> open(const PartitionVersion& version, const Targets& targets, std::size_t position,
                const Counted* counted = nullptr);
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer);
  // Delivered since open(), or counted before.
  std::uint64_t rows() const { return rows_; }

 private:
  const Job& job_;
  std::deque<Scanner> scanners_;
  abi::Values keys_;
  PartitionId partition_;
  std::uint64_t rows_ = 0;
};

}  // namespace th
