#pragma once

#include "partial/key_set.h"
#include "partial/protocol.h"
#include "shard/run/order_run.h"
#include "shard/sums/top_cells.h"

namespace th::sums {

// The tops of one order, from records and rows to a reply with sketches. It keeps nothing for later rounds: where the
// sketches prove no top, the coordinator sends the order again with a disclosure::Focus. One thread at a time.
//
// A `shard` is a place in OrderRun::Setup::shards. After an error, the order has to run on all its rows.
class TopSum {
 public:
  // Whether the coordinator or a composite order wants whole tallies, so that the order has to run on all its rows.
  static bool is_refused(const OrderRun::Setup& setup);

  // Both outlive it.
  TopSum(const OrderRun::Setup& setup, const TopLayout& layout);

  // If so, add() must get every row of that shard's window, and cells() no record.
  bool wants_all_rows(std::size_t shard) const;
  TopCells& cells(std::size_t shard) { return cells_[cells_.size() == 1 ? 0 : shard]; }
  Result<> add(const Emitted& emitted, int sign, std::size_t shard);

  // `partial` has all the stage's tallies, and no rows in those of the layout.
  Result<Disclosure> finish(Bytes partial);

 private:
  // Every key of the buckets or partitions that the focus has opened in one top.
  struct Opened {
    disclosure::Opening opening;
    std::vector<std::uint8_t> by_bucket;  // Whether it is open.
    KeySet keys;
    std::vector<std::int64_t> sums;  // Key by key.

    Result<> add(const TopLayout::Top& top, const Emitted& emitted, int sign);
  };

  std::uint32_t partition_of(std::size_t shard) const;
  bool is_open(const Opened& opened, std::size_t shard) const;
  Result<> sketch_spanning(std::size_t number, disclosure::TopSketch& sketch) const;
  Result<> write_local(std::size_t number, const abi::TallyHeader& header, TallyWriter& out,
                       disclosure::TopSketch& sketch);

  const OrderRun::Setup& setup_;
  const TopLayout& layout_;
  bool names_keys_ = false;
  std::vector<TopCells> cells_;                // By shard if there is a local top, whose buckets are not added up.
  std::vector<std::optional<Opened>> opened_;  // By top.
};

}  // namespace th::sums
