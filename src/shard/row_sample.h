#pragma once

#include "shard/feed.h"

namespace th {

// Some of the rows that a job selects, as the chunks that its function would get. They can be given to the function
// again and again, cut in any way. Immutable.
class RowSample {
 public:
  // Every `step`-th row from `begin` up to `end`, of each input of one of the sample's partitions.
  struct Part {
    std::size_t partition = 0;
    std::uint64_t begin = 0;
    std::uint64_t end = UINT64_MAX;
    std::uint64_t step = 1;
  };
  // What the function takes for one partition.
  using Visit = std::vector<Part>;

  // Takes up to `most_chunks` of each input from one shard after another, until it has `enough`. It leaves out
  // partitions without rows. The program and the job outlive the sample.
  static Result<RowSample> take(const Program& program, const Job& job, const Targets& targets,
                                std::span<const Feed::Shard> shards, std::size_t most_chunks,
                                absl::FunctionRef<bool(const RowSample&)> enough);

  const abi::Stage& stage() const { return program_.manifest().stages[job_.stage]; }
  std::size_t partitions() const { return partitions_.size(); }
  std::uint64_t rows() const { return rows_; }
  std::uint64_t rows(std::size_t partition) const { return partitions_[partition].rows; }

  // The output of one fresh instance. The cap on rows does not apply, since visits may join and repeat them.
  Result<Bytes> run(std::span<const Visit> visits, std::uint32_t depth, Duration time_left) const;

 private:
  class Replay;
  struct Chunk {
    Bytes bytes;
    std::uint64_t first_row = 0;
    std::uint32_t rows = 0;
  };
  struct Taken {
    std::vector<std::vector<Chunk>> inputs;
    std::uint64_t rows = 0;
  };

  RowSample(const Program& program, const Job& job) : program_(program), job_(job) {}

  const Program& program_;
  const Job& job_;
  std::vector<Taken> partitions_;
  std::uint64_t rows_ = 0;
};

}  // namespace th
