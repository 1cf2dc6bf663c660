#pragma once

#include "env/env.h"
#include "shard/tree/family.h"
#include "shard/tree/slice_store.h"

namespace prometheus {
class Counter;
}

namespace th::slices {

// The files that hold the slices of blocks and groups, one for each family in each replica's folder
// (docs/formats/slices.md). Any may be lost, torn or old. Its calls block, and are safe from any thread.
class SliceFiles {
 public:
  struct Tree {
    std::shared_ptr<Family> family;
    std::shared_ptr<const Outline> outline;
  };

  SliceFiles(Env& env, SliceStore& store);

  // Gives the store what the family's file has of this outline, and the store lacks.
  void load(const Family& family, PartitionId partition, const Outline& outline);

  // Counts the calls of remove_all().
  std::uint64_t era() const { return era_; }
  // Writes the files of these trees that have fallen behind, and removes the partition's others. It does nothing if
  // the era in which the trees were taken has passed.
  void save(PartitionId partition, std::span<const Tree> trees, std::uint64_t era);
  // The node holds only these partitions, which ascend. The others' folders have gone.
  void keep_track_of(std::span<const PartitionId> partitions);
  // Durably.
  Result<> remove_all();

  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  struct Written {
    std::uint64_t size_bytes = 0;
    Instant at;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> parts;  // Their names and stamps, ascending.
  };
  using Folder = std::map<std::string, Written>;

  void save(PartitionId partition, const Tree& tree, Folder& folder);
  void count_bytes();

  Env& env_;
  SliceStore& store_;
  prometheus::Counter& reads_;
  std::atomic<std::uint64_t> era_ = 0;
  std::atomic<std::uint64_t> size_bytes_ = 0;
  std::mutex mutex_;  // Held while files change, and guards the rest.
  std::map<PartitionId, Folder> folders_;
};

}  // namespace th::slices
