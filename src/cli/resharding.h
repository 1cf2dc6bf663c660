#pragma once

#include "archive/repartition/repartition.h"
#include "fake/world.h"

namespace th {

// An image on its way into a cluster with another number of partitions. It holds the old ones in scratch files.
class Resharding {
 public:
  // The store and the image outlive it.
  static Result<std::unique_ptr<Resharding>> prepare(ObjectStore& store, const archive::Image& image,
                                                     std::uint32_t partitions);

  // In place of archive::cut_steps().
  Result<> cut_steps(const archive::GroupSink& sink, unsigned lane, unsigned lanes) const;
  // Of the steps that it gives the new partitions in so many lanes.
  Result<std::uint64_t> digest(unsigned lanes) const;

 private:
  Resharding(ObjectStore& store, const archive::Image& image, std::unique_ptr<FileSystem> files);

  ObjectStore& store_;
  archive::Image results_;  // Without the partitions.
  std::unique_ptr<FileSystem> files_;
  fake::World world_;  // The row store uses only its limits and its metrics.
  Env env_;
  archive::OldPartitions old_;
  std::optional<archive::Repartition> new_;
};

}  // namespace th
