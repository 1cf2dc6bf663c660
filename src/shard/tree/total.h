#pragma once

#include "base/memory_account.h"
#include "partial/flat_tally.h"
#include "sandbox/columns.h"
#include "shard/tree/slice.h"
#include "shard/tree/spill.h"
#include "shard/tree/text_tokens.h"

namespace th::slices {

// A slice while it is added up, from other slices and from what a function emits. One thread.
class Total final : public EmitSink {
 public:
  // Both outlive it.
  Total(const Form& form, const abi::Budget& budget);

  const Form& form() const { return form_; }
  std::uint64_t rows() const { return rows_; }
  bool is_whole() const;
  FlatTally& flat(std::size_t tally) { return tallies_[tally].flat; }

  // Starts afresh, but with tables as large as they have grown. No partition has ended.
  void clear();

  Result<> add(const Emitted& emitted) override;
  bool takes_pairs() const override { return true; }
  void count_rows(std::uint64_t rows) { rows_ += removes_ ? -rows : rows; }
  Result<> add(const Slice& slice);
  // After settle_for_leaders(), many of them go through a Shortlist. It should see the keys of the rows too, so
  // those come first if the second says so.
  Result<> add(std::span<const Slice* const> slices);
  bool takes_slices_last() const { return shortlists() && form_.tallies[0].columns.size() == 2; }

  // Between these two, what is emitted and counted is of rows that have been added, and is taken out again. The second
  // is false if one of them may have held a minimum or a maximum, and then this is of no more use.
  void begin_removing() { removes_ = true; }
  Result<bool> end_removing();

  // Between these two, about this many rows go through a Spill for each top that allows it, once a batch has
  // `least_batch`. The second raises the floors by their bounds. A top that is whole stays so, unless the third was
  // called.
  void begin_spills(double rows, std::uint32_t least_batch) { spills_ = {rows, least_batch}; }
  Result<> end_spills();
  void settle_for_leaders() { needs_all_keys_ = false; }

  // A key of a local top lies in one partition, so the floors of the others need not add to its doubt. The first says
  // that what was added since the last call is of this partition, or of some that do not come again. The second follows
  // the last of those.
  static constexpr std::uint32_t kSeveral = UINT32_MAX - 1;
  void end_partition(std::uint32_t partition);
  void end_partitions();
  // The partial without the keys that are known to lie in other partitions.
  Bytes keys_in(std::uint32_t partition, std::string_view partial) const;

  // It also lists the keys of the partials `also`, unless they are very many.
  Slice abridged(std::span<const std::string_view> also = {}, Cut how = {}) { return cut(also, how, 0); }
  Slice unabridged() { return cut({}, {SIZE_MAX}, SIZE_MAX); }

 private:
  static constexpr std::uint32_t kUnknown = UINT32_MAX;

  struct Holders {
    abi::Wide value;
    std::int64_t rows = 0;
  };

  struct Tally {
    void count_holders(const abi::TallyView& added);
    bool keeps_a_holder(std::size_t column, std::span<const std::int64_t> removed);
    std::int64_t doubt(std::size_t key) const { return floor - (key < listed_by.size() ? listed_by[key] : 0); }

    FlatTally flat;
    std::int64_t floor = 0;
    std::vector<std::int64_t> listed_by;  // By key: the part of the floor that is no doubt of it. It may end early.

    // Of a scalar minimum or maximum, by column: at least this many rows have the best value of any slice.
    absl::InlinedVector<Holders, 1> holders;

    std::unique_ptr<Spill> spill;
    std::unique_ptr<TextTokens> tokens;  // Of its keys, if they are strings.

    // Of a local top, for the partitions that have ended.
    std::int64_t highest_floor = 0;
    std::vector<std::uint32_t> homes;  // By key, like the next.
    std::vector<std::int64_t> doubts_at_home;
    TallyRows homeless;
  };

  struct Spills {
    double rows = 0;
    std::uint32_t least_batch = UINT32_MAX;
  };

  bool shortlists() const { return !needs_all_keys_ && tallies_.size() == 1 && form_.listed[0] != 0; }
  std::uint32_t leaders_of(std::size_t tally) const;
  void add_rows(const abi::TallyView& view, std::int64_t floor, std::span<const std::uint32_t> rows);
  bool spill(std::size_t at, std::span<const std::int64_t> keys, const EmittedTexts& texts, const EmittedValues& sums);
  void negate_sums(std::span<EmittedValues> measures);
  Result<> check_caps();
  std::span<const std::int64_t> counts_of(std::size_t tally) const;
  Slice cut(std::span<const std::string_view> also, Cut how, std::size_t abridged_keys);
  std::int64_t choose_keys(std::size_t at, std::uint32_t count, TallyRows& keys) const;

  const Form& form_;
  const abi::Budget& budget_;
  std::vector<Tally> tallies_;
  std::uint64_t rows_ = 0;
  Spills spills_;
  bool needs_all_keys_ = true;
  bool removes_ = false;
  bool is_spoilt_ = false;
  std::vector<std::int64_t> negated_;
  MemoryAccount::Lease lease_;
};

}  // namespace th::slices
