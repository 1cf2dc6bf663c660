#pragma once

#include "base/memory_account.h"
#include "partial/flat_tally.h"
#include "partial/partial.h"
#include "sandbox/columns.h"

namespace th {

// Gives `use` the byte keys of some entries, by the codes that last longest.
void as_coded_texts(std::span<const std::int64_t> keys, const EmittedTexts& texts,
                    absl::FunctionRef<void(const CodedTexts&)> use);
// Starts a batch with the keys that a function has emitted to the tally.
void enter_keys(FlatTally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts);
// The same if they came as pairs, and otherwise false.
bool enter_pairs(FlatTally& tally, const Emitted& emitted, std::size_t position);

// Counts the batch's entries in a measure of the tally, but for the first few, which the last batch had too.
void count_entries(FlatTally& tally, std::size_t measure, std::size_t entries, std::size_t repeated, int sign = 1);

// That of a tally in a partial, under a plan's rank.
inline abi::TallyHeader header_of(const abi::TallyLayout& layout, abi::Rank rank) {
  return {layout.name, layout.key_kind, rank.keep == abi::kKeepAll ? abi::Ranking::none : layout.ranking, rank.keep};
}

// Adds up what a `row` or `key` function emits into its partial, exactly and within the caps. Sketches and sums of
// doubles arrive as integers by index, so it knows only sums, minimums and maximums. One thread.
class Adder final : public EmitSink {
 public:
  // All outlive it. A tally beyond `ranks` keeps every key. For `counted`, see RunningPartial.
  // If each key has the same first value in all its rows, a loser stays one, and only the best `most_keys` are kept.
  Adder(const abi::Stage& stage, std::span<const abi::Rank> ranks, const abi::Budget& budget, bool counted = false,
        std::size_t most_keys = SIZE_MAX);

  Result<> add(const Emitted& emitted) override;
  bool takes_pairs() const override { return true; }
  // Says that no key of a local top so far will come again.
  void end_partition();
  Bytes finish();
  // Adds what finish() gives, within a lease, and frees the tallies before the merge.
  Result<> finish_into(Partial& partial) &&;

 private:
  struct Tally {
    Tally(const abi::TallyLayout& layout, abi::Rank rank, bool counts);

    abi::TallyHeader header;
    std::size_t measures;
    bool counted;
    std::size_t most_keys = SIZE_MAX;  // The others are dropped once they can no longer win.
    FlatTally flat;
  };

  void thin_out(FlatTally::Latest latest);
  Result<> check_caps();
  std::uint64_t size_bytes() const;

  const bool thins_each_batch_;
  const abi::Budget& budget_;
  std::vector<Tally> tallies_;
  std::size_t unchecked_indexes_ = 0;  // Since check_caps().
  MemoryAccount::Lease lease_;
};

}  // namespace th
