#pragma once

#include "base/memory_account.h"
#include "partial/flat_tally.h"
#include "sandbox/columns.h"

namespace th {

// Takes the rows of a top by one sum, which would otherwise be listed or tallied.
class RowTaker {
 public:
  virtual ~RowTaker() = default;
  // The two are equally long, and last for the call. False leaves them to the partial.
  virtual bool take(std::uint32_t tally, std::span<const std::int64_t> keys, std::span<const std::int64_t> values) = 0;
  virtual bool take(std::uint32_t tally, const CodedTexts& keys, std::span<const std::int64_t> values) = 0;
};

// What a partial is to hold of its tops.
struct TopForm {
  // A local top holds this many times its `keep`, which is right only for whole partitions. abi::kKeepAll is for any
  // rows, and so is kListRows.
  std::uint32_t depth = 1;
  RowTaker* taker = nullptr;  // Only at kListRows.
};

// Adds up what a `row` or `key` function emits into its partial, exactly and within the caps. Sketches and sums of
// doubles arrive as integers by index, so it knows only sums, minimums and maximums. One thread.
class Adder final : public EmitSink {
 public:
  // All outlive it. A tally beyond `ranks` keeps every key.
  Adder(const abi::Stage& stage, std::span<const abi::Rank> ranks, const abi::Budget& budget, TopForm form);

  Result<> add(const Emitted& emitted) override;
  // Says that no key of a local top so far will come again.
  void end_partition();
  Bytes finish();

 private:
  struct Tally {
    Tally(const abi::TallyLayout& layout, abi::Rank rank, std::uint32_t depth);

    abi::TallyHeader header;
    std::size_t measures;
    std::size_t most_keys = SIZE_MAX;  // Of a local top: the others are dropped once they are complete.
    bool offers = false;               // Its rows go to the taker if it wants them. Otherwise integer keys are listed.
    bool entered = false;              // The current batch goes to `flat`.
    FlatTally flat;
    std::vector<std::int64_t> listed_keys;
    std::vector<std::int64_t> listed_values;
  };

  bool enter(std::uint32_t position, const Emitted& emitted, const EmittedValues* measures);
  void list(std::uint32_t position, std::span<const std::int64_t> keys, const EmittedValues& sums);
  void thin_out(FlatTally::Latest latest);
  Result<> check_caps();

  const abi::Shape shape_;
  const abi::Budget& budget_;
  RowTaker* const taker_;
  std::vector<Tally> tallies_;
  std::size_t unchecked_indexes_ = 0;  // Since check_caps().
  MemoryAccount::Lease lease_;
};

}  // namespace th
