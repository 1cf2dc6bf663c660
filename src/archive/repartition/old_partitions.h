#pragma once

#include "archive/image.h"
#include "partition/contents.h"

namespace th::archive {

// The partitions of an image as a restore would leave them, but on this machine, in `env.disk`. Blocks.
class OldPartitions {
 public:
  OldPartitions(Env& env, std::uint32_t partitions);

  // Takes the next step that cut_steps() gives. Safe from any thread, with one at a time for each partition.
  Result<> apply(PartitionId partition, Bytes step);

  // The rest is for when all have been applied.
  std::uint32_t count() const { return static_cast<std::uint32_t>(partitions_.size()); }
  Contents& operator[](PartitionId partition) { return partitions_[partition.value].contents; }
  // The latest of their clocks by which keys and deleted versions age, and how far one is behind that.
  std::int64_t clock_us() const { return clock_us_; }
  std::int64_t behind_us(PartitionId partition) const;
  // To call once.
  void finish();

 private:
  struct One {
    Contents contents;
    std::uint64_t unsaved_bytes = 0;
  };

  std::vector<One> partitions_;
  std::int64_t clock_us_ = 0;
};

// Takes the values of a live row, which last until it returns.
using RowVisitor = absl::FunctionRef<Result<>(std::span<Value>)>;
Result<> visit_rows(const rows::Shape& shape, const rows::Segment& segment, RowVisitor visit);
// The table is sealed.
Result<> visit_rows(const rows::Table& table, RowVisitor visit);

}  // namespace th::archive
