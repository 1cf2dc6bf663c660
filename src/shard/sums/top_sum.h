#pragma once

#include "partial/protocol.h"
#include "shard/run/order_run.h"
#include "shard/sums/top_cells.h"
#include "shard/sums/top_exact.h"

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
// An order may also start from the State of an earlier one, and add() the rows by which their windows differ. Buckets
// that were open then stay so, and only others need the window again.
//
// A `shard` is a place in OrderRun::Setup::shards. After an error, the order has to run on all its rows.
class TopSum {
 public:
  // It points into the layout. Most windows are asked for once or seldom change, so the cells rest in a sixth of their
  // size until rows have been added to them a few times.
  class State {
   public:
    State() {}  // NOLINT(modernize-use-equals-default): a default argument below needs it.
    std::uint64_t size_bytes() const;
    // A copy for more shards, with all buckets closed. `has` says which of them are its own, in their order.
    State among(const TopLayout& layout, std::span<const bool> has) const;

   private:
    friend class TopSum;

    // Of one top.
    struct Opened {
      explicit Opened(const TopLayout::Top& top) : keys(top) {}

      OpenedKeys keys;
      std::vector<OpenBuckets> open;  // For each of its groups, or empty.
      std::size_t tidied_keys = 0;    // How many it had when it was last tidied.
      std::int64_t bar = 0;           // The latest, as a guess of the next.
    };

    // A *group* for each shard if there is a local top, whose buckets are not added up. At rest, one of these is empty.
    std::vector<TopCells> cells_;
    std::vector<Bytes> packed_;
    int packings_ = 0;
    std::vector<Opened> opened_;  // By top, or empty.
  };

  // Whether it is a part of a composite order, which needs whole tallies and has no use for watched keys.
  static bool is_refused(const OrderRun::Setup& setup) { return setup.order.sources == kUndisclosed || setup.counted; }

  // Both outlive it. If it `pools_shards`, even a local top has one set of buckets for all. A state is of the same
  // layout and groups.
  TopSum(const OrderRun::Setup& setup, const TopLayout& layout, bool pools_shards = false, State state = {});

  // The first shard whose rows go into the same cells.
  std::size_t group_of(std::size_t shard) const { return state_.cells_.size() == 1 ? 0 : shard; }
  // What is added there has no keys, so this closes all buckets.
  TopCells& cells(std::size_t shard);
  Result<> add(const Emitted& emitted, int sign, std::size_t shard);

  Result<> open();
  // Whether the shard's window is needed again.
  bool is_open(std::size_t shard) const;
  Result<> add_opened(const Emitted& emitted, int sign, std::size_t shard);
  // Some steps of a TopExtract.
  Result<> add_opened(std::string_view extract, rows::Run steps, int sign, std::size_t shard);

  // `partial` has all the stage's tallies, and no rows in those of the layout.
  Result<Disclosure> finish(Bytes partial);
  // At any time after all rows were added without an error.
  State release() &&;

 private:
  enum class Reply : std::uint8_t { sketch, winners, all_keys };
  struct Outcome {
    ExactKeys exact;
    Reply reply = Reply::sketch;
    std::int64_t least = INT64_MIN;     // No key with a lower score is in the reply's tally.
    OpenBuckets asked = {};             // Those whose keys a sketch tells.
    std::vector<OpenBuckets> due = {};  // As State::Opened::open, those whose rows are yet to come.
  };

  std::span<const TopCells> groups_of(const TopLayout::Top& top) const;
  void pack();
  std::int64_t own_bar(std::size_t number, ExactKeys& exact);
  void tidy(std::size_t number);
  Result<std::int64_t> highest_closed(std::size_t number, std::size_t group) const;
  Result<std::vector<OpenBuckets>> reaching(std::size_t number, std::int64_t score) const;
  void want(std::size_t number, std::vector<OpenBuckets> wanted, Outcome& outcome);
  Result<Outcome> open(std::size_t number);
  Result<> check_size() const;
  Result<> write(std::size_t number, abi::TallyView tally, TallyWriter& out,
                 std::vector<disclosure::TopSketch>& sketches);
  bool names_keys() const;
  std::optional<std::vector<disclosure::Rest>> rests_if_all_is_told(std::size_t tallies, std::size_t told_bytes) const;

  const OrderRun::Setup& setup_;
  const TopLayout& layout_;
  const disclosure::Focus focus_;
  State state_;
  std::optional<TopCells> total_;             // Of several groups, if there is a spanning top too.
  absl::InlinedVector<Outcome, 1> outcomes_;  // By top.
};

}  // namespace th::sums
