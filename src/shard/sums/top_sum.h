#pragma once

#include "partial/protocol.h"
#include "shard/run/order_run.h"
#include "shard/sums/top_cells.h"
#include "shard/sums/top_opened.h"
#include "shard/sums/top_whole.h"

namespace th::sums {

// The reason of the error for a top whose open buckets are better found by a scan.
inline constexpr const char* kTooManyToOpen = "too_many_to_open";

// The tops of one order, from records and rows to its reply. One thread at a time.
//
// The reader first adds the window's records and edges. If open() then finds buckets in doubt, it gives the window once
// more, as extracts and rows, to add_opened(). A host that has all partitions finds those by its own proof, and replies
// with the winners. Any other sends sketches, and opens what the disclosure::Focus of a repeated order asks for. So no
// host keeps anything for a later round.
//
// A `shard` is a place in OrderRun::Setup::shards. After an error, the order has to run on all its rows.
class TopSum {
 public:
  // Whether it is a part of a composite order, which needs whole tallies and has no use for watched keys.
  static bool is_refused(const OrderRun::Setup& setup) { return setup.order.sources == kUndisclosed || setup.counted; }

  // Both outlive it. If it `pools_shards`, even a local top has one set of buckets for all.
  TopSum(const OrderRun::Setup& setup, const TopLayout& layout, bool pools_shards = false);

  // The first shard whose rows go into the same cells.
  std::size_t group_of(std::size_t shard) const { return cells_.size() == 1 ? 0 : shard; }
  TopCells& cells(std::size_t shard) { return cells_[group_of(shard)]; }
  Result<> add(const Emitted& emitted, int sign, std::size_t shard) { return cells(shard).add(emitted, sign); }

  Result<> open();
  bool is_open(std::size_t shard) const;
  Result<> add_opened(const Emitted& emitted, int sign, std::size_t shard);
  // Some steps of a TopExtract.
  Result<> add_opened(std::string_view extract, rows::Run steps, int sign, std::size_t shard);

  // `partial` has all the stage's tallies, and no rows in those of the layout. With `whole`, the reply has no sketch.
  Result<Disclosure> finish(Bytes partial, MakeWhole whole = nullptr);

 private:
  enum class Reply : std::uint8_t { sketch, winners, all_keys };
  struct Outcome {
    OpenedKeys opened;
    std::vector<OpenBuckets> open;  // For each group of a local top, and else one for all.
    Reply reply = Reply::sketch;
    std::int64_t least = INT64_MIN;  // No watched key with a lower score is in the reply's tally.

    const OpenBuckets& open_in(std::size_t group) const { return open[open.size() == 1 ? 0 : group]; }
  };

  std::span<const TopCells> groups_of(const TopLayout::Top& top) const;
  std::int64_t own_bar(const TopLayout::Top& top) const;
  Result<Outcome> open(const TopLayout::Top& top) const;
  Result<> check_size() const;
  Result<> write(std::size_t number, abi::TallyView tally, TallyWriter& out,
                 std::vector<disclosure::TopSketch>& sketches, Abridgement& abridgement);
  bool names_keys() const;

  const OrderRun::Setup& setup_;
  const TopLayout& layout_;
  const disclosure::Focus focus_;
  std::vector<TopCells> cells_;    // A *group* for each shard if there is a local top, whose buckets are not added up.
  std::optional<TopCells> total_;  // Of several groups, if there is a spanning top too.
  std::vector<Outcome> outcomes_;  // By top.
};

}  // namespace th::sums
