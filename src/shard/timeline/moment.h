#pragma once

#include "partition/partition.h"
#include "shard/run/protocol.h"

namespace th::timeline {

// How many orders the range has.
inline double length(rows::Range range) { return range.empty() ? 0 : static_cast<double>(range.spread()) + 1; }

// One version of each of some partitions, and about how one table's rows lie along its order column there. Immutable.
// The estimates choose what is worth keeping, and have no effect on any answer.
class Moment {
 public:
  struct Member {
    PartitionId partition;
    std::shared_ptr<const PartitionVersion> version;
    const rows::TableVersion* table = nullptr;  // Inside the version.
    // The node did not lead the partition when it took the version. The leader may not have applied it yet, so a later
    // call could lack what an order showed of it.
    bool is_followed = false;
    // The first Moment that it is given to notes these, so that later ones need not look into the version.
    bool noted = false;
    LogIndex index;
    std::uint64_t position = 0;
    std::uint64_t rows = 0;
    rows::Range orders;
  };

  // At least one. `earlier` is of the same partitions, or null.
  Moment(std::vector<Member> members, const Moment* earlier);

  std::span<const Member> members() const { return members_; }
  // Rises with every change of a row.
  std::uint64_t position() const { return position_; }
  std::uint64_t rows() const { return rows_; }
  // Contains the order of every row.
  rows::Range orders() const { return orders_; }

  // By the density over the middle half of the rows, so that a few wild orders change nothing.
  double guess_rows(rows::Range range) const;
  // Also by the blocks that overlap the range, which takes time for each block. Over all orders it adds up to a few
  // times the rows at most.
  double estimate_rows(rows::Range range) const;
  // For work that visits no partition: each gets a part of the rows and the time by its size. The first
  // gets all that were read.
  std::vector<CoveredDetail> share_out(std::uint64_t rows, std::uint64_t read_rows, Duration worked) const;

 private:
  struct Overlap {
    double if_even = 0;  // The rows inside, if each block's were spread evenly.
    double at_most = 0;
  };

  Overlap overlap(rows::Range range) const;
  std::int64_t quantile(double share) const;

  std::vector<Member> members_;
  std::uint64_t position_ = 0;
  std::uint64_t rows_ = 0;
  rows::Range orders_;
  double density_ = 0;
  rows::Range dense_;                // The middle half of the rows, and as much again on either side.
  std::uint64_t measured_rows_ = 0;  // When the last two were worked out.
};

}  // namespace th::timeline
